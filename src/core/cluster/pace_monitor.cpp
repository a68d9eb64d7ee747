#include "core/cluster/pace_monitor.h"

#include <cmath>
#include <limits>
#include <utility>
#include <vector>

namespace weir {
namespace {

using Cause = Pace::Cause;

/// A broker lags only if it waits this many times as long as its peers, for a processor or for its disk.
constexpr int kTimesTheWait = 8;
/// Its work must also be slowed this many times as much as theirs. On a crowded machine the busiest waits longest.
constexpr int kTimesTheSlowdown = 3;
/// Peers that are slowed this much have no time to spare. Their figure has a limit, so it may also be far too low.
constexpr int kSlowdownOfAGeneralOverload = 4;
/// No slowdown is reported above six, so a larger factor would return roles to a starved broker whose peers are not yet
/// in a general overload.
constexpr double kTimesTheSlowdownToStayAway = 6.0 / kSlowdownOfAGeneralOverload;
/// A wait for a processor that is shorter than this, or than a 32nd of `heartbeat_timeout`, is not worth a move.
constexpr Duration kHarmlessWait = 20ms;
/// No one pause is enough for a verdict, however long it is.
constexpr int kFewestPeriods = 2;
/// Sessions go once there is this fraction more evidence than for streams.
constexpr int kPartsForSessions = 4;
/// In multiples of `heartbeat_timeout`.
constexpr int kPatienceWithProcessor = 3;
/// In multiples of `slow_disk`. Our peers test their idle disks this often, and must have had the time to say so.
constexpr int kPatienceWithDisk = 10;
/// What even a modest disk needs for each byte.
constexpr Duration kTimeToWriteAByte = 20ns;
/// In multiples of `failback_delay`. A disk can be tested while it is idle, but a quota of processor time cannot.
constexpr int kFirstProbationOfProcessor = 5;

/// The most that two thirds of the peers report. One that has given up roles may be quick only because it is idle, so
/// it counts as the slowest.
template <class Figure>
double usual(std::span<const PaceMonitor::Peer> peers, Figure figure_of) {
  constexpr double kUnknown = std::numeric_limits<double>::infinity();
  std::vector<double> figures;
  for (const PaceMonitor::Peer& peer : peers)
    figures.push_back(peer.pace.gives_up_streams() || !peer.disk.is_healthy() ? kUnknown : figure_of(peer));
  std::ranges::sort(figures);
  return figures[2 * figures.size() / 3];
}

}  // namespace

void PaceMonitor::on_turn(Instant now, Instant due, Duration time_at_work, double slowdown) {
  const Instant before = std::exchange(now_, now);
  const Duration ran = time_at_work - std::exchange(time_at_work_, time_at_work);
  if (before == kNever) return;
  const Duration held_up = std::max(now - std::clamp(due, before, now) - ran, Duration{});
  period_.length += now - before;
  period_.ran += ran;
  period_.held_up += held_up;
  period_.longest_turn = std::max(period_.longest_turn, ran + held_up);
  period_.held_up_by_time += held_up * (held_up / 1.0s);
  period_.slowed += (now - before) * slowdown;
}

Pace PaceMonitor::judge(DiskHealth disk, std::uint64_t unflushed_bytes, std::span<const Peer> peers) {
  const Period period = std::exchange(period_, {});
  if (period.length == Duration{}) return pace_;
  const auto wait = std::chrono::duration_cast<Duration>(period.held_up_by_time / (period.length / 1.0s));
  const double slowdown = period.slowed / period.length;
  pace_.held_up_ms = std::min<Duration>(wait, 1h) / 1ms;
  pace_.slowdown_percent = std::lround(100 * slowdown);

  // Nothing can be told from fewer than two peers. A starved broker often finds its links closed, so that is no excuse.
  if (peers.size() < 2) {
    take_roles_back();
    return pace_;
  }

  // One that has only just been starved cannot plead a crowded machine.
  const bool is_suspect =
      pace_.cause == Cause::processor ||
      (took_back_at_ != kNever && now_ - took_back_at_ < kFirstProbationOfProcessor * limits_.failback_delay);
  const double peers_slowdown = usual(peers, [](const Peer& peer) { return peer.pace.slowdown_percent / 100.0; });
  const double usual_slowdown = is_suspect ? 1 : peers_slowdown;
  const double most_slowdown = kTimesTheSlowdown * usual_slowdown;
  const bool is_starved =
      wait >= std::max(kHarmlessWait, limits_.heartbeat_timeout / 32) && usual_slowdown < kSlowdownOfAGeneralOverload &&
      wait / 1.0ms >= kTimesTheWait * usual(peers, [](const Peer& peer) { return peer.pace.held_up_ms; }) &&
      1.0 * (period.held_up + period.ran) / std::max<Duration>(period.ran, 1ns) >= most_slowdown;
  weigh(Cause::processor, is_starved, period.length, kPatienceWithProcessor * limits_.heartbeat_timeout,
        against_processor_);

  // Even the quickest flush may seem to take two turns. A disk that is slow by any standard is the DiskMonitor's.
  // A slow flush makes the next one large, so its size excuses it only if that explains all of its time.
  const Duration flush = disk.latency() - 2 * period.longest_turn;
  const bool has_slow_flushes =
      disk.is_healthy() &&
      flush >= std::max(limits_.slow_disk / 2, kTimeToWriteAByte * std::int64_t(unflushed_bytes)) &&
      flush / 1.0ms >= kTimesTheWait * usual(peers, [](const Peer& peer) { return peer.disk.latency_ms; });
  weigh(Cause::disk, has_slow_flushes, period.length, kPatienceWithDisk * limits_.slow_disk + limits_.heartbeat_timeout,
        against_disk_);

  // A neighbour that takes the processor can be seen even by a broker that has little to do. If the peers have
  // such neighbours too, the roles are no better off with them.
  const double most_for_a_return = std::max(most_slowdown, kTimesTheSlowdownToStayAway * peers_slowdown);
  if (pace_.cause == Cause::processor && slowdown >= most_for_a_return) lagged_at_ = now_;
  take_roles_back();
  return pace_;
}

void PaceMonitor::weigh(Cause cause, bool lags, Duration length, Duration needed, Duration& evidence) {
  const Duration needed_for_sessions = needed + needed / kPartsForSessions;
  evidence = std::clamp(evidence + (lags ? std::min(length, needed / kFewestPeriods) : -length), Duration{},
                        needed_for_sessions);
  if (!lags || evidence < needed) return;
  if (pace_.cause != Cause::processor) pace_.cause = cause;
  // With turns as long as this, its clients would wait for most of a second more.
  const bool is_nearly_dead = cause == Cause::processor && pace_.held_up_ms * 2ms >= limits_.heartbeat_timeout;
  pace_.gives_up_sessions |= evidence == needed_for_sessions || is_nearly_dead;
  lagged_at_ = now_;
  if (took_back_at_ != kNever) probation_.on_relapse(now_ - std::exchange(took_back_at_, kNever), first_probation());
}

/// Sessions return first, since a relapse then delays only their own clients.
void PaceMonitor::take_roles_back() {
  if (!pace_.gives_up_streams()) return;
  pace_.is_on_probation = now_ - lagged_at_ >= limits_.heartbeat_timeout;
  const Duration probation = probation_.wait(first_probation());
  if (now_ - lagged_at_ < (took_back_at_ == kNever ? probation : probation + probation / 2)) return;
  if (!std::exchange(pace_.gives_up_sessions, false)) pace_ = {pace_.held_up_ms, pace_.slowdown_percent};
  took_back_at_ = now_;
}

Duration PaceMonitor::first_probation() const {
  return limits_.failback_delay * (pace_.cause == Cause::processor ? kFirstProbationOfProcessor : 1);
}

}  // namespace weir
