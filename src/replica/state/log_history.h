#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "proto/manifest.pb.h"

namespace waybill {

// The runs of the log's appenders, as a current coordinator has listed them. After a restore
// of etcd the log reuses indexes, and only the history id tells a lost record from its successor.
class LogHistory {
 public:
  // runs is as in SyncResponse.history. A list that ends before the present one is ignored.
  void UpdateRuns(const google::protobuf::RepeatedPtrField<proto::LogPosition>& runs);
  // 0 before the first list.
  uint64_t GetLastHistoryId() const { return runs_.empty() ? 0 : runs_.back().history_id(); }
  // Returns the history id of the record at index, or 0 if it is unknown. known_position is a
  // record of the same log, which may be later than the list.
  uint64_t FindHistoryId(LogIndex index, const proto::LogPosition& known_position) const;
  // Returns a record at or after index whose history id is known, if there is one.
  std::optional<proto::LogPosition> FindTokenPosition(
      LogIndex index, const proto::LogPosition& known_position) const;

  enum class TokenState : uint8_t {
    // The token is in this log, is from its last known run, or is too old to be checked.
    kValid,
    kLost,
    // The token's run may be newer than the list, or belong to a history that the log lacks.
    kUnknown,
  };
  // known_position is as in FindHistoryId, and not before this process's registration. Only the
  // bits of the history ids in id_mask are compared.
  TokenState ClassifyToken(const proto::LogPosition& token,
                           const proto::LogPosition& known_position,
                           uint64_t id_mask = UINT64_MAX) const;

 private:
  std::vector<proto::LogPosition> runs_;
};

}  // namespace waybill
