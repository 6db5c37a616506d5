#pragma once

#include <list>
#include <memory>

#include "coordinator/appender.h"

namespace waybill {

// Appends topology commands. It times the record of a split or a shard merge, the cutover, so that
// no insert part is in flight: such a part could not commit, and would end in quarantine. A writer
// starts no part before its last commit is answered, so the changer delays that reply until the
// cutover is appended. Safety does not depend on this timing.
class TopologyChanger {
 public:
  TopologyChanger(Clock& clock, const ClusterState& state, Appender& appender)
      : clock_(clock), state_(state), appender_(appender) {}

  // Returns the result of RecordBuilder::AddTopologyCommand once its record is appended. A cutover
  // first waits for up to a second. Fails with kUnavailable unless this coordinator is the
  // appender. After any error the command may have taken effect, through an earlier attempt.
  Task<StatusOr<uint64_t>> SubmitCommand(proto::TopologyCommand command);

  // Precedes the reply to each committed insert. Returns at once unless shard_id awaits a cutover.
  Task<> DelayInsertReply(ShardId shard_id);

 private:
  struct Cutover;

  Task<StatusOr<uint64_t>> SubmitCutover(const proto::TopologyCommand& command);
  Task<> WaitForQuiescence(Cutover& cutover);
  Task<StatusOr<uint64_t>> AppendCommand(const proto::TopologyCommand& command);
  Status CheckIsAppender() const;

  Clock& clock_;
  const ClusterState& state_;
  Appender& appender_;
  // Owned by SubmitCutover and by the delayed replies.
  std::list<std::weak_ptr<Cutover>> cutovers_;
};

}  // namespace waybill
