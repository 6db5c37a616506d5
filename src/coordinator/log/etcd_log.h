#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/log/coordination_log.h"
#include "proto/etcd.pb.h"
#include "runtime/runtime.h"

namespace waybill {

namespace internal {
class EtcdClient;
}

struct EtcdLogOptions {
  // How often the appender decides whether to compact etcd's history.
  Duration compaction_interval = 1s;
  // How long overwritten values stay readable. A ReadCheckpoint that takes longer may fail.
  // It is halved each time that etcd's quota fills up.
  Duration history_retention = 30s;
  std::shared_ptr<TlsContext> tls;  // Null: plaintext.
};

// The production CoordinationLog, stored in an etcd cluster. docs/formats/messages.md lists the
// keys. runtime must belong to an EventLoop, which must outlive this object, as this object must
// outlive its tasks.
class EtcdLog : public CoordinationLog {
 public:
  // endpoints holds at least one "HOST:PORT" or URL. The first one is the co-located
  // member. The members need not be running yet. Once one answers, etcd's member list replaces
  // endpoints.
  EtcdLog(Runtime& runtime, const std::vector<std::string>& endpoints,
          const EtcdLogOptions& options = {});
  ~EtcdLog() override;

  Task<StatusOr<AppendResult>> Append(LogAppend append) override;
  Task<StatusOr<std::vector<StoredRecord>>> ReadRecords(LogIndex first_index) override;
  Task<StatusOr<Checkpoint>> ReadCheckpoint() override;

  internal::EtcdClient& GetClient();
  // Whether an append has started within the last second.
  bool IsAppending() const;
  // The client URLs of the voters, as far as they are known.
  std::vector<std::string> ListEndpoints() const;
  // As EtcdAdmin::GetStatus.
  Task<StatusOr<etcd::StatusResponse>> GetMemberStatus(std::string endpoint, Duration timeout);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Returns the expected head, the index and the record of a transaction that EtcdLog::Append has
// sent, and nothing for any other.
std::optional<LogAppend> ParseAppendTransaction(const etcd::TxnRequest& request);

}  // namespace waybill
