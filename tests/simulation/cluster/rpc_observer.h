#pragma once

#include <functional>

#include "rpc/frame.h"
#include "simulation/cluster/manifest_checker.h"

namespace waybill {

using FrameObserver = std::function<void(const FrameHeader&, std::string_view payload)>;

// Decodes the messages on every later connection. It counts the recovery paths that they show, and
// checks that a coordinator that claims to be current has every earlier commit.
void ObserveRpcs(World& world, ManifestChecker& manifest_checker, Verdict& verdict,
                 const FrameObserver& on_frame);

}  // namespace waybill
