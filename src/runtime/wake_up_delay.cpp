#include "runtime/wake_up_delay.h"

namespace waybill {
namespace {

// An undisturbed virtual machine has 60, and one that loses a fifth of its time about 250.
constexpr uint64_t kMarginUs = 100;

std::string_view GetHost(std::string_view address) { return address.substr(0, address.rfind(':')); }

// Two processes of one machine differ only by chance.
bool AreComparable(MachineDelay first, MachineDelay second) {
  return first.mean_us != 0 && second.mean_us != 0 &&
         GetHost(first.address) != GetHost(second.address);
}

}  // namespace

bool ShouldMoveRole(MachineDelay holder, MachineDelay candidate) {
  return AreComparable(holder, candidate) && holder.mean_us > candidate.mean_us * 3 / 2 + kMarginUs;
}

bool MayMoveRole(MachineDelay holder, MachineDelay candidate) {
  return !AreComparable(holder, candidate) || candidate.mean_us <= holder.mean_us + kMarginUs / 2;
}

}  // namespace waybill
