// Tests what a stream makes of a holder's signs of life, and of their absence.

#include <gtest/gtest.h>

#include "tests/sim/stories/secure_cluster.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

using wire::Role;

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

/// While a client of 0.2.0 has paused its reading, it sends nothing and answers no probe. Nor does this holder.
TEST(SignsOfLife, AreStillMissingWhileAReleasedClientPauses) {
  SecureCluster secure;
  secure.add_tenant("acme");
  const RawChannel holder = secure.open("acme", secure.connect("acme"), Role::publisher, "feed", {}, "n");
  const std::size_t earlier_redirects = holder.connection->received<wire::Redirect>().size();
  RawConnection& standby = secure.connect("acme", holder.connection->received<wire::Welcome>().front().broker);
  wire::Open open{.role = Role::publisher, .name = "feed", .instance = 2, .claim = wire::kUnclaimed};
  open.is_standby = true;
  for (int attempt = 0; attempt < 2 && standby.received<wire::StandingBy>().empty(); ++attempt) {
    open.channel = standby.new_channel();
    standby.send(open);
    secure.world().run_for(100ms);
    for (const wire::Redirect& redirect : standby.received<wire::Redirect>()) open.claim = redirect.claim;
  }
  ASSERT_FALSE(standby.received<wire::StandingBy>().empty());
  secure.world().run_for(5s);
  EXPECTED_TO_FAIL(EXPECT_EQ(holder.connection->received<wire::Redirect>().size(), earlier_redirects));
}

}  // namespace
}  // namespace weir::sim
