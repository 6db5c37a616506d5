#pragma once

#include <cstdint>
#include <string>

namespace waybill {

// If the file at path has reached max_size bytes, copies it to PATH.1 and truncates it. Its writers
// must use O_APPEND, and need not reopen it, so this also works for the output of etcd. A line that
// another process appends between the two steps is lost, and so is the copy on a full disk. Several
// processes may rotate one file.
void RotateLogFile(const std::string& path, uint64_t max_size);

}  // namespace waybill
