#pragma once

#include <gmock/gmock.h>

#include "tests/sim/check/checkers.h"
#include "tests/sim/nodes/cluster.h"

namespace weir::sim {

/// The fixture of a story, which is a scripted run. It has nine brokers in two sites, laid out so that each role that a
/// story touches has its own broker:
///
///     publisher -> a1 (primary; a2 is its backup) ==> b3 (relay) -> b5 (edge; b1 is its backup) -> subscriber
///
/// When a story ends, all faults must have been undone or survived, and every checker judges what the clients saw.
/// WEIR_TRACE=1 in the environment prints it as it goes.
class Story : public testing::Test {
 protected:
  static constexpr const char* kStream = "stream-0";

  Story();
  /// Starts the cluster with `plan`, and waits until it is fully replicated.
  void begin();
  void TearDown() override;

  Machine& broker(std::string_view name) { return cluster->machine(name); }
  Machine& primary() { return broker("a1"); }
  Machine& backup() { return broker("a2"); }
  /// The broker that is first in line to replace a holder of the stream.
  Machine& replacement() { return broker("a3"); }
  Machine& relay() { return broker("b3"); }
  Machine& edge() { return broker("b5"); }
  /// The broker that has the role now.
  Machine& holder(const std::string& log, std::string_view role);

  /// Each of these starts a new process on a host of its own, and returns once that has opened its name.
  Publisher& publisher(std::string name = "feed", std::string_view near = "a3",
                       std::optional<Predicate> advertises = {});
  Subscriber& subscriber(std::string name = "desk", std::string_view near = "b5");
  /// Starts another process that opens the same session.
  Subscriber& successor(Subscriber& earlier);
  App& app_near(std::string_view name);

  // ---- Waiting. Each fails the test if half a minute is not enough. ----

  void until(const std::function<bool()>& happens, std::string_view what = "it");
  void until_replicated();
  template <class T>
  const T& answered(const T& request) {
    until([&] { return request.answered != kNotYet; }, "an answer");
    return request;
  }
  template <class T>
  const T& acknowledged(const T& request) {
    EXPECT_EQ(name_of(answered(request).code), "ok");
    return request;
  }
  void until_received(Subscriber& subscriber, const Publication& event);
  Code ending_of(Actor& actor);
  void pass(Duration time) { world.run_for(time); }

  /// Publishes so many events of a kilobyte, and returns their serials once all are acknowledged.
  std::vector<std::uint64_t> publish_bulk(Publisher& pub, const std::string& topic, int count);
  /// Publishes, and changes a filter, every few milliseconds from now on.
  void keep_busy(Publisher& pub, Subscriber& sub);

  // ---- Faults ----

  /// Holds back what one sends to the other. If that is brief, neither takes the other for dead.
  void hold(Host& from, Host& to) { cluster->network().cut(from, to); }
  void release_all() { cluster->network().heal_all(); }
  void isolate(Machine& machine) { cluster->cut({&machine.host()}, cluster->hosts_other_than(machine.host())); }
  void kill_for_good(Machine& machine) {
    machine.crash();
    machine.gone = true;
  }
  /// Breaks their connections, as a middlebox might.
  void reset_link(Machine& one, Machine& other);
  /// Cuts the machine's power so that all its unflushed writes are lost. Afterwards its disk is no longer slow.
  void lose_unflushed(Machine& machine);
  void drain(Machine& machine);
  void command(Machine& machine, const std::string& json);
  /// Does as the operator's guide says for each log that waits for a copy which is gone.
  void recover_stuck_logs(bool empty);

  World world;
  ClusterPlan plan;
  std::optional<Cluster> cluster;
  bool busy = false;

 private:
  void churn(Publisher& pub, Subscriber& sub, int round);
};

}  // namespace weir::sim
