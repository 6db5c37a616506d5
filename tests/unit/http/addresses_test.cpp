#include "http/addresses.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

StatusOr<std::string> ResolveAddress(const std::string& listen, const std::string& advertised) {
  return ResolveAdvertisedAddress("--listen", listen, "--advertise", advertised);
}

TEST(AddressesTest, AcceptsHostAndPort) {
  for (const char* address : {"127.0.0.1:1", "node.example:65535", "[::1]:7400"}) {
    EXPECT_EQ(ResolveAddress(address, "").value_or(""), address);
  }
}

TEST(AddressesTest, RefusesMalformedAddresses) {
  for (const char* address : {"", "host", "host:", ":7400", "host:0", "host:65536", "host:-1",
                              "host:80x", "::1:80", "http://host:80"}) {
    EXPECT_EQ(ValidateAddress("--listen", address).code(), StatusCode::kInvalidArgument) << address;
  }
}

TEST(AddressesTest, WildcardNeedsAnAdvertisedAddress) {
  for (const char* wildcard : {"0.0.0.0:7400", "0:7400", "[::]:7400", "[0::0]:7400"}) {
    EXPECT_FALSE(ResolveAddress(wildcard, "").ok()) << wildcard;
    EXPECT_FALSE(ResolveAddress("127.0.0.1:7400", wildcard).ok()) << wildcard;
    EXPECT_EQ(ResolveAddress(wildcard, "node.example:1").value_or(""), "node.example:1");
  }
}

}  // namespace
}  // namespace waybill
