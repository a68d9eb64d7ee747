#pragma once

#include <deque>
#include <optional>

#include "core/edge/sessions/offset_vector.h"
#include "core/flow/events.h"

namespace weir {

/// Keeps the live events that arrive at the edge while some session is behind. Such a session then needs the streams'
/// logs only for earlier events, and can read the rest from here at its own pace. CatchUp owns it.
///
/// For each stream it holds one range without gaps, which ends with the last batch that was added.
class CatchUpBuffer {
 public:
  /// Beyond `most_bytes`, the oldest events of the largest stream are dropped. Events are read back in pieces of about
  /// `piece_bytes`.
  CatchUpBuffer(std::size_t most_bytes, std::size_t piece_bytes) : most_bytes_(most_bytes), piece_bytes_(piece_bytes) {}

  void add(const flow::Batch& batch);
  /// Returns the offset after which it has all of the stream's events, or `otherwise` if it has none of them.
  Offset start(flow::Stream stream, Offset otherwise) const;
  /// Returns the batch that follows `cursor`, if that is here. It is valid until the buffer changes.
  std::optional<flow::Batch> after(flow::Stream stream, Offset cursor) const;

  void forget_through(const Offsets& offsets);
  void clear();
  std::size_t bytes() const { return bytes_; }

 private:
  struct Piece {
    Offset from, to;
    flow::EventWriter events;
  };
  struct StreamBuffer {
    std::deque<Piece> pieces;
    std::size_t bytes = 0;
  };

  void drop_oldest(StreamBuffer& buffer);

  const std::size_t most_bytes_, piece_bytes_;
  std::deque<StreamBuffer> streams_;  ///< By stream.
  std::size_t bytes_ = 0;
  flow::EventList arrived_;
};

}  // namespace weir
