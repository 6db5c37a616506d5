#pragma once

#include "simulation/cluster/manifest_checker.h"

namespace waybill {

// Decodes the messages on every later connection. It counts the recovery paths that they show, and
// checks that a coordinator that claims to be current has every earlier commit.
void ObserveRpcs(World& world, const ManifestChecker& manifest_checker, Verdict& verdict);

}  // namespace waybill
