#pragma once

#include <memory>
#include <string>
#include <vector>

#include "coordinator/coordination_log.h"
#include "runtime/runtime.h"

namespace waybill {

// The production CoordinationLog, stored in an etcd cluster. docs/formats/messages.md lists the
// keys. runtime must belong to an EventLoop, which must outlive this object.
class EtcdLog : public CoordinationLog {
 public:
  // endpoints holds at least one "HOST:PORT" or "http://HOST:PORT". The first one is the co-located
  // member. The members need not be running yet.
  EtcdLog(Runtime& runtime, std::vector<std::string> endpoints);
  ~EtcdLog() override;

  Task<StatusOr<AppendResult>> Append(LogAppend append) override;
  Task<StatusOr<std::vector<StoredRecord>>> ReadRecords(LogIndex first_index) override;
  Task<StatusOr<Checkpoint>> ReadCheckpoint() override;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace waybill
