#include "tools/etcd_launcher/kept_database.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/known_issue.h"
#include "tests/support/scratch_folder.h"

namespace weir::launcher {
namespace {

namespace fs = std::filesystem;

/// This shows a known issue, so its check is expected to fail. Mounting takes privileges, so a symbolic link puts the
/// database on another file system than the data folder's parent, as a mount point would.
TEST(KeptDatabase, IsNotYetKeptFromAnotherFileSystem) {
  std::string elsewhere = "/dev/shm/weir-test-XXXXXX";
  if (!mkdtemp(elsewhere.data())) GTEST_SKIP() << "there is no second file system to write to";
  const os::ScratchFolder folder;
  Config config;
  config.data = folder / "etcd";
  fs::create_directories(config.data / "member");
  fs::create_directory_symlink(elsewhere, config.data / "member" / "snap");
  std::ofstream(config.data / "member" / "snap" / "db") << "names";
  EXPECTED_TO_FAIL(EXPECT_FALSE(link_database(config).has_value()));
  fs::remove_all(elsewhere);
}

}  // namespace
}  // namespace weir::launcher
