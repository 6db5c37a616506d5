// API keys and origin checks, on a gateway whose replicas and coordinators refuse connections.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "gateway/auth/key_text.h"
#include "gateway/gateway.h"
#include "gateway/routes.h"
#include "unit/gateway/raw_http_client.h"
#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::Not;
using testing::UnorderedElementsAre;

constexpr std::array kRoles = {proto::KEY_ROLE_ADMIN, proto::KEY_ROLE_WRITE, proto::KEY_ROLE_READ,
                               proto::KEY_ROLE_METRICS, proto::KEY_ROLE_INGEST};

std::string FormatAuthorization(std::string_view key_text) {
  return fmt::format("Authorization: Bearer {}\r\n", key_text);
}

std::string FormatRouteRequest(const Route& route, std::string_view headers) {
  return fmt::format("{} {}{}{} HTTP/1.1\r\n{}\r\n", route.method, route.path,
                     route.HasArgument() ? "1" : "", route.path_suffix, headers);
}

// Returns the message.
std::string CheckRefusal(const ParsedResponse& response, int expected_code) {
  EXPECT_EQ(response.result_int(), expected_code) << response.body();
  const nlohmann::json error = nlohmann::json::parse(response.body()).at("error");
  EXPECT_EQ(error.at("retryable"), expected_code == 503);
  EXPECT_EQ(response.count("WWW-Authenticate"), expected_code == 401 ? 1 : 0);
  EXPECT_THAT(response.body(), Not(testing::ContainsRegex("wbk_[0-9a-f]")));
  return error.at("message");
}

void ExpectAdmitted(const ParsedResponse& response) {
  EXPECT_THAT(response.result_int(), Not(AnyOf(401, 403))) << response.body();
  if (response.result_int() != 200) EXPECT_THAT(response.body(), Not(HasSubstr("API key")));
}

class AccessTest : public testing::Test {
 protected:
  AccessTest() { StartGateway({.allowed_hosts = {"store.example:7400", "0.0.0.0:7400"}}); }

  void StartGateway(const AccessOptions& options) {
    gateway_.emplace(
        runtime_, router_, topology_, [] { return true; },
        AccessPolicy(options, [this] { return currency_; }));
    WAYBILL_CHECK(gateway_->Listen("gateway:80").ok());
  }

  void SubmitChange(const proto::KeyChange& change) {
    proto::TopologyCommand command;
    *command.mutable_key_change() = change;
    ASSERT_EQ(cluster_.SubmitTopologyCommand(command).status(), OkStatus());
    topology_ = cluster_.GetState().GetTopology();
  }
  void CreateKeys() {
    for (const proto::KeyRole role : kRoles) {
      proto::KeyChange change;
      *change.mutable_added() = MakeApiKey(key_texts_[role] = GenerateKeyText(), role, "");
      SubmitChange(change);
    }
  }
  void RevokeKey(proto::KeyRole role) {
    proto::KeyChange change;
    change.set_revoked_id(GetKeyId(ComputeKeyDigest(key_texts_.at(role)).GetBytes()));
    SubmitChange(change);
  }
  std::string GetAuthorization(proto::KeyRole role) const {
    return FormatAuthorization(key_texts_.at(role));
  }

  ParsedResponse SendRequest(std::string_view bytes) {
    return RawHttpClient(world_, client_process_, "gateway:80").SendRequest(bytes);
  }
  ParsedResponse GetCluster(std::string_view headers) {
    return SendRequest(FormatGetRequest("/v1/cluster", headers));
  }

  World world_;
  Runtime& runtime_ = world_.AddProcess("gateway").GetRuntime();
  SimulatedProcess& client_process_ = world_.AddProcess("client");
  TestCluster cluster_{1, 3};
  SharedTopology topology_ = cluster_.GetState().GetTopology();
  std::map<proto::KeyRole, std::string> key_texts_;
  Status currency_;
  RpcClient rpc_{runtime_};
  CoordinatorClient coordinators_{runtime_, rpc_, {"coordinator:1"}};
  Signal topology_changed_;
  TopologyWatcher watcher_{runtime_.clock, topology_, topology_changed_, [] {}};
  Router router_{runtime_, rpc_, coordinators_, watcher_};
  std::optional<Gateway> gateway_;
};

TEST(KeyTextTest, DigestIsTheSha256OfTheText) {
  EXPECT_EQ(absl::BytesToHexString(std::string(ComputeKeyDigest("abc").GetBytes())),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(KeyTextTest, EveryDigitOfAGeneratedKeyTakesEveryValue) {
  std::array<std::set<char>, 64> digits;
  for (int count = 0; count < 1000; ++count) {
    const std::string text = GenerateKeyText();
    ASSERT_TRUE(IsKeyText(text));
    for (size_t index = 0; index < digits.size(); ++index) digits[index].insert(text.at(4 + index));
  }
  EXPECT_THAT(digits, testing::Each(testing::SizeIs(16)));
}

TEST(RouteTableTest, OnlyTheseRoutesNeedLessThanAdmin) {
  std::map<proto::KeyRole, std::vector<std::string>> routes;
  for (const Route& route : GetRoutes()) {
    routes[route.required_role].push_back(
        fmt::format("{} {}{}", route.method, route.path, route.path_suffix));
  }
  EXPECT_THAT(routes[proto::KEY_ROLE_NONE],
              UnorderedElementsAre("GET /healthz", "GET /readyz", "GET /ui", "GET /ui/"));
  EXPECT_THAT(routes[proto::KEY_ROLE_METRICS],
              UnorderedElementsAre("GET /metrics", "GET /metrics/cluster", "GET /metrics/targets",
                                   "GET /v1/cluster", "GET /v1/retention", "GET /v1/upgrade"));
  EXPECT_THAT(routes[proto::KEY_ROLE_LIMITED_READ],
              UnorderedElementsAre("GET /v1/export", "POST /v1/query", "GET /v1/shipments//events",
                                   "POST /v1/shipments/latest"));
  EXPECT_THAT(
      routes[proto::KEY_ROLE_READ],
      UnorderedElementsAre("GET /v1/routing", "GET /v1/changes", "GET /v1/changes/offsets"));
  EXPECT_THAT(routes[proto::KEY_ROLE_INGEST], UnorderedElementsAre("POST /v1/events"));
  EXPECT_THAT(routes[proto::KEY_ROLE_WRITE], testing::IsEmpty());
}

TEST_F(AccessTest, EveryRouteNeedsItsRole) {
  CreateKeys();
  for (const Route& route : GetRoutes()) {
    SCOPED_TRACE(FormatRouteRequest(route, ""));
    const ParsedResponse anonymous = SendRequest(FormatRouteRequest(route, ""));
    if (route.required_role == proto::KEY_ROLE_NONE) {
      ExpectAdmitted(anonymous);
      continue;
    }
    EXPECT_THAT(CheckRefusal(anonymous, 401), HasSubstr("Authorization: Bearer"));
    const std::string unknown_key = FormatAuthorization(GenerateKeyText());
    EXPECT_THAT(CheckRefusal(SendRequest(FormatRouteRequest(route, unknown_key)), 401),
                HasSubstr("unknown"));
    for (const proto::KeyRole role : kRoles) {
      const ParsedResponse response =
          SendRequest(FormatRouteRequest(route, GetAuthorization(role)));
      if (IncludesRole(role, route.required_role)) {
        ExpectAdmitted(response);
      } else {
        EXPECT_THAT(CheckRefusal(response, 403), HasSubstr(GetKeyRoleName(route.required_role)));
      }
    }
  }
}

TEST_F(AccessTest, RequiresKeysWithTlsOrOnceOneExists) {
  ExpectAdmitted(GetCluster(""));
  ExpectAdmitted(GetCluster(FormatAuthorization(GenerateKeyText())));
  StartGateway({.has_tls = true});
  CheckRefusal(GetCluster(""), 401);
  CheckRefusal(GetCluster(FormatAuthorization(GenerateKeyText())), 401);
}

TEST_F(AccessTest, ParsesTheAuthorizationHeader) {
  CreateKeys();
  const std::string& key = key_texts_.at(proto::KEY_ROLE_READ);
  ExpectAdmitted(GetCluster("authorization: bearer   " + key + " \r\n"));
  for (const char* const value : {"{0}", "Basic {0}", "Bearer{0}", "Bearer", "Bearer {0}0",
                                  "Bearer {0:.67}", "Bearer {0}\r\nAuthorization: Bearer {0}"}) {
    const std::string text = fmt::format(fmt::runtime(value), key);
    CheckRefusal(GetCluster(fmt::format("Authorization: {}\r\n", text)), 401);
  }
}

TEST_F(AccessTest, RefusesAShortSecretWhoseDigestWasRegistered) {
  proto::KeyChange change;
  *change.mutable_added() = MakeApiKey("", proto::KEY_ROLE_ADMIN, "");
  SubmitChange(change);
  CheckRefusal(GetCluster(""), 401);
}

TEST_F(AccessTest, RefusesABodyBeforeItIsSent) {
  CreateKeys();
  const std::string expectation = "Expect: 100-continue\r\nContent-Type: text/csv\r\n";
  for (const char* const target : {"/v1/events", "/healthz", "/unknown"}) {
    CheckRefusal(SendRequest(FormatPostHeader(target, kMaxBatchSize, expectation)), 401);
  }
  CheckRefusal(SendRequest(FormatGetRequest("/healthz", "Transfer-Encoding: chunked\r\n")), 401);
  const auto send_header = [&](proto::KeyRole role) {
    return SendRequest(FormatPostHeader("/v1/events", 10, expectation + GetAuthorization(role)));
  };
  CheckRefusal(send_header(proto::KEY_ROLE_READ), 403);
  EXPECT_EQ(send_header(proto::KEY_ROLE_WRITE).result_int(), 100);
}

TEST_F(AccessTest, ChecksEachRequestOfAConnection) {
  CreateKeys();
  RawHttpClient client(world_, client_process_, "gateway:80");
  ExpectAdmitted(
      client.SendRequest(FormatGetRequest("/v1/cluster", GetAuthorization(proto::KEY_ROLE_READ))));
  CheckRefusal(client.SendRequest(FormatGetRequest("/v1/cluster")), 401);
}

TEST_F(AccessTest, RefusesAnUploadWhoseKeyWasRevokedMeanwhile) {
  CreateKeys();
  RawHttpClient client(world_, client_process_, "gateway:80");
  client.SendBytes(FormatPostHeader("/v1/events", 1, GetAuthorization(proto::KEY_ROLE_WRITE)));
  world_.RunFor(1s);
  RevokeKey(proto::KEY_ROLE_WRITE);
  EXPECT_THAT(CheckRefusal(client.SendRequest("\n"), 401), HasSubstr("revoked"));
}

TEST_F(AccessTest, RefusesAnEmptyChunkedBodyWhoseKeyWasRevokedMeanwhile) {
  CreateKeys();
  RawHttpClient client(world_, client_process_, "gateway:80");
  client.SendBytes(
      FormatGetRequest("/v1/shipments/a/events",
                       GetAuthorization(proto::KEY_ROLE_READ) + "Transfer-Encoding: chunked\r\n"));
  world_.RunFor(1s);
  RevokeKey(proto::KEY_ROLE_READ);
  EXPECT_THAT(CheckRefusal(client.SendRequest("0\r\n\r\n"), 401), HasSubstr("revoked"));
}

TEST_F(AccessTest, CallsNoKeyUnknownWhileItMayBeOutdated) {
  CreateKeys();
  RevokeKey(proto::KEY_ROLE_WRITE);
  currency_ = absl::UnavailableError("no coordinator");
  EXPECT_THAT(CheckRefusal(GetCluster(FormatAuthorization(GenerateKeyText())), 503),
              HasSubstr("no coordinator"));
  CheckRefusal(GetCluster(GetAuthorization(proto::KEY_ROLE_WRITE)), 401);
  CheckRefusal(GetCluster(""), 401);
  ExpectAdmitted(GetCluster(GetAuthorization(proto::KEY_ROLE_READ)));
}

TEST_F(AccessTest, UsesTheStoredKeysOrNoneBeforeTheRegistration) {
  CreateKeys();
  const proto::Topology stored = std::exchange(topology_, nullptr)->GetMessage();
  currency_ = absl::UnavailableError("not registered");
  router_.SetStoredTopology({});
  EXPECT_THAT(CheckRefusal(GetCluster(""), 503), HasSubstr("not registered"));
  router_.SetStoredTopology(stored);
  CheckRefusal(GetCluster(""), 401);
  EXPECT_EQ(GetCluster(GetAuthorization(proto::KEY_ROLE_READ)).result_int(), 200);
}

TEST_F(AccessTest, EveryRouteRefusesOtherOrigins) {
  for (const Route& route : GetRoutes()) {
    for (const std::string_view headers : {
             "Host: localhost:80\r\nOrigin: http://other.example\r\n",
             "Host: localhost:80\r\nOrigin: http://localhost:81\r\n",
             "Host: localhost:80\r\nOrigin: null\r\n",
             "Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: image\r\n",
             "Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: iframe\r\n",
             "Sec-Fetch-Site: same-site\r\nSec-Fetch-Dest: empty\r\n",
             "Host: other.example:80\r\nOrigin: http://other.example:80\r\n",
         }) {
      SCOPED_TRACE(FormatRouteRequest(route, headers));
      CheckRefusal(SendRequest(FormatRouteRequest(route, headers)), 403);
    }
  }
}

TEST_F(AccessTest, AdmitsALinkOnlyToARouteThatNeedsNoKey) {
  for (const Route& route : GetRoutes()) {
    const ParsedResponse response = SendRequest(
        FormatRouteRequest(route, "Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: document\r\n"));
    EXPECT_EQ(response.result_int() == 403, route.required_role != proto::KEY_ROLE_NONE)
        << route.path;
  }
}

TEST_F(AccessTest, AdmitsTheSameOriginAndTheAddressBar) {
  ExpectAdmitted(GetCluster(
      "Host: localhost:9\r\nOrigin: http://localhost:9\r\nSec-Fetch-Site: same-origin\r\n"));
  ExpectAdmitted(GetCluster("Sec-Fetch-Site: none\r\nSec-Fetch-Dest: document\r\n"));
}

TEST_F(AccessTest, AdmitsOnlyHostsThatCannotBeRebound) {
  const auto send_host = [this](std::string_view host) {
    return SendRequest(FormatGetRequest("/healthz", fmt::format("Host: {}\r\n", host)));
  };
  for (const char* const host : {"localhost", "LOCALHOST:9000", "127.0.0.1:1", "127.0.0.2", "[::1]",
                                 "[::1]:80", "Store.example:443"}) {
    EXPECT_EQ(send_host(host).result_int(), 200) << host;
  }
  for (const char* const host :
       {"other.example", "localhost.other.example:80", "127.0.0.1.other.example", "0.0.0.0:7400",
        "[::]:80", "[::ffff:7f00:1]:80", "[", "localhost:80\r\nHost: other.example:80", ":"}) {
    EXPECT_THAT(CheckRefusal(send_host(host), 403), HasSubstr("--http-allowed-hosts")) << host;
  }
  StartGateway({.has_tls = true});
  EXPECT_EQ(send_host("other.example").result_int(), 200);
}

}  // namespace
}  // namespace waybill
