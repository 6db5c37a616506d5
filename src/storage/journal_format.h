// The contents of a manifest journal file. Performs no I/O.
#pragma once

#include <span>
#include <string>

#include "storage/manifest_journal.h"

namespace waybill {

std::string EncodeJournalSnapshot(const JournalIdentity& identity, uint16_t format_version,
                                  const Manifest& manifest, const proto::LogPosition& position,
                                  std::span<const PartId> retired_parts);

std::string EncodeJournalEdit(const JournalIdentity& identity, uint16_t format_version,
                              const proto::ShardEdit& edit, const proto::LogPosition& position);

// Applies the edits before the first one that is damaged or does not follow. Fails with kDataLoss
// if the snapshot is damaged, and with kUnimplemented at a record of an unknown format.
StatusOr<RecoveredJournal> DecodeJournal(std::string_view bytes);

}  // namespace waybill
