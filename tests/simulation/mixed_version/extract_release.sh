#!/usr/bin/env bash
# Usage: extract_release.sh REPOSITORY COMMIT OUTPUT_DIRECTORY
#
# Extracts src/ and proto/ of COMMIT, and renames whatever would collide with the current sources in
# one executable: the namespace, the protobuf package, the include paths and the macros. It changes
# no statement and no string literal.
set -euo pipefail
readonly repository=$1 commit=$2 output_directory=$3

mkdir -p "$output_directory"
git -C "$repository" archive "$commit" src proto |
  tar --extract --touch --directory "$output_directory" --transform 's|^src/||'
cd "$output_directory"
sed -i -E 's/^package waybill\./package previous_release./; s|^import "|&previous_release/proto/|' proto/*.proto
find . \( -name '*.cpp' -o -name '*.h' \) ! -name '*.pb.h' -print0 | xargs -0 sed -i -E '
  s/\bnamespace waybill\b/namespace previous_release/
  s/\bwaybill::/previous_release::/g
  s|^#include "(\w+/)|#include "previous_release/\1|
  s/\b(WAYBILL_(CHECK|CONCATENATE|PROPAGATE|ASSIGN)|(CO_)?(RETURN_IF_ERROR|ASSIGN_OR_RETURN))/PREVIOUS_&/g'
# This specialization is in neither namespace. A file that uses both releases includes the current
# common/status.h first.
sed -i -z -E 's/template <>\nstruct fmt::formatter<absl::Status>[^}]*\}\n\};/#ifndef WAYBILL_CHECK\n&\n#endif/' \
  common/status.h
