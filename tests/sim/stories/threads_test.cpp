// Transit goes on while the shard is held up, but not for so long that the shard's sessions would be stuck.

#include "core/cluster/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class TwoThreads : public Story {
 protected:
  void SetUp() override {
    begin();
    pub = &publisher();
    sub = &subscriber();
    acknowledged(sub->subscribe(1, topic_is("red")));
    until_received(*sub, acknowledged(pub->publish({"red"})));
  }
  std::uint64_t count(const std::string& notice) {
    return world.counts().contains("broker." + notice) ? world.counts().at("broker." + notice) : 0;
  }
  void release_shard(Machine& machine) {
    machine.process().is_shard_stuck = false;
    machine.process().wake();
  }

  Publisher* pub = nullptr;
  Subscriber* sub = nullptr;
};

TEST_F(TwoThreads, EventsPassBrokersWhoseShardsAreHeldUp) {
  const std::vector<Machine*> on_the_way{&primary(), &backup(), &relay()};
  const std::uint64_t failures = count("peer_down");
  for (Machine* machine : on_the_way) machine->process().is_shard_stuck = true;
  const Duration began = world.now();
  until_received(*sub, acknowledged(pub->publish({"red"})));
  EXPECT_LT(world.now() - began, plan.settings[setting::heartbeat_timeout] / 4);
  for (Machine* machine : on_the_way) release_shard(*machine);
  EXPECT_EQ(count("peer_down"), failures);
}

TEST_F(TwoThreads, ABrokerWhoseShardIsStuckIsFailedOver) {
  Machine& stuck = edge();
  stuck.process().is_shard_stuck = true;
  until_received(*sub, acknowledged(pub->publish({"red"})));
  stuck.crash();
  stuck.start();
}

TEST_F(TwoThreads, OneThreadTakesWhatTwoHaveLeftBeforeWhatIsNew) {
  BrokerProcess& process = holder("sessions-b5-0", "backup").process();
  const std::uint64_t failures = count("peer_down");
  process.has_one_thread = process.is_shard_stuck = true;
  const auto& change = sub->subscribe(2, topic_is("blue"));
  pass(80ms);
  process.pause();
  cluster->ask(edge(), R"({"op":"report","check_ms":0})");  // The check appends an entry.
  pass(80ms);
  process.is_shard_stuck = false;
  process.resume();
  acknowledged(change);
  EXPECT_EQ(count("peer_down"), failures) << "a backup closes a link on which entries come out of order";
}

}  // namespace
}  // namespace weir::sim
