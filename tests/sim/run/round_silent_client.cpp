#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/log/settings.h"
#include "core/transit/stream/settings.h"
#include "tests/sim/nodes/silent_client.h"
#include "tests/sim/run/plan.h"
#include "tests/sim/run/rounds.h"

namespace weir::sim {
namespace {

/// By then every broker has waited for clients to return from earlier faults, and has seen whose fault this one is.
constexpr Duration kTimeToTakeNotice = 25s;

class SilentRound {
 public:
  SilentRound(Cluster& cluster, Workload& workload, Random& random)
      : cluster_(cluster),
        workload_(workload),
        world_(cluster.world()),
        settings_(cluster.plan().settings),
        client_(cluster, *random.pick(cluster.machines()), fmt::format("silent{}", cluster.history().sessions.size())),
        stall_(static_cast<SilentClient::Stall>(random.below(3))) {}

  std::optional<Violation> play() {
    std::optional<Violation> violation = judge();
    if (!cluster_.plan().disk_bytes)
      for (Machine* machine : cluster_.machines()) machine->drive().make_roomy();
    cluster_.network().set_window(cluster_.plan().network.window_bytes);
    client_.leave();
    return violation;
  }

 private:
  std::optional<Violation> judge() {
    if (!client_.fall_silent(stall_)) return Violation{"progress", "a new client was not served"};
    world_.run_for(500ms);
    // Something must follow the point at which the last session stalled, or that one would hold nothing back.
    if (!publish(0)) return Violation{"progress", "a publish was not answered beside a silent client"};
    const ClusterReport before = cluster_.report();
    if (settings_[setting::session_limit] != kNoTimeLimit) return await_trimming(before);
    return fill_the_disks();
  }

  /// A subscriber of the workload that closes meanwhile is started again, so that only the silent client is at fault.
  void pass(Duration time) {
    workload_.revive();
    world_.run_for(time);
  }

  /// Returns null if there was no answer.
  const Publication* publish(std::size_t bytes) {
    const Publication& event = client_.publisher().publish({.topic = "bulk", .payload_bytes = bytes});
    return world_.run_until([&] { return event.answered != kNotYet; }, kPatience, 5ms) ? &event : nullptr;
  }

  /// Waits until every stream is trimmed as far as it had been written at the time of `before`.
  std::optional<Violation> await_trimming(const ClusterReport& before) {
    std::string held;
    const auto is_trimmed = [&] {
      const ClusterReport now = cluster_.report();
      for (std::uint32_t stream = 0; stream < cluster_.plan().shape.streams; ++stream) {
        held = fmt::format("stream-{}", stream);
        const ClusterReport::Copy *earlier = before.find(held, "primary"), *later = now.find(held, "primary");
        if (earlier && (!later || later->trimmed < earlier->head)) return false;
      }
      return true;
    };
    if (cluster_.plan().settings[setting::keep] > 0s) return std::nullopt;
    if (world_.run_until(is_trimmed, kPatience, 500ms)) return std::nullopt;
    return Violation{"logs_trimmed", "a client that never confirms keeps " + held + " from being trimmed"};
  }

  /// Returns several times the room of the segments that snapshots keep alive whatever the sessions do.
  std::uint64_t room_for(const ClusterReport& report) const {
    std::uint64_t largest_snapshot = 0;
    for (const auto& [log, copies] : report.logs)
      for (const ClusterReport::Copy& copy : copies) largest_snapshot = std::max(largest_snapshot, copy.snapshot_bytes);
    return 4 * (64 * largest_snapshot + 4 * settings_[setting::segment_bytes]);
  }

  std::optional<Violation> fill_the_disks() {
    constexpr std::uint64_t kMostRoom = 2 << 20;
    constexpr int kEventsToFill = 128, kEventsInATick = 4;
    for (Duration waited{}; waited < kTimeToTakeNotice; waited += 1s) pass(1s);
    const std::uint64_t room = room_for(cluster_.report());
    if (room > kMostRoom || has_little_room(cluster_.plan())) return std::nullopt;
    cluster_.history().disk_was_full = true;
    world_.count("round.small_disks");
    // The network must be able to carry these events. Otherwise the workload's sessions fall behind through no fault of
    // their own.
    cluster_.network().set_window(
        std::max<std::size_t>(cluster_.plan().network.window_bytes, 4 * room / kEventsToFill));
    for (Machine* machine : cluster_.machines())
      machine->drive().set_capacity(settings_[setting::disk_reserve_bytes] + machine->drive().used_bytes() + room);

    for (int sent = 0; sent < 3 * kEventsToFill / 2; ++sent) {
      const Publication* event = publish(room / kEventsToFill);
      if (!event) return Violation{"progress", "a publish was not answered beside a silent client"};
      if (event->refused()) break;
      pass((settings_[setting::watermark_interval] + 2 * settings_[setting::heartbeat]) / kEventsInATick);
    }
    cluster_.history().kept_since = cluster_.history().now();
    if (client_.has_expired()) return Violation{"room", "a session was ended, though it has no time limit"};
    return std::nullopt;
  }

  Cluster& cluster_;
  Workload& workload_;
  World& world_;
  const Settings& settings_;
  SilentClient client_;
  const SilentClient::Stall stall_;
};

}  // namespace

/// A client stops confirming for good, while the rest of the workload goes on. Its sessions must expire at the time
/// limit if there is one, and the logs must then be trimmed. Otherwise they must be kept even when the disks are full.
/// The cluster must be fully replicated.
bool play_silent_client(Run& run) {
  run.begin("silent_client");
  run.stuck = SilentRound(run.cluster, run.workload, run.world.random("round.silent_client")).play();
  return run.recover();
}

}  // namespace weir::sim
