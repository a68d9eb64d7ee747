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

TEST(Registry, ReadsOneLargeSessionFromASnapshotALittleAtATime) {
  Registry source, copy;
  source.apply(1, entry(Registry::Claimed{1, "a", 7}));
  for (int id = 0; id < 1000; ++id) source.apply(2 + id, entry(Registry::Put{1, id, "x = 1"}));
  source.apply(2000, entry(Registry::At{{3, 4}}, Registry::Reached{1}));
  Buffer snapshot;
  Machine::Cursor cursor;
  ASSERT_TRUE(source.write_snapshot_part(snapshot, cursor));

  for (std::size_t bytes = 0; !snapshot.empty(); snapshot.consume(bytes)) {
    bytes = source.divide_snapshot(snapshot.view(), 100);
    ASSERT_LT(bytes, 150u);
    copy.read_snapshot(snapshot.view().substr(0, bytes));
  }
  EXPECT_EQ(copy.at(1).selectors.size(), 1000u);
  EXPECT_EQ(*copy.at(1).cursor, (Positions{3, 4}));
}

}  // namespace
}  // namespace weir
