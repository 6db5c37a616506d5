#pragma once

namespace waybill {

// Asks the kernel to map the executable's code and constants with huge pages of the page cache,
// which all of its processes share. Most wake-ups of a server start with a cold TLB. A kernel or a
// file system that lacks such pages leaves the mapping as it is. See journal/event-loop-cost.md.
void MapExecutableWithHugePages();

}  // namespace waybill
