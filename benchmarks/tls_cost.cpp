// The CPU time of a handshake and of a message, and the memory of a connection, without sockets.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include <deque>

#include "cli/tls/issuer.h"
#include "runtime/tls_session.h"

namespace waybill {
namespace {

using internal::TlsSession;

std::shared_ptr<TlsContext> CreateContext() {
  const Identity authority = CreateAuthority();
  const std::string pem =
      IssueCertificate(authority, {"node", CertificateRole::kNode, {"127.0.0.1"}}, 1)
          .EncodeWithKey();
  return TlsContext::Create({authority.EncodeCertificate(), pem, pem}).value();
}

// Both ends of a mutually authenticated connection.
struct SessionPair {
  explicit SessionPair(const TlsContext& tls) : client(tls, "127.0.0.1"), server(tls, "") {
    std::string bytes;
    for (TlsSession* session : {&client, &server, &client, &server}) {
      const std::string received = std::exchange(bytes, {});
      std::string_view input = received;
      WAYBILL_CHECK(session->AdvanceHandshake(input, [&](auto output) { bytes += output; }).ok());
    }
  }

  TlsSession client;
  TlsSession server;
};

void MeasureHandshake(benchmark::State& state) {
  const auto tls = CreateContext();
  while (state.KeepRunning()) SessionPair pair(*tls);
}
BENCHMARK(MeasureHandshake)->Unit(benchmark::kMicrosecond);

// With many connections, each message finds its connection's state outside the CPU caches.
void MeasureMessage(benchmark::State& state) {
  const auto tls = CreateContext();
  const std::string message(state.range(0), 'x');
  std::vector<char> buffer(2 * kMiB);
  const size_t initial_byte_count = mallinfo2().uordblks;
  std::deque<SessionPair> pairs;
  while (std::ssize(pairs) < state.range(1)) pairs.emplace_back(*tls);
  std::string ciphertext;
  for (size_t index = 0; state.KeepRunning(); index += 7919) {
    SessionPair& pair = pairs[index % pairs.size()];
    ciphertext.clear();
    WAYBILL_CHECK(pair.client.Encrypt(message, [&](auto bytes) { ciphertext += bytes; }).ok());
    WAYBILL_CHECK(pair.server.Decrypt(ciphertext, buffer, [](auto) {}).size == message.size());
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
  if (pairs.size() == 1) return;
  state.counters["bytes_per_end"] =
      double(mallinfo2().uordblks - initial_byte_count) / double(2 * pairs.size());
}
BENCHMARK(MeasureMessage)
    ->ArgNames({"bytes", "connections"})
    ->Args({200, 1})
    ->Args({2000, 1})
    ->Args({kMiB, 1});
BENCHMARK(MeasureMessage)
    ->ArgNames({"bytes", "connections"})
    ->Args({200, 5000})
    ->Iterations(500'000);

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
