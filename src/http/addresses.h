// Validation of the addresses in a server's configuration.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace waybill {

// Fails unless address is "HOST:PORT" with a port from 1 to 65535. Errors name flag.
Status ValidateAddress(std::string_view flag, std::string_view address);

// Validates the values of --etcd, each "HOST:PORT" or a URL whose scheme agrees with uses_tls.
Status ValidateEtcdEndpoints(const std::vector<std::string>& endpoints, bool uses_tls);

// Returns the host of a valid address, without brackets.
std::string GetHostName(std::string_view address);

// Whether host_name is localhost or a loopback address. Any other name may resolve elsewhere later.
bool IsLoopbackHost(const std::string& host_name);

// Returns the address that other machines use for a listener: advertised_address, or else
// listen_address. Fails if the result is a wildcard address.
StatusOr<std::string> ResolveAdvertisedAddress(std::string_view listen_flag,
                                               const std::string& listen_address,
                                               std::string_view advertise_flag,
                                               const std::string& advertised_address);

}  // namespace waybill
