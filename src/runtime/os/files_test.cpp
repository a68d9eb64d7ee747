#include "runtime/os/files.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <functional>
#include <vector>

namespace {

/// If it returns false, the flush fails.
std::function<bool(const std::filesystem::path&)> on_fsync;

}  // namespace

/// Takes the place of the C library's in this program.
extern "C" int fsync(int descriptor) {
  if (!on_fsync || on_fsync(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor))))
    return static_cast<int>(syscall(SYS_fsync, descriptor));
  errno = EIO;
  return -1;
}

namespace weir::os {
namespace {

class Files : public testing::Test {
 protected:
  Files() {
    std::filesystem::create_directory(folder);
    on_fsync = [this](const std::filesystem::path& path) {
      flushed.push_back(path.lexically_relative(folder));
      return true;
    };
  }
  ~Files() override {
    on_fsync = nullptr;
    std::filesystem::remove_all(folder);
  }

  const std::filesystem::path folder =
      std::filesystem::canonical(testing::TempDir()) / ("weir-files-" + std::to_string(getpid()));
  std::vector<std::string> flushed;
};

TEST_F(Files, AreFlushedBeforeTheyAreRenamedAndTheirFolderAfter) {
  ASSERT_FALSE(replace_file(folder / "key", "secret"));
  EXPECT_EQ(flushed, (std::vector<std::string>{"key.new", "."}));

  on_fsync = [this](const std::filesystem::path& path) {
    return (*read_file(folder / "key") == "new") == (path == folder);
  };
  EXPECT_FALSE(replace_file(folder / "key", "new"));
}

TEST_F(Files, KeepTheirOldContentsIfTheNewCannotBeFlushed) {
  ASSERT_FALSE(replace_file(folder / "key", "old"));
  on_fsync = [](const std::filesystem::path&) { return false; };
  EXPECT_TRUE(replace_file(folder / "key", "new"));
  EXPECT_EQ(*read_file(folder / "key"), "old");
}

TEST_F(Files, TheParentOfEachNewFolderIsFlushed) {
  ASSERT_FALSE(make_folder(folder / "plan" / "private"));
  ASSERT_FALSE(make_folder(folder / "plan"));
  EXPECT_EQ(flushed, (std::vector<std::string>{"plan", "."}));
}

TEST_F(Files, ATreeIsFlushedWholeAndAnyFailureIsReported) {
  ASSERT_FALSE(make_folder(folder / "backup" / "a1"));
  ASSERT_FALSE(replace_files({{folder / "backup" / "a1" / "label", {}}, {folder / "beside", {}}}));
  flushed.clear();
  ASSERT_FALSE(flush_tree(folder / "backup"));
  const std::vector<std::string> whole{"backup/a1", "backup/a1/label", "backup"};
  EXPECT_EQ(flushed, whole);

  for (const std::string& failing : whole) {
    on_fsync = [&](const std::filesystem::path& path) { return path != folder / failing; };
    EXPECT_TRUE(flush_tree(folder / "backup")) << failing;
  }
  EXPECT_TRUE(flush_tree(folder / "absent"));
}

}  // namespace
}  // namespace weir::os
