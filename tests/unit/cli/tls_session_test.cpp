#include "runtime/tls_session.h"

#include <gtest/gtest.h>

#include <chrono>
#include <ctime>
#include <random>
#include <thread>

#include "tls_test_data.h"

namespace waybill::internal {
namespace {

using namespace std::string_literals;

// Returns what Decrypt delivers, or its error.
StatusOr<std::string> Decrypt(TlsSession& receiver, std::string_view ciphertext) {
  std::string plaintext(ciphertext.size() + 3 * TlsSession::kMaxRecordSize, 0);
  const auto [size, status] = receiver.Decrypt(ciphertext, plaintext, [](auto /*alert*/) {});
  RETURN_IF_ERROR(status);
  plaintext.resize(size);
  return plaintext;
}

class TlsSessionTest : public testing::Test {
 protected:
  void SetUp() override { RunHandshake(client_, server_); }

  static void RunHandshake(TlsSession& client, TlsSession& server) {
    std::string bytes;
    for (TlsSession* session : {&client, &server, &client, &server}) {
      const std::string received = std::exchange(bytes, {});
      std::string_view input = received;
      ASSERT_TRUE(session->AdvanceHandshake(input, [&](auto output) { bytes += output; }).ok());
    }
  }

  static std::string Encrypt(TlsSession& sender, std::string_view plaintext) {
    std::string ciphertext;
    WAYBILL_CHECK(sender.Encrypt(plaintext, [&](auto bytes) { ciphertext += bytes; }).ok());
    return ciphertext;
  }

  const std::shared_ptr<TlsContext> tls_ =
      TlsContext::Create(IssueCredentials(CreateAuthority())).value();
  TlsSession client_{*tls_, "127.0.0.1"};
  TlsSession server_{*tls_, ""};
};

TEST_F(TlsSessionTest, DecryptsRecordsThatAreSplitAnywhere) {
  std::mt19937 random(1);
  for (const size_t max_piece_size : {1, 7, 20'000, 100'000}) {
    for (auto [sender, receiver] : {std::pair(&client_, &server_), {&server_, &client_}}) {
      std::string expected;
      std::string ciphertext;
      while (expected.size() < 200 * max_piece_size) {
        // Trailing zeros must not be taken for padding.
        const std::string message = MakePattern(random() % (2 * max_piece_size)) + '\0';
        expected += message;
        ciphertext += Encrypt(*sender, message);
      }
      std::string received;
      for (std::string_view rest = ciphertext; !rest.empty();) {
        const std::string_view piece = rest.substr(0, 1 + random() % max_piece_size);
        received += Decrypt(*receiver, piece).value();
        rest.remove_prefix(piece.size());
      }
      EXPECT_TRUE(received == expected);
    }
  }
}

TEST_F(TlsSessionTest, RefusesAChangedRecord) {
  std::string ciphertext = Encrypt(client_, "message");
  ciphertext[8] ^= 1;
  EXPECT_EQ(Decrypt(server_, ciphertext).status().code(), StatusCode::kFailedPrecondition);
}

TEST_F(TlsSessionTest, RefusesARepeatedRecord) {
  const std::string ciphertext = Encrypt(client_, "message");
  EXPECT_EQ(Decrypt(server_, ciphertext).value(), "message");
  EXPECT_EQ(Decrypt(server_, ciphertext).status().code(), StatusCode::kFailedPrecondition);
}

TEST_F(TlsSessionTest, ReportsAnOrderlyClose) {
  std::string ciphertext;
  client_.SendClose([&](auto bytes) { ciphertext += bytes; });
  EXPECT_EQ(Decrypt(server_, ciphertext).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(Decrypt(client_, Encrypt(server_, "reply")).value(), "reply");
}

TEST_F(TlsSessionTest, EndsOnlyWhenThePeersAuthorityIsRemoved) {
  const TlsCredentials next_credentials = IssueCredentials(CreateAuthority());
  TlsCredentials credentials = next_credentials;
  credentials.ca_pem += tls_->GetSnapshot()->credentials.ca_pem;
  ASSERT_EQ(tls_->ReplaceCredentials(credentials), OkStatus());
  EXPECT_EQ(Decrypt(server_, Encrypt(client_, "request")).value(), "request");

  const std::string ciphertext = Encrypt(client_, "request");
  ASSERT_EQ(tls_->ReplaceCredentials(next_credentials), OkStatus());
  EXPECT_EQ(Decrypt(server_, ciphertext).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(client_.Encrypt("request", [](auto) { ADD_FAILURE(); }).code(),
            StatusCode::kUnavailable);
}

TEST_F(TlsSessionTest, EndsWhenThePeersCertificateExpires) {
  const Identity authority = CreateAuthority();
  const auto server_tls = TlsContext::Create(IssueCredentials(authority)).value();
  const Identity identity = IssueCertificate(authority, {"test", CertificateRole::kAdmin, {}}, 1);
  const std::time_t expiry_time = std::time(nullptr) + 5;
  ASN1_TIME_set(X509_getm_notAfter(identity.certificate.get()), expiry_time);
  ASSERT_GT(X509_sign(identity.certificate.get(), authority.key.get(), EVP_sha256()), 0);
  const std::string pem = identity.EncodeWithKey();
  const auto client_tls = TlsContext::Create({authority.EncodeCertificate(), pem, pem}).value();
  TlsSession client(*client_tls, "127.0.0.1");
  TlsSession server(*server_tls, "");
  RunHandshake(client, server);
  EXPECT_EQ(Decrypt(server, Encrypt(client, "request")).value(), "request");

  while (std::time(nullptr) <= expiry_time)
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_EQ(Decrypt(server, Encrypt(client, "request")).status().code(), StatusCode::kUnavailable);
}

TEST_F(TlsSessionTest, UpdatesItsKey) {
  const std::string plaintext = MakePattern(64 * kKiB);
  std::vector<size_t> sizes;
  while (sizes.size() < TlsSession::kKeyUpdateByteCount / plaintext.size() + 2) {
    const std::string ciphertext = Encrypt(client_, plaintext);
    ASSERT_TRUE(Decrypt(server_, ciphertext).value() == plaintext);
    sizes.push_back(ciphertext.size());
  }
  // One write also carries the KeyUpdate message.
  EXPECT_EQ(size_t(std::ranges::count(sizes, sizes.front())), sizes.size() - 1);
}

TEST(TlsHandshakeTest, FailsOnPlaintextAndOnAnAlert) {
  const auto tls = TlsContext::Create(IssueCredentials(CreateAuthority())).value();
  for (const auto& [reply, expected_text] :
       {std::pair("HTTP/1.1 400 Bad Request\r\n"s, "does not use TLS"),
        {"\x15\x03\x03\0\x02\x02\x28"s, "handshake failure"}}) {
    TlsSession client(*tls, "127.0.0.1");
    std::string_view input = reply;
    const Status status = client.AdvanceHandshake(input, [](auto /*output*/) {}).status();
    EXPECT_NE(GetMessage(status).find(expected_text), std::string_view::npos) << status;
  }
}

}  // namespace
}  // namespace waybill::internal
