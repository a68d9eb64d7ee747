#include "runtime/accept/by_source.h"

#include <gmock/gmock.h>

namespace weir::accept {
namespace {

Source from(const std::string& host, std::uint64_t port = 0) {
  return source_of(port, *os::Endpoint::numeric({host, 1}));
}

TEST(BySource, AnIpv6ClientIsItsWholeSubnetAndAMappedOneIsIpv4) {
  EXPECT_EQ(from("2001:db8:1:2::1"), from("2001:db8:1:2::ffff"));
  EXPECT_NE(from("2001:db8:1:2::1"), from("2001:db8:1:3::1"));
  EXPECT_EQ(from("::ffff:10.0.0.7"), from("10.0.0.7"));
}

TEST(BySource, TheOldestOfTheLargestGoesFirstAtEveryLevel) {
  BySource set;
  set.add(from("10.0.0.1", 1), 1);  // Another port.
  set.add(from("10.0.1.1"), 2);     // Another network.
  set.add(from("10.0.0.1"), 3);     // Another host.
  for (BySource::Id id = 4; id < 7; ++id) set.add(from("10.0.0.2"), id);
  for (BySource::Id id = 4; id < 6; ++id) {
    EXPECT_EQ(set.first_to_drop(), id);
    set.remove(from("10.0.0.2"), id);
  }
  EXPECT_EQ(set.first_to_drop(), 3u);  // Between equals, the oldest.
  set.remove(from("10.0.0.2"), 4);     // It has gone already.
  EXPECT_EQ(set.size(), 4u);
}

TEST(BySource, ANetworkWithManyHostsGetsNoMoreTurnsThanOneWithOne) {
  BySource set;
  set.add(from("10.0.1.1"), 1);
  set.add(from("10.0.1.1"), 2);
  for (int host = 1; host <= 200; ++host) set.add(from("10.0.0." + std::to_string(host)), 100 + host);
  std::vector<BySource::Id> served;
  for (int turn = 0; turn < 4; ++turn) served.push_back(set.next_to_serve());
  EXPECT_THAT(served, testing::ElementsAre(101, 2, 102, 2));

  EXPECT_TRUE(set.has_clearly_fewer(from("10.0.1.1"), from("10.0.0.1")));
  EXPECT_TRUE(set.has_clearly_fewer(from("10.0.1.9"), from("10.0.1.1")));
  EXPECT_FALSE(set.has_clearly_fewer(from("10.0.0.250"), from("10.0.0.1")));
  EXPECT_FALSE(set.has_clearly_fewer(from("10.0.1.1"), from("10.0.1.1")));
}

}  // namespace
}  // namespace weir::accept
