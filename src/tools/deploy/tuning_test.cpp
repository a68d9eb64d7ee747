#include "tools/deploy/tuning.h"

#include <gtest/gtest.h>

#include <fstream>

#include "runtime/os/files.h"

namespace weir::deploy {
namespace {

TEST(DeclaredSettings, HaveDistinctNames) {
  const std::vector<std::string_view> names = setting_names();
  EXPECT_EQ(std::ranges::adjacent_find(names), names.end());
}

TEST(DeclaredSettings, AreWhatTheManualLists) {
  const auto page = os::read_file(WEIR_SETTINGS_PAGE);
  ASSERT_TRUE(page);
  const std::string current = page->substr(0, page->find("| Setting |")) + settings_table();
  if (std::getenv("WEIR_REWRITE_GOLDEN")) std::ofstream(WEIR_SETTINGS_PAGE) << current;
  EXPECT_EQ(*os::read_file(WEIR_SETTINGS_PAGE), current)
      << "run this with WEIR_REWRITE_GOLDEN=1 to write the table again";
}

}  // namespace
}  // namespace weir::deploy
