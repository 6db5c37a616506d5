// `waybill etcd`.
#pragma once

#include <string>

#include "cli/etcd/etcd_command.h"

namespace waybill {

// Waits until the member can start safely, and then replaces this process with etcd. Meanwhile it
// tells the other launchers about its log, at its peer address. Returns only with an error.
Status RunEtcdLauncher(EtcdConfig config);

}  // namespace waybill
