#include "runtime/tls_session.h"

#include <gtest/gtest.h>

#include <random>

#include "tls_test_data.h"

namespace waybill::internal {
namespace {

using namespace std::string_literals;

// Returns what Decrypt delivers, or its error.
template <typename Receiver>
StatusOr<std::string> Decrypt(Receiver& receiver, std::string_view ciphertext) {
  std::string plaintext(ciphertext.size() + 3 * kMaxTlsRecordSize, 0);
  const auto [size, status] = receiver.Decrypt(ciphertext, plaintext, [](auto /*alert*/) {});
  RETURN_IF_ERROR(status);
  plaintext.resize(size);
  return plaintext;
}

// The parameters say whether the client and the server use TlsRecords, so that it is also checked
// against OpenSSL in both roles.
class TlsSessionTest : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  void SetUp() override {
    std::string bytes;
    for (TlsSession* session : {&client_, &server_, &client_, &server_}) {
      const std::string received = std::exchange(bytes, {});
      std::string_view input = received;
      ASSERT_TRUE(session->AdvanceHandshake(input, [&](auto output) { bytes += output; }).ok());
    }
    ASSERT_EQ(std::tuple(client_.UsesOwnRecords(), server_.UsesOwnRecords()), GetParam());
  }

  std::shared_ptr<TlsContext> CreateContext(bool is_mutual) const {
    return TlsContext::Create(credentials_, {.is_mutual = is_mutual}).value();
  }
  static std::string Encrypt(TlsSession& sender, std::string_view plaintext) {
    std::string ciphertext;
    WAYBILL_CHECK(sender.Encrypt(plaintext, [&](auto bytes) { ciphertext += bytes; }).ok());
    return ciphertext;
  }

  const TlsCredentials credentials_ = IssueCredentials(CreateAuthority());
  TlsSession client_{*CreateContext(std::get<0>(GetParam())), "127.0.0.1"};
  TlsSession server_{*CreateContext(std::get<1>(GetParam())), ""};
};

INSTANTIATE_TEST_SUITE_P(RecordLayers, TlsSessionTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(TlsSessionTest, DecryptsRecordsThatAreSplitAnywhere) {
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

TEST_P(TlsSessionTest, RefusesARepeatedRecord) {
  const std::string ciphertext = Encrypt(client_, "message");
  EXPECT_EQ(Decrypt(server_, ciphertext).value(), "message");
  EXPECT_EQ(Decrypt(server_, ciphertext).status().code(), StatusCode::kFailedPrecondition);
}

TEST_P(TlsSessionTest, ReportsAnOrderlyClose) {
  std::string ciphertext;
  client_.SendClose([&](auto bytes) { ciphertext += bytes; });
  EXPECT_EQ(Decrypt(server_, ciphertext).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(Decrypt(client_, Encrypt(server_, "reply")).value(), "reply");
}

TEST_P(TlsSessionTest, UpdatesItsKey) {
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

// Two ends with fixed secrets, so that a test can send any record.
struct RecordPair {
  std::string Seal(TlsContentType type, std::string_view content) {
    std::string record;
    sender.SendRecord(type, content, [&](auto bytes) { record += bytes; });
    return record;
  }
  StatusOr<std::string> Transmit(TlsContentType type, std::string_view content) {
    return Decrypt(receiver, Seal(type, content));
  }

  const std::string first_secret = std::string(32, 'a');
  const std::string second_secret = std::string(32, 'b');
  TlsRecords sender{EVP_aes_128_gcm(), EVP_sha256(), first_secret, second_secret};
  TlsRecords receiver{EVP_aes_128_gcm(), EVP_sha256(), second_secret, first_secret};
};

TEST(TlsRecordsTest, DeliversNothingAfterAChangeOfAnyBit) {
  const std::string record = RecordPair().Seal(TlsContentType::kApplicationData, "message");
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    // The filler completes a record whose size has grown.
    std::string changed = record + std::string(2 * kMaxTlsRecordSize, 'x');
    changed[bit / 8] ^= char(1 << bit % 8);
    std::string output(6 * kMaxTlsRecordSize, 0);
    const auto [size, status] = RecordPair().receiver.Decrypt(changed, output, [](auto) {});
    EXPECT_EQ(size, 0U) << bit;
    EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition) << bit;
  }
}

TEST(TlsRecordsTest, RemovesPaddingAndSkipsTickets) {
  RecordPair pair;
  EXPECT_EQ(pair.Transmit(TlsContentType::kHandshake, "\x04\0\0\x01t\x04\0"s).value(), "");
  EXPECT_EQ(pair.Transmit(TlsContentType::kHandshake, "\0\x02tt"s).value(), "");
  EXPECT_EQ(pair.Transmit(TlsContentType{}, "data\x17\0\0"s).value(), "data");
}

TEST(TlsRecordsTest, AnswersARequestForAKeyUpdate) {
  RecordPair pair;
  EXPECT_EQ(pair.Transmit(TlsContentType::kHandshake, "\x18\0\0\x01\x01"s).value(), "");
  std::vector<std::string> records;
  pair.receiver.Encrypt("reply", [&](auto bytes) { records.emplace_back(bytes); });
  ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(Decrypt(pair.sender, records[0] + records[1]).value(), "reply");
  EXPECT_FALSE(pair.Transmit(TlsContentType::kApplicationData, "with the old key").ok());
}

TEST(TlsRecordsTest, RefusesUnexpectedContent) {
  for (const auto& [type, content] : {std::pair(TlsContentType{}, "\0\0"s),
                                      {TlsContentType{20}, "\x01"},
                                      {TlsContentType::kAlert, "\x01"},
                                      {TlsContentType::kHandshake, ""},
                                      {TlsContentType::kHandshake, "\x01\0\0\0"s},
                                      {TlsContentType::kHandshake, "\x04\xff\xff\xff"},
                                      {TlsContentType::kHandshake, "\x18\0\0\x01\x02"s},
                                      {TlsContentType::kHandshake, "\x18\0\0\x01\0\x04"s}}) {
    EXPECT_EQ(RecordPair().Transmit(type, content).status().code(), StatusCode::kFailedPrecondition)
        << testing::PrintToString(content);
  }
  RecordPair pair;
  ASSERT_TRUE(pair.Transmit(TlsContentType::kHandshake, "\x04").ok());
  EXPECT_FALSE(pair.Transmit(TlsContentType::kApplicationData, "within a message").ok());
}

}  // namespace
}  // namespace waybill::internal
