// Keeps other users out of the files and directories that the process creates.
#pragma once

#include <string>

namespace waybill {

// Adds all rights of other users to the umask. Adds those of the group too, unless the inherited
// umask sets the group apart from other users, as 007 does for a shared backup directory. Call it
// before any thread starts.
void RestrictUmask();

// Removes the rights that RestrictUmask denies to the group and to other users from path and from
// everything below it. Follows no symbolic link below path. Only logs a failure, because nobody but
// a file's owner can change its mode.
void RestrictTreeModes(const std::string& path);
// Whether path itself has none of those rights, which protects everything below it too.
bool IsModeRestricted(const std::string& path);

}  // namespace waybill
