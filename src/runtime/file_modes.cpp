#include "runtime/file_modes.h"

#include <sys/stat.h>

#include <filesystem>
#include <system_error>

#include "common/log.h"

namespace waybill {
namespace {

namespace fs = std::filesystem;

// umask(2) cannot be read without changing it.
fs::perms denied_rights = fs::perms::others_all;

void RemoveDeniedRights(const fs::path& path) {
  std::error_code error;
  fs::permissions(path, denied_rights, fs::perm_options::remove, error);
  if (error && error != std::errc::no_such_file_or_directory) {
    LogWarning("cannot deny other users access",
               {{"path", path.native()}, {"error", error.message()}});
  }
}

bool HasDeniedRights(const fs::file_status& status) {
  return fs::exists(status) && !fs::is_symlink(status) &&
         (status.permissions() & denied_rights) != fs::perms::none;
}

}  // namespace

void RestrictUmask() {
  const mode_t inherited_mask = umask(0);
  const bool is_group_trusted = (inherited_mask & S_IRWXG) >> 3 != (inherited_mask & S_IRWXO);
  if (!is_group_trusted) denied_rights |= fs::perms::group_all;
  umask(inherited_mask | mode_t(denied_rights));
}

void RestrictTreeModes(const std::string& path) {
  std::error_code error;
  fs::recursive_directory_iterator entry(path, fs::directory_options::skip_permission_denied,
                                         error);
  for (; entry != fs::end(entry); entry.increment(error)) {
    if (HasDeniedRights(entry->symlink_status(error))) RemoveDeniedRights(entry->path());
  }
  // Last, so that an interrupted pass is repeated. It also covers what the pass could not list.
  if (!IsModeRestricted(path)) RemoveDeniedRights(path);
}

bool IsModeRestricted(const std::string& path) {
  std::error_code error;
  return !HasDeniedRights(fs::status(path, error));
}

}  // namespace waybill
