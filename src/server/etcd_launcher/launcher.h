// `waybill etcd`.
#pragma once

#include <string>

#include "server/etcd_launcher/etcd_command.h"

namespace waybill {

// As ResolveNodeConfig.
Status ResolveEtcdConfig(EtcdConfig& config);

// Waits until the member can start safely, and then runs etcd until that exits. While it waits, it
// tells the other launchers about its log, at its peer address. config has been resolved.
Status RunEtcdLauncher(EtcdConfig config);

}  // namespace waybill
