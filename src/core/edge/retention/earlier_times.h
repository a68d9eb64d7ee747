#pragma once

#include <map>
#include <set>

#include "core/edge/sessions/offset_vector.h"
#include "core/flow/query.h"

namespace weir {

/// Gives the lag of a session whose offsets are from before this broker started, of which its LagHistory knows nothing.
/// It asks the streams for the times of those events. Retention owns it. The result rests on clocks, so it is only
/// shown, and ends no session.
class EarlierTimes {
 public:
  explicit EarlierTimes(FlowTable& flows) : flows_(flows) {}

  /// Call it at every round of housekeeping, with the edge's offsets.
  void work(const Offsets& edge);
  /// Has the streams asked about that cursor, unless its lag is known to within 1/16.
  void want(const Offsets& cursor);
  /// At least so long ago, the first event beyond that cursor was saved.
  Duration lag_of(const Offsets& cursor) const;

 private:
  struct Stream {
    Offset first_seen = 0;
    /// A session that is short of an offset has been behind since that time of day, or longer.
    std::map<Offset, Duration> times;
    std::set<Offset> wanted;
    Offset asked = 0;
    std::unique_ptr<Query> query;
  };

  bool is_known(const Stream& stream, Offset offset) const;
  void take(Stream& stream, Bytes rows);

  FlowTable& flows_;
  std::vector<Stream> streams_;
  Duration now_{};  ///< The time of day.
};

}  // namespace weir
