// Tests that a standby publisher takes over with no gap and no repeat, and never from a holder that is alive.

#include <random>

#include "core/cluster/placements.h"
#include "core/directory/keys.h"
#include "protocol/client/answers.h"
#include "protocol/directory_value.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

/// Every process is handed the same ticks, as feed handlers are by an exchange.
class Standby : public Story {
 protected:
  struct Handler {
    Publisher* publisher;
    std::int64_t next_tick;
  };

  void SetUp() override {
    begin();
    witness = &subscriber();
    acknowledged(witness->subscribe(1, everything()));
    witness->life().wants_every_sequence = true;
  }

  Publisher& start(Sequencing sequencing, std::int64_t first_tick = 1, std::string_view near = "a3") {
    Publisher& started = app_near(near).publisher("feed", {}, sequencing);
    handlers.push_back({&started, first_tick});
    return started;
  }
  Publisher& start_holder() {
    Publisher& started = start(Sequencing::sequenced);
    until([&] { return started.opened(); }, "the publisher to open");
    return started;
  }

  void tick_for(Duration time) {
    for (Duration passed{}; passed < time; passed += 5ms) {
      ++last_tick;
      for (auto& [publisher, next_tick] : handlers)
        for (; publisher->active() && publisher->app().running() && next_tick <= last_tick; ++next_tick)
          publisher->publish({.topic = "tick", .sequence = next_tick});
      pass(5ms);
    }
  }

  void expect_every_tick_once() {
    until([&] { return std::ssize(witness->received()) >= last_tick; }, "the last tick");
    std::int64_t expected = 0;
    for (const std::uint64_t serial : witness->received())
      ASSERT_EQ(cluster->history().events[serial].content.sequence, ++expected);
  }

  Subscriber* witness = nullptr;
  std::vector<Handler> handlers;
  std::int64_t last_tick = 0;
};

TEST_F(Standby, ASuccessorThatResumesTooEarlyRepeatsNothing) {
  Publisher& first = start_holder();
  tick_for(200ms);
  hold(primary().host(), first.app().host());  // Its last ticks are saved, but it never hears so.
  tick_for(50ms);
  const std::int64_t acknowledged = *first.last_sequence();
  first.app().kill();
  release_all();
  kill_for_good(primary());

  Publisher& second = start(Sequencing::sequenced, acknowledged + 1);
  until([&] { return second.opened(); });
  EXPECT_GT(second.last_sequence(), acknowledged);
  tick_for(200ms);
  expect_every_tick_once();
}

TEST_F(Standby, LeavesAnIdleHolderAloneThroughAFailoverAndABrokenConnection) {
  Publisher& holder = start_holder();
  Publisher& standby = start(Sequencing::standby, 1, "b2");
  tick_for(500ms);
  pass(10s);
  EXPECT_EQ(standby.unanswered(), 0u);  // It has dropped what the holder has saved.
  EXPECT_EQ(standby.last_sequence(), last_tick);
  for (Socket* socket : cluster->network().open_sockets())
    if (socket->owner == &holder.app()) cluster->network().reset(*socket);
  pass(3s);
  kill_for_good(primary());
  pass(10s);
  tick_for(100ms);
  expect_every_tick_once();
  EXPECT_TRUE(holder.active());
  EXPECT_FALSE(standby.opened());
}

TEST_F(Standby, NeverDisplacesAnIdleHolderThatCannotBeProbed) {
  Publisher& holder = publisher();
  Publisher& standby = start(Sequencing::standby);
  pass(10s);
  EXPECT_FALSE(standby.opened());
  holder.close();
  tick_for(100ms);
  EXPECT_TRUE(standby.opened());
  expect_every_tick_once();
}

TEST_F(Standby, ABadEventIsRefusedWhateverItsNumber) {
  start_holder();
  tick_for(50ms);
  Publisher& standby = app_near("a3").publisher("feed", topic_is("tick"), Sequencing::standby);
  const Publication& bad = standby.publish({.topic = "tock", .sequence = 1});
  EXPECT_EQ(answered(standby.publish({.topic = "tick", .sequence = 2})).code, Code::duplicate);
  EXPECT_EQ(bad.code, Code::outside_advertisement);
  EXPECT_FALSE(standby.opened());
}

TEST_F(Standby, TakesOverFromAKilledHolder) {
  Publisher& holder = start_holder();
  Publisher& standby = start(Sequencing::standby);
  tick_for(1s);
  holder.app().kill();
  tick_for(700ms);
  EXPECT_TRUE(standby.opened());
  expect_every_tick_once();
}

TEST_F(Standby, TakesOverFromAFrozenHolderWhichIsThenFenced) {
  Publisher& holder = start_holder();
  Publisher& standby = start(Sequencing::standby);
  tick_for(1s);
  holder.app().pause();
  tick_for(2s);
  EXPECT_TRUE(standby.opened());
  holder.app().resume();
  tick_for(500ms);
  EXPECT_EQ(ending_of(holder), Code::fenced);
  expect_every_tick_once();
}

TEST_F(Standby, LeavesAHolderAloneThatHasPausedItsReading) {
  Publisher& holder = start_holder();
  Publisher& standby = start(Sequencing::standby);
  pass(1s);
  holder.app().pause_reading(true);
  pass(5s);
  EXPECT_FALSE(standby.opened());
  holder.app().pause();
  until([&] { return standby.opened(); }, "the standby to take over from a frozen holder");
  holder.app().kill();
}

/// Its probes do not reach it, as when they wait behind its session's deliveries.
TEST_F(Standby, LeavesAHolderAloneWhoseConnectionCarriesOtherFrames) {
  Publisher& holder = start_holder();
  Publisher& sibling = holder.app().publisher("other");
  Publisher& standby = start(Sequencing::standby);
  pass(1s);
  cluster->network().tamper = [](std::string& frame) {
    bool is_probe = false;
    wire::dispatch<wire::Answered>(frame, [&](const wire::Answered& answer) { is_probe = answer.is_probe; });
    if (is_probe) frame.back() = false;
  };
  for (int count = 0; count < 10; ++count) {
    acknowledged(sibling.publish({"red"}));
    pass(500ms);
  }
  EXPECT_FALSE(world.counts().contains("broker.publisher_silent"));
  EXPECT_FALSE(standby.opened());
  cluster->network().tamper = nullptr;
}

/// Here too its probes do not reach it. It never pauses, and its session has nothing to confirm yet.
TEST_F(Standby, LeavesAHolderAloneWhoseProbesWaitBehindItsSession) {
  Publisher& holder = start_holder();
  acknowledged(holder.app().subscriber(cluster->new_session("own")).subscribe(1, everything()));
  Publisher& standby = start(Sequencing::standby);
  pass(1s);
  cluster->network().tamper = [](std::string& frame) {
    bool is_probe = false;
    wire::dispatch<wire::Answered>(frame, [&](const wire::Answered& answer) { is_probe = answer.is_probe; });
    if (is_probe) frame.back() = false;
  };
  pass(5s);
  EXPECT_FALSE(world.counts().contains("broker.publisher_silent"));
  EXPECT_FALSE(standby.opened());
  cluster->network().tamper = nullptr;
  holder.app().pause();
  until([&] { return standby.opened(); }, "the standby to take over from a frozen holder");
  holder.app().kill();
}

/// As when its downlink is queued up with deliveries from another broker. It gives its broker up, and is slow to get
/// back.
TEST_F(Standby, LeavesAHolderAloneThatHearsNothingForAWhile) {
  Publisher& holder = start_holder();
  Publisher& standby = start(Sequencing::standby);
  pass(1s);
  for (Machine* machine : cluster->machines()) hold(machine->host(), holder.app().host());
  pass(1400ms);
  release_all();
  pass(1s);
  EXPECT_FALSE(standby.opened());
  tick_for(100ms);
  expect_every_tick_once();
}

TEST_F(Standby, TakesOverInTheEndFromAHolderThatHearsNothing) {
  Publisher& holder = start_holder();
  Publisher& standby = start(Sequencing::standby);
  pass(1s);
  for (Machine* machine : cluster->machines()) hold(machine->host(), holder.app().host());
  pass(10s);
  EXPECT_FALSE(standby.opened());
  until([&] { return standby.opened(); }, "the standby to take over");
  release_all();
  EXPECT_EQ(ending_of(holder), Code::fenced);
}

TEST_F(Standby, TakesOverWhenTheHolderDiesWithItsStreamsPrimary) {
  Publisher& holder = start_holder();
  start(Sequencing::standby);
  tick_for(1s);
  holder.app().kill();
  kill_for_good(primary());
  tick_for(1s);
  expect_every_tick_once();
}

TEST_F(Standby, TheLastNumberOutlastsAPowerCutEverywhere) {
  Publisher& first = start_holder();
  tick_for(1s);
  expect_every_tick_once();
  first.app().kill();
  pass(10s);
  for (Machine* machine : cluster->machines()) machine->crash(Crash::power_cut);
  for (Machine* machine : cluster->machines()) machine->start();
  Publisher& second = start(Sequencing::standby);
  until([&] { return second.opened(); });
  EXPECT_EQ(second.last_sequence(), last_tick);
  tick_for(100ms);
  expect_every_tick_once();
}

/// The parameter says whether the stream is started afresh. Otherwise it goes on from a copy that lacks the last ticks.
class StandbyAfterARecovery : public Standby, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, StandbyAfterARecovery, testing::Bool());

TEST_P(StandbyAfterARecovery, IsRefusedUntilOneSaysWhereToResume) {
  Publisher& first = start_holder();
  tick_for(200ms);
  primary().drive().back_up();
  tick_for(50ms);
  expect_every_tick_once();
  const std::int64_t delivered = last_tick;
  Publisher& waiting = start(Sequencing::standby);
  witness->life().wants_every_sequence = false;  // It has had them all, and is deleted.
  witness->erase();
  ending_of(*witness);
  first.app().kill();
  cluster->history().lost_publishers.insert("feed");
  kill_for_good(backup());
  primary().crash();
  primary().drive().damage(GetParam() ? Damage::emptied : Damage::rolled_back);
  primary().start();
  pass(5s);
  recover_stuck_logs(/*empty=*/GetParam());
  EXPECT_EQ(ending_of(waiting), Code::data_lost);

  // Neither a process without a sequence nor a failover settles it.
  publisher().close();
  until_replicated();
  kill_for_good(holder(kStream, "primary"));
  EXPECT_EQ(ending_of(start(Sequencing::sequenced, 1, "b2")), Code::data_lost);

  Publisher& told = app_near("b2").publisher("feed", {}, Sequencing::sequenced, {.resume_after = delivered});
  EXPECT_EQ(answered(told.publish({.topic = "tick", .sequence = delivered})).code, Code::duplicate);
  told.app().kill();
  Publisher& next = start(Sequencing::standby, 1, "b2");
  until([&] { return next.opened(); });
  EXPECT_EQ(next.last_sequence(), delivered);
  acknowledged(next.publish({.topic = "tick", .sequence = delivered + 1}));
}

class StandbyAtRandom : public Standby, public testing::WithParamInterface<int> {};

TEST_P(StandbyAtRandom, EveryTickArrivesOnceWhileHandlersAndBrokersFail) {
  std::mt19937 random(GetParam());
  Publisher* holder = &start_holder();
  for (int round = 0; round < 5; ++round) {
    Publisher& standby =
        start(Sequencing::standby, holder->last_sequence().value_or(0) - random() % 20, random() % 2 ? "a3" : "b2");
    handlers.back().next_tick = std::max<std::int64_t>(handlers.back().next_tick, 1);
    tick_for(random() % 400 * 1ms);
    Machine* const victim = random() % 3 ? &this->holder(kStream, random() % 2 ? "primary" : "backup") : nullptr;
    if (victim) victim->crash(random() % 2 ? Crash::killed : Crash::power_cut);
    tick_for(random() % 2 * (random() % 1500) * 1ms);
    if (const int fault = random() % 3; fault == 0 && holder->app().alive())
      holder->app().kill();
    else if (fault == 1)
      holder->app().pause();
    else
      cluster->cut({&holder->app().host()}, cluster->hosts_other_than(holder->app().host()));
    for (int waited = 0; !standby.opened(); ++waited) {
      ASSERT_LT(waited, 300);
      tick_for(100ms);
    }
    release_all();
    if (holder->app().alive()) holder->app().resume();
    if (victim) victim->start();
    tick_for(200ms);
    until_replicated();
    holder = &standby;
  }
  expect_every_tick_once();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StandbyAtRandom, testing::Range(1, 13));

TEST_F(Standby, AnIdleNameKeepsItsSequenceThroughAThousandEpochs) {
  Publisher& first = app_near("a3").publisher("feed", {}, Sequencing::sequenced);
  acknowledged(first.publish({.topic = "red", .sequence = 1}));
  first.app().kill();
  auto placement =
      decode_directory_value<Placement>(directory::value_from(0, cluster->etcd().keys().at("streams/0")).bytes).value();
  placement.epoch += 1000;
  for (Machine* machine : cluster->machines()) machine->crash();
  cluster->etcd().plant("streams/0", directory::stored_as_new(encode_directory_value(placement)));
  for (Machine* machine : cluster->machines()) machine->start();
  acknowledged(app_near("a3").publisher("feed", {}, Sequencing::sequenced).publish({.topic = "red", .sequence = 2}));
}

}  // namespace
}  // namespace weir::sim
