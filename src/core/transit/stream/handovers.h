#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "protocol/client_messages.h"

namespace weir {

/// Lets the ranked processes of one publisher's name take it in the order of their ranks, each once the one before has
/// finished. Otherwise a STOMP client that sends, hangs up and connects to another broker would fence its own SENDs.
/// A StreamWriter owns it.
///
/// A process that must wait is redirected, and asks again. None of this is logged, and safety does not depend on it: a
/// process that loses its turn is fenced.
class Handovers {
 public:
  /// A holder that has been idle for this long is not waited for, nor is a process that has not asked again.
  static constexpr Duration kSilence = 1s;
  /// Nor is a holder that has kept the next process waiting for this long.
  static constexpr Duration kLongestWait = 5s;
  /// The Open of a lower rank may still be on its way, so every process waits this long, unless its rank directly
  /// follows the holder's.
  static constexpr Duration kShortestWait = 250ms;

  struct Holder {
    wire::Rank rank = wire::kNoRank;
    Instant active_until;  ///< It is in the past if the holder has no channel open.
  };

  /// Notes that a process wants the name, and returns whether it is its turn.
  bool may_take(std::string_view name, wire::Rank rank, const Holder& holder, Instant now);
  /// Forgets the names for which no process is asking any more.
  void expire(Instant now);

 private:
  struct Asked {
    Instant first, last;
  };
  struct Line {
    std::map<wire::Rank, Asked> waiting;
    wire::Rank holder = wire::kNoRank;
    Instant waiting_since = kNever;  ///< For that holder.
  };

  std::map<std::string, Line, std::less<>> lines_;
};

}  // namespace weir
