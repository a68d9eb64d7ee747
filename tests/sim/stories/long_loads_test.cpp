// Tests sessions whose stored filters take far longer to load than their time limit, at their tenant's share of a
// broker. They reconnect as a client does, so that the edge itself decides whose doing each load is.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "protocol/client/answers.h"
#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

using wire::Role;

class ALongLoad : public testing::Test {
 protected:
  static constexpr Duration kLimit = 5s;

  /// Filters of many forms make each later one dearer to load, and stored ones are loaded in the order of their ids.
  ALongLoad() {
    secure.add_tenant("acme", fmt::format(R"(,"lag_seconds":{})", kLimit / 1s));
    secure.add_tenant("rival");
    feed = secure.open("rival", secure.connect("rival"), Role::publisher, "feed");
    secure.open("rival", secure.connect("rival"), Role::subscriber, "desk").subscribe("n = 0");
    open();
    const auto subscribe = [&](wire::SubscriptionId id, const std::string& selector) {
      const std::uint64_t answered = desk.connection->answered(desk.number);
      desk.connection->send(wire::Change{desk.number, ++desk.requests, answered, wire::Op::subscribe, id, selector});
    };
    for (int n = 0; n < 100; ++n) subscribe(9000 + n, fmt::format("n = {}{}", n, std::string(100'000, ' ')));
    for (int n = 0; n < 3000; ++n) subscribe(n, fmt::format("form{} = 1", n));
    EXPECT_TRUE(secure.world().run_until([&] { return desk.is_answered(); }, 5min, 100ms));
    EXPECT_THAT(desk.connection->received<wire::Refused>(), testing::IsEmpty());
    publish_for(3s);
  }

  void open() {
    desk = secure.open("acme", secure.connect("acme"),
                       {.role = Role::subscriber, .name = "desk", .instance = ++instance, .wants_caught_up = true});
  }
  void reconnect() {
    desk.connection->kill();
    open();
  }
  void publish_for(Duration time) {
    for (; time > 0s; time -= 100ms) {
      feed.publish({Event().set("n", std::int64_t{1})});
      secure.world().run_for(100ms);
    }
  }
  bool has_caught_up() const { return !desk.connection->received<wire::CaughtUp>().empty(); }
  bool has_expired() const {
    const auto endings = desk.connection->received<wire::Ended>();
    return !endings.empty() && endings.front().code == Code::session_expired;
  }

  SecureCluster secure;
  RawChannel feed, desk;
  std::uint64_t instance = 1000;
};

TEST_F(ALongLoad, HoldsTheStreamsBackForLittleMoreThanTheLimitAndLosesNothing) {
  for (int time = 0; time < 6; ++time) {
    reconnect();
    publish_for(kLimit);
    ASSERT_FALSE(has_caught_up()) << "until then it has only its tenant's share";
    publish_for(2 * kLimit);
    ASSERT_TRUE(has_caught_up()) << time;
    ASSERT_FALSE(has_expired()) << time;
  }
}

TEST_F(ALongLoad, IsNotExcusedForEverIfItsClientCatchesUpAndConfirmsNothing) {
  for (int time = 0; time < 6 && !has_expired(); ++time) {
    reconnect();
    desk.connection->withhold_confirmations();
    for (Duration left = 3 * kLimit; left > 0s && !has_caught_up(); left -= 100ms) publish_for(100ms);
  }
  EXPECT_TRUE(has_expired());
}

}  // namespace
}  // namespace weir::sim
