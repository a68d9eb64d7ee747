#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "protocol/client/opening.h"

namespace weir {

/// Lets the ranked processes of one publisher's name take it in the order of their ranks, each once the one before has
/// finished. Otherwise a STOMP client that sends, hangs up and connects to another broker would fence its own SENDs.
/// PublisherChannels owns it.
///
/// A process that must wait is redirected, and asks again. A holder that is making progress is waited for however long
/// that takes. It is told that it is awaited, and its gateway then finishes its backlog and closes.
///
/// None of this is logged, and safety does not depend on it: a process that loses its turn is fenced.
class Handovers {
 public:
  /// A holder that has been idle for this long is not waited for, nor is a process that has not asked again.
  static constexpr Duration kSilence = 1s;
  /// The Open of a lower rank may still be on its way, or be sent only when the holder has finished. So a process waits
  /// this long after both, unless its rank directly follows the holder's.
  static constexpr Duration kShortestWait = 250ms;
  /// The time that publishers are given to come back after an outage of the stream, or the loss of a connection.
  static constexpr Duration kReturnTime = 2s;

  struct Holder {
    wire::Rank rank = wire::kNoRank;
    Instant active_until;  ///< It is in the past if the holder has no channel open.
  };

  /// Notes that a process wants the name, and returns whether it is its turn.
  bool may_take(std::string_view name, wire::Rank rank, const Holder& holder, Instant now);
  /// The channel of a ranked holder has gone. If it `will_return`, the holder did not ask for that.
  void on_holder_left(std::string_view name, bool will_return, Instant now);
  /// The stream cannot take Opens now, or has only just come to this broker.
  void on_outage(Instant now) { all_return_by_ = now + kReturnTime; }
  /// Forgets the names that nothing is waiting for any more.
  void expire(Instant now);

 private:
  struct Asked {
    Instant first, last;
  };
  struct Line {
    std::map<wire::Rank, Asked> waiting;
    Instant holder_left_at, holder_returns_by;
  };

  std::map<std::string, Line, std::less<>> lines_;
  Instant all_return_by_;
};

}  // namespace weir
