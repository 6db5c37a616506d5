// What the access checks add to a request.
#include <benchmark/benchmark.h>
#include <openssl/sha.h>

#include "gateway/auth/access_policy.h"
#include "gateway/auth/key_text.h"
#include "gateway/routes.h"

namespace waybill {
namespace {

// The argument is the number of keys in the cluster.
void CheckLookupHeader(benchmark::State& state) {
  ServerRequest request{
      .method = "GET", .target = "/v1/shipments/S1/events", .host = "127.0.0.1:7400"};
  proto::Topology message;
  for (int64_t index = 1; index <= state.range(0); ++index) {
    const std::string text = GenerateKeyText();
    request.authorization = "Bearer " + text;
    proto::KeyChange change;
    *change.mutable_added() = MakeApiKey(text, proto::KEY_ROLE_ADMIN, "");
    *message.mutable_api_keys() = ApplyKeyChange(message.api_keys(), change, index).value();
  }
  const Topology topology(message);
  const AccessPolicy policy;
  for ([[maybe_unused]] const auto iteration : state) {
    const proto::KeyRole role = MatchRoute(request).route->required_role;
    WAYBILL_CHECK(!policy.CheckOrigin(request, role) && !policy.CheckKey(request, role, &topology));
  }
}
BENCHMARK(CheckLookupHeader)->Arg(0)->Arg(1)->Arg(kMaxKeyCount);

void HashKey(benchmark::State& state) {
  const std::string text = GenerateKeyText();
  for ([[maybe_unused]] const auto iteration : state)
    benchmark::DoNotOptimize(ComputeKeyDigest(text));
}
BENCHMARK(HashKey);

// The alternative that OpenSSL 3 recommends.
void HashKeyThroughEvp(benchmark::State& state) {
  const std::string text = GenerateKeyText();
  std::array<uint8_t, kKeyDigestSize> digest{};
  for ([[maybe_unused]] const auto iteration : state) {
    benchmark::DoNotOptimize(
        SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(), digest.data()));
  }
}
BENCHMARK(HashKeyThroughEvp);

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
