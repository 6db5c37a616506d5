#pragma once

#include <cstddef>

#include "runtime/clock.h"

namespace waybill {

// The time that work takes on one machine. Each resource serves in order of arrival, so a load
// beyond its capacity builds a queue. By default nothing takes time.
//
// Bytes stand in for computation, because a measured time would not be deterministic.
struct MachineCosts {
  // On the event loop.
  Duration event{};
  Duration socket_call{};
  Duration socket_byte{};
  // On one of worker_core_count cores.
  Duration job{};
  Duration job_byte{};  // For each byte that the job reads or writes.
  size_t worker_core_count = 1;
  // On the disk, for each blocking read and each sync, and for each byte read or written.
  Duration disk_operation{};
  Duration disk_byte{};
};

// A node with two cores and a disk of 3,000 IOPS and 250 MB/s, whose CPU times are multiplied by
// cpu_factor.
constexpr MachineCosts MakeTypicalCosts(int cpu_factor = 1) {
  return {.event = cpu_factor * 3us,
          .socket_call = cpu_factor * 15us,
          .socket_byte = cpu_factor * 5ns,
          .job = cpu_factor * 20us,
          .job_byte = cpu_factor * 10ns,
          .disk_operation = 333us,
          .disk_byte = 4ns};
}

}  // namespace waybill
