// Tests what a stream makes of a holder's signs of life, and of their absence.

#include <gtest/gtest.h>

#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

using wire::Role;

RawConnection& connect_beside(SecureCluster& secure, const RawChannel& holder) {
  return secure.connect("acme", holder.connection->received<wire::Welcome>().front().broker);
}

RawConnection& stand_by(SecureCluster& secure, const RawChannel& holder) {
  RawConnection& standby = connect_beside(secure, holder);
  wire::Open open{.role = Role::publisher, .name = "feed", .instance = 2, .claim = wire::kUnclaimed};
  open.is_standby = true;
  for (int attempt = 0; attempt < 2 && standby.received<wire::StandingBy>().empty(); ++attempt) {
    open.channel = standby.new_channel();
    standby.send(open);
    secure.world().run_for(100ms);
    for (const wire::Redirect& redirect : standby.received<wire::Redirect>()) open.claim = redirect.claim;
  }
  return standby;
}

TEST(SignsOfLife, DoNotDelayTheNextEventOfATenantThatIsOverItsRate) {
  SecureCluster secure;
  secure.add_tenant("acme", R"(,"event_bytes_per_second":10000)");
  RawChannel loader = secure.open("acme", secure.connect("acme"), Role::publisher, "loader");
  RawChannel holder = secure.open("acme", secure.connect("acme"), Role::publisher, "feed", {}, "n");
  for (int n = 0; n < 60; ++n) loader.publish({Event().set("s", std::string(10'000, 'x'))});
  for (int n = 0; n < 40; ++n) {
    secure.world().run_for(250ms);
    holder.connection->send(wire::Publish{.channel = holder.number, .first = 1});
  }
  holder.publish({Event().set("n", 1)});
  secure.world().run_for(3s);
  EXPECT_TRUE(holder.is_answered());
  EXPECT_FALSE(loader.is_answered());
}

/// A STOMP gateway sends empty frames while it holds a SEND back, and they keep its place in the line for the name.
TEST(SignsOfLife, KeepARankedHoldersTurnWhileItsTenantIsOverItsRate) {
  SecureCluster secure;
  secure.add_tenant("acme", R"(,"event_bytes_per_second":10000)");
  secure.world().run_for(3s);
  wire::Open open{.role = Role::publisher, .name = "feed", .instance = 1, .rank = 1, .sequence = "n"};
  const RawChannel holder = secure.open("acme", secure.connect("acme"), open);
  RawChannel loader = secure.open("acme", connect_beside(secure, holder), Role::publisher, "loader");
  for (int n = 0; n < 60; ++n) loader.publish({Event().set("s", std::string(10'000, 'x'))});
  RawConnection& later = connect_beside(secure, holder);
  open.instance = 2;
  open.rank = 2;
  open.log = holder.connection->received<wire::Opened>().back().log;
  open.claim = holder.connection->received<wire::Opened>().back().claim;
  for (int n = 0; n < 20; ++n) {
    holder.connection->send(wire::Publish{.channel = holder.number, .first = 1});
    open.channel = later.new_channel();
    later.send(open);
    secure.world().run_for(250ms);
  }
  EXPECT_EQ(later.received<wire::Redirect>().size(), 20);
  EXPECT_TRUE(later.received<wire::Opened>().empty());
}

/// The holder loses its channel, and at once asks for it again on a connection that another publisher has filled.
TEST(SignsOfLife, AreHeardIfTheHolderMustReopenOnAThrottledConnection) {
  const auto is_displaced = [](bool is_throttled) {
    SecureCluster secure(Settings().with(setting::pending_bytes, 400'000), /*streams=*/1);
    secure.add_tenant("acme", R"(,"event_bytes_per_second":1000)");
    wire::Open open{.role = Role::publisher, .name = "feed", .instance = 1};
    const RawChannel holder = secure.open("acme", secure.connect("acme"), open);
    RawChannel loader = secure.open("acme", connect_beside(secure, holder), Role::publisher, "loader");
    for (int n = 0; n < 8 && is_throttled; ++n) loader.publish({Event().set("s", std::string(50'000, 'x'))});
    const RawConnection& standby = stand_by(secure, holder);
    EXPECT_FALSE(standby.received<wire::StandingBy>().empty());
    const std::size_t earlier_redirects = standby.received<wire::Redirect>().size();
    open.log = holder.connection->received<wire::Opened>().back().log;
    open.claim = holder.connection->received<wire::Opened>().back().claim;
    open.channel = loader.connection->new_channel();
    open.resuming = true;
    holder.connection->kill();
    loader.connection->send(open);
    secure.world().run_for(5s);
    return standby.received<wire::Redirect>().size() > earlier_redirects;
  };
  ASSERT_FALSE(is_displaced(false));
  EXPECT_FALSE(is_displaced(true));
}

}  // namespace
}  // namespace weir::sim
