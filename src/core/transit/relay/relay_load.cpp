#include "core/transit/relay/relay_load.h"

#include <algorithm>

namespace weir {

std::vector<RelayLoad::Move> RelayLoad::decide(Instant now, const std::vector<Carried>& carried) {
  const double seconds = std::chrono::duration<double>(now - std::exchange(sample_began_, now)).count();
  const auto most = std::chrono::duration_cast<Duration>(limits_.most_work * seconds);
  const std::size_t most_children = std::ranges::max(carried, {}, &Carried::children).children;
  std::vector<Move> moves;
  for (flow::Stream id = 0; id < streams_.size(); ++id) {
    Stream& stream = streams_[id];
    const auto [children, is_of_our_lane] = carried[id];
    // A child that has just started asks the lane's relay for a stream that its siblings get elsewhere. It must follow
    // them, or the stream would be brought to the site twice.
    const bool has_stragglers = is_of_our_lane && 2 * children < most_children;
    const bool is_cheap = !is_of_our_lane && stream.work < most / (2 * limits_.streams_in_lane);
    const bool is_misplaced = children > 0 && (has_stragglers || is_cheap);
    stream.misplaced_since = is_misplaced ? std::min(stream.misplaced_since, now) : kNever;
    if (is_misplaced && now - stream.misplaced_since >= limits_.hold) move(now, {id, has_stragglers}, moves);
    if (children == 0 || now < stream.held_until) stream.work = {};  // That work is leaving already.
  }
  shed(now, most, moves);
  for (Stream& stream : streams_) stream.work = {};
  return moves;
}

void RelayLoad::shed(Instant now, Duration most, std::vector<Move>& moves) {
  Duration total{};
  for (const Stream& stream : streams_) total += stream.work;
  const bool stays_overloaded = std::exchange(was_overloaded_, total > most) && total > most;
  const bool is_moving = std::ranges::any_of(streams_, [now](const Stream& stream) { return now < stream.held_until; });
  if (!stays_overloaded || is_moving) return;
  const auto dearest = std::ranges::max_element(streams_, {}, &Stream::work);
  move(now, {static_cast<flow::Stream>(dearest - streams_.begin()), true}, moves);
}

void RelayLoad::move(Instant now, Move move, std::vector<Move>& moves) {
  streams_[move.stream].held_until = now + limits_.hold;
  streams_[move.stream].misplaced_since = kNever;
  moves.push_back(move);
}

}  // namespace weir
