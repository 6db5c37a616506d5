#include "backup/directory_policy.h"

#include <fstream>

#include "runtime/posix_file_system.h"
#include "support/temporary_directory.h"
#include "unit/backup/backup_fixture.h"

namespace waybill {
namespace {

namespace fs = std::filesystem;

class DirectoryPolicyTest : public testing::Test {
 protected:
  DirectoryPolicyTest() {
    for (const char* name : {"root/data", "root2", "outside"}) fs::create_directories(base_ / name);
  }

  StatusOr<std::string> ResolvePath(const std::string& relative_path) {
    return ResolveBackupDirectory(file_system_, policy_, base_ / relative_path);
  }
  void ExpectRefusal(const std::string& relative_path, const std::string& text) {
    EXPECT_THAT(ResolvePath(relative_path).status(), IsError(StatusCode::kInvalidArgument, text))
        << relative_path;
  }

  PosixFileSystem file_system_;
  TemporaryDirectory directory_;
  const fs::path base_ = fs::canonical(directory_.GetPath());
  DirectoryPolicy policy_{base_ / "root/", base_ / "root/data"};
};

TEST_F(DirectoryPolicyTest, AcceptsEachSpellingOfAPathWithinTheRoot) {
  fs::create_directory_symlink(base_ / "root", base_ / "link");
  for (const char* path : {"root/a/b", "root//a/./b/", "link/a/b", "outside/../root/a/b"}) {
    EXPECT_EQ(ResolvePath(path).value(), base_ / "root/a/b");
  }
  EXPECT_EQ(ResolvePath("root").value(), base_ / "root");
  EXPECT_EQ(ResolvePath("root/data2").value(), base_ / "root/data2");
  policy_.root = "/";
  EXPECT_EQ(ResolvePath("outside").value(), base_ / "outside");
}

TEST_F(DirectoryPolicyTest, RefusesEachPathThatLeavesTheRoot) {
  fs::create_directory_symlink(base_ / "outside", base_ / "root/link");
  for (const char* path :
       {"", "root2", "root/../outside", "root/link/a", "root/absent/../link/a"}) {
    ExpectRefusal(path, "outside the backup root");
  }
}

TEST_F(DirectoryPolicyTest, RefusesDataDirectoriesAndNestedBackups) {
  ExpectRefusal("root/data/new", "data directory of a node");
  for (const auto& [file_name, text] : {std::pair("IDENTITY", "data directory of a node"),
                                        {"member/snap/db", "data directory of an etcd member"},
                                        {"WAYBILL_BACKUP", "within the backup directory"}}) {
    const fs::path path = base_ / "root/other" / file_name;
    fs::create_directories(path.parent_path());
    std::ofstream(path) << "contents";
    ExpectRefusal("root/other/a/b", text);
    fs::remove(path);
  }
}

TEST_F(DirectoryPolicyTest, RequiresAnExistingRoot) {
  policy_.root = base_ / "unmounted";
  EXPECT_THAT(ResolvePath("unmounted/a").status(), IsError(StatusCode::kNotFound, "backup root"));
  policy_.root.clear();
  EXPECT_THAT(ResolvePath("root/a").status(),
              IsError(StatusCode::kFailedPrecondition, "--backup-root"));
}

}  // namespace
}  // namespace waybill
