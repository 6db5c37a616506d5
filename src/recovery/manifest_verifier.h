#pragma once

#include "coordinator_client/coordinator_client.h"
#include "recovery/replica_survey.h"

namespace waybill {

// Reads one copy of each pending part, and of each live part that an earlier epoch created, while
// the shards serve. Fails with kDataLoss if no running replica has an intact one. timeout limits
// the retries of a request. unrecorded_parts are the pending parts of cluster version 3, whose log
// cannot list them, and for which a replica of release 3 does not wait.
Task<Status> VerifyRecoveredParts(Clock& clock, CoordinatorClient& coordinators,
                                  ReplicaSurvey& survey, EntriesByShard unrecorded_parts,
                                  Duration timeout);

}  // namespace waybill
