#pragma once

#include "core/edge/sessions/session.h"
#include "core/flow/upstream.h"

namespace weir {

/// Says how far the edge has got in every stream, and how far any session has. The Edge owns it, and must tell it of
/// every live batch.
///
/// Between a batch's arrival and Dispatcher::deliver_live(), these offsets are ahead of what sessions have been sent.
class LiveOffsets {
 public:
  LiveOffsets(const Upstream& upstream, std::size_t streams) : upstream_(upstream), streams_(streams) {}

  void on_batch(const flow::Batch& batch) {
    if (current_ && (*current_)[batch.stream] != batch.to) current_ = nullptr;
  }

  /// The end of the last batch of each stream. All callers get the same object until a stream moves on.
  const OffsetVector& current();
  /// The offsets up to which the session has been sent all that it is owed.
  OffsetVector reached(const Session& session);

 private:
  const Upstream& upstream_;
  const std::size_t streams_;
  OffsetVector current_;  ///< Null if a stream has moved on since it was made.
};

}  // namespace weir
