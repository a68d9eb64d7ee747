#pragma once

#include <deque>
#include <optional>

#include "core/edge/sessions/offset_vector.h"
#include "core/flow/events.h"

namespace weir {

/// What has come into the edge while some session was behind. Such a session needs the logs only for what came
/// before: the rest is here, once for all sessions, to be read as often and as slowly as they like.
class CatchUpBuffer {
 public:
  /// Beyond `most_bytes` the oldest goes. It is read back in pieces of about `piece_bytes`.
  CatchUpBuffer(std::size_t most_bytes, std::size_t piece_bytes) : most_bytes_(most_bytes), piece_bytes_(piece_bytes) {}

  void add(const flow::Batch& batch);
  /// It has everything after this offset, up to that of the last batch. `otherwise` is the answer if it has nothing.
  Offset start(flow::Stream stream, Offset otherwise) const;
  /// What comes next after `cursor`, if that is here. Good until the catch-up buffer changes.
  std::optional<flow::Batch> after(flow::Stream stream, Offset cursor) const;

  void forget_through(const Offsets& offset_vector);
  void clear();
  std::size_t bytes() const { return bytes_; }

 private:
  struct Piece {
    Offset from, to;
    flow::EventWriter events;
  };
  struct Track {
    std::deque<Piece> pieces;
    std::size_t bytes = 0;
  };

  void drop_oldest(Track& track);

  const std::size_t most_bytes_, piece_bytes_;
  std::deque<Track> tracks_;  ///< By stream.
  std::size_t bytes_ = 0;
  flow::EventList arrived_;
};

}  // namespace weir
