#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "common/status.h"

namespace waybill {

// Destruction removes the directory and its contents.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { WAYBILL_CHECK(mkdtemp(path_.data()) != nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& GetPath() const { return path_; }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "waybill-test-XXXXXX";
};

}  // namespace waybill
