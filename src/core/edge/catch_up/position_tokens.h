#pragma once

#include <map>

#include "core/cluster/token_cipher.h"
#include "core/edge/rounds/live_offsets.h"
#include "protocol/client/progress.h"

namespace weir {

/// Makes and reads the tokens of wire::Position, which have a LogPosition for each stream. CatchUp owns it.
///
/// A position holds only in its own history. One of another start than this edge is reading is not used. It is shown
/// to the stream's primary instead, since it may prove that the stream has lost events.
class PositionTokens {
 public:
  PositionTokens(FlowTable& flows, LiveOffsets& offsets) : flows_(flows), offsets_(offsets) {}

  /// Stands for the edge's present offsets. It is empty if none can be made, as for a very large number of streams.
  std::string make();
  /// Returns the offsets that may be used, which are zero for the other streams. Returns null unless a broker of this
  /// cluster made the token.
  OffsetVector read(const std::string& token);

  /// Shows the positions again that their streams have not answered.
  void work();
  void on(const flow::PositionSeen& seen);

 private:
  /// The start of the stream's history in which this edge is reading it, if the placement tells.
  std::optional<std::uint64_t> present_start(flow::Stream stream) const;

  FlowTable& flows_;
  LiveOffsets& offsets_;
  const TokenCipher cipher_{flows_.context, "positions"};
  std::vector<std::uint64_t> last_numbers_;
  std::string last_made_;
  /// The sessions of a takeover bring only a few different tokens.
  std::map<std::string, std::vector<std::uint64_t>> recent_;
  std::map<std::pair<flow::Stream, std::uint64_t>, Offset> unseen_;  ///< The highest for each stream and start.
  Instant next_showing_;
};

}  // namespace weir
