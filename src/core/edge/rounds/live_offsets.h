#pragma once

#include "core/edge/sessions/session.h"
#include "core/flow/upstream.h"

namespace weir {

/// Says how far the edge has delivered every stream, and how far any session has got. The Upstream is ahead of this by
/// the batches that are gathered for the next round, so the edge's parts must not ask that. The Edge owns it.
class LiveOffsets {
 public:
  LiveOffsets(const Upstream& upstream, std::size_t streams)
      : upstream_(upstream), cursors_(streams), markers_(streams) {}

  /// Call it for each batch of a round that is about to start.
  void on_batch(const flow::Batch& batch);

  /// The end of the last batch of each stream. All callers get the same object until a stream moves on.
  const OffsetVector& current();
  Offset cursor(flow::Stream stream) const { return cursors_[stream]; }
  /// The latest fence that had passed on every stream at current(). See Upstream::passed().
  flow::FenceNumber passed() const;
  /// The same for one stream.
  flow::FenceNumber passed(flow::Stream stream) const { return markers_[stream]; }
  flow::FenceNumber passed_anywhere() const { return std::ranges::max(markers_); }
  /// The offsets up to which the session has been sent all that it is owed.
  OffsetVector reached(const Session& session);

 private:
  const Upstream& upstream_;
  Offsets cursors_;
  std::vector<flow::FenceNumber> markers_;
  OffsetVector current_;  ///< Null if a stream has moved on since it was made.
};

}  // namespace weir
