#include "sim/check/checkers.h"

#include <gmock/gmock.h>

#include <set>

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Writes the history of one publisher and one session by hand.
class Checkers : public testing::Test {
 protected:
  Checkers() {
    start_publisher();
    history.sessions.push_back({"desk"});
    start_subscriber();
  }

  void start_publisher() { history.publishers["feed"].push_back({history.now(), history.now()}); }
  void start_subscriber() { history.sessions[0].tenures.push_back({{history.now(), history.now()}}); }
  SessionTenure& subscriber() { return history.sessions[0].tenures.back(); }
  void restart_subscriber() { subscriber().left = history.now(), start_subscriber(); }

  Publication& send(std::string topic) {
    const std::uint64_t serial = history.events.size();
    return history.events.emplace_back(Publication{
        {history.now()}, serial, "feed", history.publishers["feed"].size() - 1, {topic}, Code::ok, serial + 1});
  }
  Change& send(ChangeOp op, Predicate filter) {
    return subscriber().changes.emplace_back(Change{{history.now()}, op, 1, std::move(filter)});
  }
  template <class T>
  T& answer(T& request, Code code = Code::ok) {
    return request.answered = history.now(), request.code = code, request;
  }
  Publication& publish(std::string topic) { return answer(send(std::move(topic))); }
  void subscribe(std::string topic) { answer(send(ChangeOp::subscribe, topic_is(std::move(topic)))); }
  Receipt& deliver(const Publication& event) {
    return subscriber().receipts.emplace_back(Receipt{history.now(), "feed", event.number, event.serial, true, {1}});
  }

  std::set<std::string> broken() const {
    std::set<std::string> promises;
    for (const Violation& violation : check_all(history, true)) promises.insert(violation.promise);
    return promises;
  }

  History history;
};

TEST_F(Checkers, CatchAnExpiryThatWasNotTheSessionsFault) {
  history.least_fault_for_expiry = 2s;
  history.sessions[0].may_end_with = subscriber().ending = Code::session_expired;
  subscriber().left = history.now();
  history.sessions[0].time_at_fault = 1s;
  EXPECT_THAT(broken(), ElementsAre("own_fault"));
  history.sessions[0].time_at_fault = 2s;
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checkers, ExcuseARefusalForMemoryOnlyDuringAShortage) {
  history.memory_shortages.push_back({history.now(), history.now()});
  answer(send(ChangeOp::subscribe, topic_is("red")), Code::quota_exceeded);
  EXPECT_THAT(broken(), ElementsAre("exact"));
  history.memory_shortages.back().second = history.now();
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checkers, AcceptAFaithfulDelivery) {
  publish("red");
  subscribe("red");
  publish("blue");
  deliver(publish("red"));
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(count_owed(history), 1);
}

TEST_F(Checkers, CatchALoss) {
  subscribe("red");
  publish("red");
  EXPECT_THAT(broken(), ElementsAre("no_loss"));
}

TEST_F(Checkers, CatchADeliveryThatMissesTheChangesAcknowledgement) {
  subscribe("red");
  const Publication& event = publish("red");
  answer(send(ChangeOp::modify, everything()));
  deliver(event);
  EXPECT_THAT(broken(), ElementsAre("no_loss"));
}

TEST_F(Checkers, DuringAChangeOweOnlyWhatBothVersionsAccept) {
  answer(send(ChangeOp::subscribe, everything()));
  Change& change = send(ChangeOp::modify, topic_is("red"));
  publish("blue");
  EXPECT_THAT(broken(), ElementsAre("progress"));
  publish("red");
  answer(change);
  EXPECT_THAT(broken(), ElementsAre("no_loss"));
}

TEST_F(Checkers, CatchARepeatExceptAfterAKill) {
  subscribe("red");
  const Publication& event = publish("red");
  deliver(event);
  restart_subscriber();
  deliver(event);
  EXPECT_THAT(broken(), IsEmpty());
  deliver(event);
  EXPECT_THAT(broken(), ElementsAre("once"));
}

TEST_F(Checkers, CatchARepeatAfterACleanClose) {
  subscribe("red");
  const Publication& event = publish("red");
  deliver(event);
  subscriber().asked_to_close = true;
  subscriber().ending = Code::closed;
  restart_subscriber();
  deliver(event);
  EXPECT_THAT(broken(), ElementsAre("once"));
}

TEST_F(Checkers, ExcuseARepeatAfterACleanCloseOnlyIfBothCopiesMayHaveBeenLost) {
  subscribe("red");
  Publication& event = send("red");
  deliver(event);
  subscriber().asked_to_close = true;
  subscriber().ending = Code::closed;
  restart_subscriber();
  history.crashes = {history.latest};
  deliver(answer(event));
  EXPECT_THAT(broken(), ElementsAre("once"));
  history.crashes.push_back(history.crashes[0]);
  EXPECT_THAT(broken(), ElementsAre("once"));
  history.disks_lost = {history.crashes[0]};
  EXPECT_THAT(broken(), IsEmpty());
  history.flushes_before_delivery = 2;
  EXPECT_THAT(broken(), ElementsAre("once"));
}

TEST_F(Checkers, CatchAReorderingEvenAcrossARestart) {
  subscribe("red");
  const Publication &first = publish("red"), &second = publish("red");
  deliver(second);
  restart_subscriber();
  deliver(first);
  EXPECT_THAT(broken(), ElementsAre("order"));
}

TEST_F(Checkers, CatchAnEventThatOnlyTheOldFilterAccepts) {
  subscribe("red");
  answer(send(ChangeOp::modify, topic_is("blue")));
  deliver(publish("red"));
  EXPECT_THAT(broken(), ElementsAre("exact"));
}

TEST_F(Checkers, LetAnUnansweredChangeGoEitherWayButNotBoth) {
  subscribe("red");
  send(ChangeOp::modify, topic_is("blue"));
  restart_subscriber();
  const Publication &red = publish("red"), &blue = publish("blue");
  EXPECT_THAT(broken(), ElementsAre("no_loss"));
  deliver(red);
  EXPECT_THAT(broken(), IsEmpty());
  deliver(blue);
  EXPECT_THAT(broken(), ElementsAre("exact"));
  subscriber().receipts.erase(subscriber().receipts.begin());
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checkers, CatchTheDeliveryOfARefusedEvent) {
  history.disk_was_full = true;
  subscribe("red");
  deliver(answer(send("red"), Code::disk_full));
  EXPECT_THAT(broken(), ElementsAre("genuine"));
}

TEST_F(Checkers, CatchAnIdThatNamesTwoEvents) {
  const std::uint64_t number = publish("red").number;
  start_publisher();
  publish("blue").number = number;
  EXPECT_THAT(broken(), ElementsAre("genuine"));
}

TEST_F(Checkers, CatchARefusalOrAnEndingWithoutCause) {
  subscriber().ending = Code::fenced;
  EXPECT_THAT(broken(), ElementsAre("answers"));
  subscriber().ending.reset();
  answer(send("red"), Code::disk_full);
  EXPECT_THAT(broken(), ElementsAre("answers"));
}

TEST_F(Checkers, CatchAFencedPublisherBeingAcknowledged) {
  start_publisher();
  publish("red").tenure = 0;
  EXPECT_THAT(broken(), ElementsAre("fencing"));
}

}  // namespace
}  // namespace weir::sim
