#include "core/edge/delivery/live_offsets.h"

#include "base/check.h"

namespace weir {

const OffsetVector& LiveOffsets::current() {
  if (current_) return current_;
  Offsets offsets(streams_);
  for (flow::Stream stream = 0; stream < offsets.size(); ++stream) offsets[stream] = upstream_.cursor(stream);
  current_ = offset_vector_at(std::move(offsets));
  return current_;
}

OffsetVector LiveOffsets::reached(const Session& session) {
  if (session.state == Session::State::live && !session.is_holding()) return current();
  const Session::Progress& progress = session.progress();
  if (!progress.replayed) return progress.sent;
  WEIR_CHECK(session.state == Session::State::catching_up && progress.sent);
  Offsets offsets = *progress.sent;
  raise(offsets, *progress.replayed);
  return offset_vector_at(std::move(offsets));
}

}  // namespace weir
