// After a widening, each outdated snapshot is renewed once, and only that renewal is free.

#include <gmock/gmock.h>

#include "protocol/client/answers.h"
#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;

/// The session's two snapshots are outdated, and its tenant has just used up its quota of changes.
class Renewals : public testing::Test {
 protected:
  Renewals() {
    secure.add_tenant("acme", R"(,"entitlement":"n < 10")");
    open(/*instance=*/1);
    for (const wire::SubscriptionId id : {1, 2, 3}) change(wire::Op::subscribe, id);
    secure.set_terms("acme", R"(,"entitlement":"n < 20","changes_per_second":1)");
    secure.world().run_for(2s);
    open(/*instance=*/2);
    EXPECT_EQ(change(wire::Op::unsubscribe, 3), Code::ok);
    EXPECT_EQ(change(wire::Op::subscribe, 3), Code::ok);
  }

  void open(std::uint64_t instance) {
    wire::Open request{.role = wire::Role::subscriber, .name = "desk", .instance = instance};
    request.takes_leaves = request.wants_sources = true;
    desk = secure.open("acme", secure.connect("acme"), request);
  }
  void send(wire::Op op, wire::SubscriptionId id, Bytes selector = "n > 0", bool wants_snapshot = true) {
    desk.connection->send(wire::Change{desk.number, ++desk.requests, 0, op, id, selector, wants_snapshot, true});
  }
  std::optional<Code> answer() const {
    for (const wire::Refused& refused : desk.connection->received<wire::Refused>())
      if (refused.last == desk.requests) return refused.code;
    return desk.is_answered() ? std::optional(Code::ok) : std::nullopt;
  }
  Code change(wire::Op op, wire::SubscriptionId id, Bytes selector = "n > 0", bool wants_snapshot = true) {
    send(op, id, selector, wants_snapshot);
    secure.until([&] { return answer().has_value(); }, "an answer");
    return *answer();
  }
  /// Confirms the checkpoint of the change, and not the one that follows its answer.
  Code change_without_confirming(wire::Op op, wire::SubscriptionId id) {
    secure.world().run_for(20ms);
    desk.connection->withhold_confirmations();
    const std::size_t before = desk.connection->received<wire::Checkpoint>().size();
    send(op, id);
    confirm_one_after(before);
    return *answer();
  }
  void confirm_one_after(std::size_t checkpoints) {
    secure.until([&] { return desk.connection->received<wire::Checkpoint>().size() > checkpoints; }, "a checkpoint");
    desk.connection->send(wire::Confirm{desk.connection->received<wire::Checkpoint>().back().number});
    secure.until([&] { return answer().has_value(); }, "an answer");
  }
  std::vector<wire::SubscriptionId> reminders() const {
    std::vector<wire::SubscriptionId> ids;
    for (const auto& reminder : desk.connection->received<wire::SnapshotOutdated>()) ids.push_back(reminder.id);
    return ids;
  }

  SecureCluster secure;
  RawChannel desk;
};

TEST_F(Renewals, AreFreeIfTheBrokerHasAskedForThem) {
  EXPECT_EQ(change(wire::Op::renew, 1), Code::ok);
  EXPECT_EQ(change(wire::Op::renew, 2), Code::ok);
  EXPECT_EQ(change(wire::Op::renew, 3), Code::quota_exceeded);
}

TEST_F(Renewals, AreChargedIfTheyHaveAnotherSelector) {
  EXPECT_EQ(change(wire::Op::renew, 1, "n > 5"), Code::quota_exceeded);
}

TEST_F(Renewals, AreChargedIfTheyAskForNoSnapshot) {
  EXPECT_EQ(change(wire::Op::renew, 1, "n > 0", /*wants_snapshot=*/false), Code::quota_exceeded);
}

TEST_F(Renewals, AreChargedIfTheLastHasOnlyGoneUnconfirmed) {
  EXPECT_EQ(change_without_confirming(wire::Op::renew, 1), Code::ok);
  secure.world().run_for(20ms);
  send(wire::Op::renew, 1);
  secure.world().run_for(100ms);
  desk.connection->resume_confirmations();
  secure.until([&] { return answer().has_value(); }, "an answer");
  EXPECT_EQ(answer(), Code::quota_exceeded);
}

TEST_F(Renewals, AreAskedForAgainOnlyWhereAChangeBroughtNoSnapshot) {
  secure.world().run_for(2s);
  ASSERT_THAT(reminders(), ElementsAre(1, 2, 3));
  EXPECT_EQ(change(wire::Op::modify, 2, "n > 5", /*wants_snapshot=*/false), Code::ok);
  secure.world().run_for(1s);
  EXPECT_THAT(reminders(), ElementsAre(1, 2, 3, 2));
  EXPECT_EQ(change(wire::Op::modify, 3), Code::ok);
  EXPECT_EQ(change(wire::Op::renew, 2, "n > 5"), Code::ok);
}

}  // namespace
}  // namespace weir::sim
