// The node and coordinator processes.
#pragma once

#include <string>
#include <vector>

#include "backup/s3/s3_options.h"
#include "coordinator/coordinator.h"
#include "node/node.h"
#include "process/server_tls.h"
#include "server/log_writer.h"

namespace waybill {

struct NodeConfig {
  // An empty rpc_advertised_address is derived from the listen address. http_url is ignored.
  NodeOptions options{.rpc_listen_address = "127.0.0.1:7401",
                      .http_listen_address = "127.0.0.1:7400"};
  std::string http_advertised_address;
  ServerSecurity security;
  // Empty: HTTP clients see the certificate in the TLS directory.
  std::string http_certificate_path;
  std::string http_key_path;  // Empty: the key is in http_certificate_path.
  LogOptions log;
  S3Options s3;
};

struct CoordinatorConfig {
  // An empty advertised_address is derived from the listen address, and an empty data_directory
  // from the environment.
  CoordinatorOptions options{.listen_address = "127.0.0.1:7402"};
  std::vector<std::string> etcd_endpoints;
  ServerSecurity security;
  // Takes the sockets' system calls off the event loop, which doubles the commit rate at 480
  // shards. It is 0 because at 48 shards the thread switches cost a third of a core. Set it to 4
  // above 100 shards; see journal/coordinator-performance.md.
  size_t network_thread_count = 0;
  LogOptions log;
};

// Sets up the descriptor limit and the log of a server. The result lives until the process ends.
StatusOr<LogWriter*> PrepareProcess(const std::string& name, const LogOptions& log_options);

// Logs error, and ends the process with exit code 1 without handling another event.
[[noreturn]] void ExitOnFatalError(const Status& error);

// These derive the omitted values of config, and read no file. They fail with kInvalidArgument if
// only another configuration can succeed.
Status ResolveNodeConfig(NodeConfig& config);
Status ResolveCoordinatorConfig(CoordinatorConfig& config);

// config has been resolved. These return OK at SIGTERM or SIGINT, and an error of the start. A
// later fatal error is logged, and ends the process with exit code 1, as does a second signal to a
// node that is still in Node::Stop.
Status RunNode(NodeConfig config);
Status RunCoordinator(CoordinatorConfig config);

}  // namespace waybill
