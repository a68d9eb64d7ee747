#include "session/registry.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

template <class... Notes>
std::string entry(const Notes&... notes) {
  Buffer out;
  (wire::write(out, notes), ...);
  return std::string(out.view());
}

TEST(Registry, ShowsEveryEntryToWhoeverLooks) {
  Registry registry;
  registry.apply(1, entry(Registry::Claimed{1, "a", 7}, Registry::Put{1, 5, "x = 1"}));
  ASSERT_TRUE(registry.find("a"));
  registry.apply(2, entry(Registry::At{{3, 4}}, Registry::Reached{1}));
  EXPECT_EQ(*registry.at(1).cursor, (Positions{3, 4}));
  registry.apply(3, entry(Registry::Put{1, 5, "x = 2"}));
  Buffer snapshot;
  Machine::Cursor cursor;
  ASSERT_TRUE(registry.write_snapshot_part(snapshot, cursor));
  registry.apply(4, entry(Registry::Erased{1}));
  EXPECT_TRUE(registry.sessions().empty());

  Registry restored;
  restored.read_snapshot(snapshot.view());
  EXPECT_EQ(restored.unused_number(), 2u);
  EXPECT_EQ(restored.at(1).selectors.find(5), "x = 2");
}

}  // namespace
}  // namespace weir
