// Which of the parts that a backup reuses it reads. See journal/backup-integrity.md.
#pragma once

#include <cstdint>

#include "common/bytes.h"
#include "common/version.h"
#include "part/part_info.h"

namespace waybill {

// A backup of release 3 reads every part, and has no counts for that.
inline constexpr Feature kVerificationScheduleFeature{"a backup with verify_all", 4};

// Each part has one due time in every period, which its checksum determines. A backup reads the
// parts that were due since the previous one, so the work is even, and needs no stored state.
class VerificationSchedule {
 public:
  static constexpr int64_t kPeriodUs = 30 * kMicrosecondsPerDay;
  // Reading this much takes about a second at the lowest rate, so it need not wait until it is due.
  static constexpr uint64_t kEarlyByteCount = 16 * kMiB;

  // Selects every part.
  VerificationSchedule() = default;
  VerificationSchedule(int64_t previous_start_us, int64_t now_us)
      : previous_start_us_(previous_start_us),
        // After a step back of the clock, the time since the previous backup is unknown.
        elapsed_us_(now_us < previous_start_us ? kPeriodUs : now_us - previous_start_us) {}

  bool SelectPart(const PartInfo& part) {
    const int64_t due_us = int64_t(part.checksum % kPeriodUs) - previous_start_us_ % kPeriodUs;
    if ((due_us + kPeriodUs) % kPeriodUs <= elapsed_us_) return true;
    if (part.byte_count > early_byte_count_) return false;
    early_byte_count_ -= part.byte_count;
    return true;
  }

 private:
  int64_t previous_start_us_ = 0;
  int64_t elapsed_us_ = kPeriodUs;
  uint64_t early_byte_count_ = kEarlyByteCount;
};

}  // namespace waybill
