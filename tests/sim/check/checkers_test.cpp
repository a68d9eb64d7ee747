#include "tests/sim/check/checkers.h"

#include <gmock/gmock.h>

#include <random>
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
  void start_subscriber() { history.sessions[0].incarnations.push_back({{history.now(), history.now()}}); }
  SessionIncarnation& subscriber() { return history.sessions[0].incarnations.back(); }
  void restart_subscriber() {
    subscriber().left = history.now();
    start_subscriber();
  }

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
    request.answered = history.now();
    request.code = code;
    return request;
  }
  Publication& publish(std::string topic) { return answer(send(std::move(topic))); }
  void subscribe(std::string topic) { answer(send(ChangeOp::subscribe, topic_is(std::move(topic)))); }
  Receipt& deliver(const Publication& event) {
    return subscriber().receipts.emplace_back(Receipt{history.now(), "feed", event.number, event.serial, true, {1}});
  }

  void close_and_restart_subscriber() {
    subscriber().asked_to_close = true;
    subscriber().ending = Code::closed;
    restart_subscriber();
  }

  std::set<std::string> broken() const {
    std::set<std::string> promises;
    for (const Violation& violation : check_all(history, true)) promises.insert(violation.promise);
    return promises;
  }

  History history;
};

TEST_F(Checkers, CatchASequenceNumberThatIsRepeatedOrDroppedTooSoon) {
  const auto tick = [&](std::int64_t sequence, Code code) -> Publication& {
    Publication& event = answer(send("tick"), code);
    event.content.sequence = sequence;
    return event;
  };
  tick(1, Code::ok);
  Publication& second = tick(1, Code::duplicate);
  EXPECT_THAT(broken(), IsEmpty());
  second.code = Code::ok;
  EXPECT_THAT(broken(), ElementsAre("sequence"));
  second.code = Code::duplicate;
  second.content.sequence = 2;
  EXPECT_THAT(broken(), ElementsAre("sequence"));
  history.disk_was_full = true;
  second.code = Code::disk_full;
  EXPECT_THAT(broken(), ElementsAre("answers"));
}

TEST_F(Checkers, CatchADuplicateOfAnEventThatNeverArrived) {
  subscribe("tick");
  history.sessions[0].wants_every_sequence = true;
  Publication& unanswered = send("tick");
  history.publishers["feed"].back().left = history.now();
  start_publisher();
  unanswered.content.sequence = answer(send("tick"), Code::duplicate).content.sequence = 1;
  EXPECT_THAT(broken(), ElementsAre("sequence"));
  deliver(unanswered);
  EXPECT_THAT(broken(), IsEmpty());
}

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

TEST_F(Checkers, ExcuseARefusedReplayOnlyWhileADiskIsFull) {
  history.full_disks.push_back({0, 0});
  history.sessions[0].replays_from = 0;
  send(ChangeOp::subscribe, topic_is("red"));
  subscriber().ending = Code::data_lost;
  subscriber().left = history.now();
  EXPECT_THAT(broken(), ElementsAre("answers"));
  history.full_disks.back() = {history.now(), history.now()};
  EXPECT_THAT(broken(), ElementsAre("answers"));
  history.full_disks.back().first = subscriber().started;
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checkers, ExcuseTheEndOfAReplayForMemoryOnlyIfItsFirstFilterWasRightlyRefused) {
  history.sessions[0].replays_from = 0;
  Change& first = send(ChangeOp::subscribe, topic_is("red"));
  history.memory_shortages.push_back({history.now(), kNotYet});
  subscriber().ending = Code::quota_exceeded;
  subscriber().left = history.now();
  EXPECT_THAT(broken(), ElementsAre("answers"));
  answer(first, Code::quota_exceeded);
  EXPECT_THAT(broken(), IsEmpty());
  history.memory_shortages.clear();
  EXPECT_THAT(broken(), ElementsAre("exact"));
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

TEST_F(Checkers, CatchAReorderingAcrossARestart) {
  subscribe("red");
  Publication &first = send("red"), &second = send("red");
  deliver(second);
  answer(first);
  answer(second);
  restart_subscriber();
  deliver(first);
  EXPECT_THAT(broken(), ElementsAre("order"));
}

TEST_F(Checkers, FindALossAmongMoreExplanationsThanCouldEverBeTried) {
  subscribe("red");
  for (SubscriptionId id = 100; id < 300; ++id) {
    send(ChangeOp::subscribe, topic_is("blue")).id = id;
    if (id % 10 == 9) restart_subscriber();
  }
  const Publication& event = publish("red");
  EXPECT_THAT(broken(), ElementsAre("no_loss"));
  deliver(event);
  EXPECT_THAT(broken(), IsEmpty());
}

/// Plays a faithful broker to processes that die with changes unanswered, but now and then forges something.
TEST_F(Checkers, ThePrunedSearchAgreesWithTheExhaustiveOneOnRandomHistories) {
  std::mt19937 random(1);
  const auto one_in = [&](unsigned count) { return random() % count == 0; };
  const auto any_topic = [&] { return std::string(1, 'a' + random() % 3); };
  std::map<std::string, int> verdicts;

  for (int trial = 0; trial < 20'000; ++trial) {
    history = {};
    start_publisher();
    history.sessions.push_back({"desk"});
    std::map<SubscriptionId, Predicate> filters;
    const auto send_any_change = [&]() -> Change& {
      const auto op = static_cast<ChangeOp>(random() % 3);
      Change& change = send(op, op == ChangeOp::unsubscribe ? Predicate{} : topic_is(any_topic()));
      change.id = random() % 3;
      return change;
    };
    const auto apply = [&](const Change& change) {
      const bool is_new = change.op == ChangeOp::subscribe;
      if (is_new == filters.contains(change.id))
        return is_new ? Code::duplicate_subscription : Code::unknown_subscription;
      filters[change.id] = change.filter;
      if (change.op == ChangeOp::unsubscribe) filters.erase(change.id);
      return Code::ok;
    };
    const auto publish_any_event = [&] {
      const Publication& event = publish(any_topic());
      std::vector<SubscriptionId> accepting;
      for (const auto& [id, filter] : filters)
        if (filter.accepts(event.content)) accepting.push_back(id);
      if (!accepting.empty() && !one_in(8)) deliver(event).subscriptions = accepting;
      if (accepting.empty() && one_in(20)) deliver(event).subscriptions = {SubscriptionId(random() % 3)};
    };

    for (int process = 0; process < 5; ++process) {
      start_subscriber();
      for (auto steps = random() % 5; steps > 0; --steps) {
        if (one_in(3)) {
          Change& change = send_any_change();
          answer(change, apply(change));
        } else {
          publish_any_event();
        }
      }
      bool takes_effect = true;
      for (auto unanswered = random() % 4; unanswered > 0; --unanswered) {
        const Change& change = send_any_change();
        takes_effect &= !one_in(3);
        if (takes_effect || one_in(4)) apply(change);  // The latter skips a change, which no broker may.
      }
      subscriber().left = history.now();
    }

    const auto verdict = [&](Search search) {
      const Violations found = check_exact_and_no_loss(history, true, search);
      return found.empty() ? "sound" : found[0].promise;
    };
    ASSERT_EQ(verdict(Search::pruned), verdict(Search::exhaustive)) << "in trial " << trial;
    ++verdicts[verdict(Search::pruned)];
  }
  for (const char* verdict : {"sound", "exact", "no_loss"}) EXPECT_GT(verdicts[verdict], 500) << verdict;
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
  publish("red").incarnation = 0;
  EXPECT_THAT(broken(), ElementsAre("fencing"));
}

}  // namespace
}  // namespace weir::sim
