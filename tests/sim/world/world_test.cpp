// Checks that the simulated network, etcd and disks fail as badly as they claim to. Otherwise a run that passes on them
// would mean little.

#include <gmock/gmock.h>

#include <set>

#include "protocol/frame.h"
#include "tests/sim/world/drive.h"
#include "tests/sim/world/etcd.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Recorder final : public Process {
 public:
  using Process::Process;

  void say(ConnectionId connection, std::string text) {
    post([=, this] {
      output(connection).append_fixed(static_cast<std::uint32_t>(text.size()));
      output(connection).append(text);
    });
  }

  std::vector<std::string> heard;

 private:
  void begin_turn(Instant) override {}
  Instant end_turn() override { return kNever; }
  void on_frame(ConnectionId, Bytes frame) override { heard.emplace_back(frame); }
  void on_closed(ConnectionId) override { heard.emplace_back("closed"); }
  void on_killed() override {}
};

class SimulatedIo : public testing::Test {
 protected:
  SimulatedIo() {
    network.listen("server:1", server.host(), &server);
    connection = client.dial("server:1");
    world.run_for(10ms);
  }

  World world{1};
  SimNetwork network{world, {.window_bytes = 100}};
  Recorder client{network, network.add_host("client", 0)}, server{network, network.add_host("server", 0)};
  ConnectionId connection;
};

TEST_F(SimulatedIo, ACutStallsBytesAndKeepsTheirOrder) {
  network.cut(client.host(), server.host());
  client.say(connection, "one");
  world.run_for(1s);
  EXPECT_THAT(server.heard, IsEmpty());
  network.heal(client.host(), server.host());
  client.say(connection, "two");
  world.run_for(1s);
  EXPECT_THAT(server.heard, ElementsAre("one", "two"));
}

TEST_F(SimulatedIo, APausedReaderBacksItsWriterUp) {
  server.pause();
  client.say(connection, std::string(996, 'x'));
  world.run_for(1s);
  EXPECT_EQ(client.backlog(connection), 900);
  server.resume();
  world.run_for(1s);
  EXPECT_THAT(server.heard, ElementsAre(std::string(996, 'x')));
}

TEST_F(SimulatedIo, AKillIsHeardAtOnce) {
  server.kill();
  world.run_for(1ms);
  EXPECT_THAT(client.heard, ElementsAre("closed"));
}

TEST_F(SimulatedIo, APowerCutIsHeardOnlyOnceTheHostIsBack) {
  network.set_power(server.host(), false);
  server.kill();
  client.say(connection, "anyone?");
  world.run_for(10s);
  EXPECT_THAT(client.heard, IsEmpty());
  network.set_power(server.host(), true);
  world.run_for(1s);
  EXPECT_THAT(client.heard, ElementsAre("closed"));
}

TEST_F(SimulatedIo, ASwapThatTimedOutMayOrMayNotHappen) {
  Etcd etcd(network);
  etcd.set_flaky(100);
  Store& store = etcd.connect(client);
  for (int key = 0; key < 50; ++key)
    store.swap(std::to_string(key), 0, "mine", {}, [](const Store::Answer& answer) { EXPECT_FALSE(answer.reached); });
  world.run_for(5s);
  EXPECT_THAT(etcd.keys().size(), testing::AllOf(testing::Gt(0), testing::Lt(50)));
}

TEST(Drive, APowerCutSparesWhatWasFlushedAndMaySpoilTheRest) {
  std::set<bool> tail_survived;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    World world(seed);
    Drive drive(world, 1ms);
    const auto append = [&](Bytes text) {
      Buffer bytes;
      bytes.append(text);
      drive.append(1, std::move(bytes));
    };
    drive.mount([](std::uint64_t) {});
    append("kept");
    drive.flush(1);
    append("tail");
    world.run_for(1s);
    drive.unmount(/*power_lost=*/true);
    EXPECT_EQ(drive.read(1, 0, 4), "kept");
    tail_survived.insert(drive.read(1, 4, 4) == "tail");
  }
  EXPECT_THAT(tail_survived, ElementsAre(false, true));
}

TEST(Choices, DependOnTheSeedAndTheNameButNotOnOtherDraws) {
  World plain(1), busy(1), other(2);
  busy.random().next();
  const std::uint64_t added = busy.random("added").next(), first = plain.random("kept").next();
  EXPECT_EQ(busy.random("kept").next(), first);
  EXPECT_NE(added, first);
  EXPECT_NE(other.random("kept").next(), first);
  EXPECT_NE(plain.random("kept").next(), first);
}

}  // namespace
}  // namespace weir::sim
