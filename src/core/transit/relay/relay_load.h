#pragma once

#include <vector>

#include "base/time.h"
#include "core/flow/messages.h"

namespace weir {

/// Measures what each stream costs a relay, and decides which streams should be spread over more relays or packed onto
/// fewer. The Relay owns it. Each relay looks only at its own load, and tells only its own children, so no agreement is
/// needed. See flow::MoveStream.
///
/// A move takes seconds and adds work meanwhile, so it cannot help with a burst. A relay that has too much work in two
/// samples in a row sheds its dearest stream, one at a time. A stream that is away from its lane's relay is sent back
/// once it is so cheap that the whole lane would fit there twice over. So under a steady load nothing moves.
class RelayLoad {
 public:
  struct Limits {
    Duration sample;
    Duration most_work;  ///< In each second.
    Duration hold;  ///< A stream is moved at most once in this time, and sent back only if it is cheap for so long.
    std::size_t streams_in_lane;
  };
  struct Carried {
    std::size_t children = 0;
    bool is_of_our_lane = false;
  };
  struct Move {
    flow::Stream stream;
    bool spreads;

    friend bool operator==(Move, Move) = default;
  };

  RelayLoad(Limits limits, std::size_t streams, Instant now)
      : limits_(limits), streams_(streams, {.misplaced_since = kNever}), sample_began_(now) {}

  void charge(flow::Stream stream, Duration work) { streams_[stream].work += work; }
  bool has_sample(Instant now) const { return now - sample_began_ >= limits_.sample; }
  /// Ends the sample. `carried` is indexed by stream.
  std::vector<Move> decide(Instant now, const std::vector<Carried>& carried);

 private:
  struct Stream {
    Duration work{};
    Instant held_until = {};
    Instant misplaced_since;
  };

  void shed(Instant now, Duration most, std::vector<Move>& moves);
  void move(Instant now, Move move, std::vector<Move>& moves);

  const Limits limits_;
  std::vector<Stream> streams_;
  Instant sample_began_;
  bool was_overloaded_ = false;  ///< In the last sample.
};

}  // namespace weir
