#pragma once

#include "core/directory/founding.h"
#include "tests/sim/world/etcd.h"

namespace weir::sim {

/// One run of `weir init`, on etcd's host. Like the real one, it tries for a minute. The Cluster owns it.
class InitCommand final : public Process {
 public:
  InitCommand(SimNetwork& network, Etcd& etcd, std::set<std::string> without)
      : Process(network, etcd.host()),
        store_(etcd.connect(*this)),
        without_(std::move(without)),
        deadline_(network.world().now() + 60s) {
    attempt();
  }

  /// How the last attempt ended.
  const directory::FoundingOutcome& outcome() const { return outcome_; }

 private:
  void attempt() {
    directory::try_to_found(store_, without_, [this](directory::FoundingOutcome outcome) {
      outcome_ = std::move(outcome);
      if (outcome_.state != directory::FoundingOutcome::State::waiting || world().now() >= deadline_) return;
      world().after(20ms, [this] { attempt(); });
    });
  }

  void begin_turn(Instant) override {}
  Instant end_turn() override { return kNever; }
  void on_frame(ConnectionId, Bytes) override {}
  void on_closed(ConnectionId) override {}
  void on_killed() override {}

  Store& store_;
  const std::set<std::string> without_;
  const Duration deadline_;
  directory::FoundingOutcome outcome_;
};

}  // namespace weir::sim
