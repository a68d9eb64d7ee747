#include "core/edge/rounds/live_offsets.h"

#include "base/check.h"

namespace weir {

void LiveOffsets::on_batch(const flow::Batch& batch) {
  if (std::exchange(cursors_[batch.stream], batch.to) != batch.to) current_ = nullptr;
  markers_[batch.stream] = batch.marker;
}

const OffsetVector& LiveOffsets::current() {
  if (!current_) current_ = offset_vector_at(cursors_);
  return current_;
}

flow::FenceNumber LiveOffsets::passed() const { return std::min(std::ranges::min(markers_), upstream_.passed()); }

OffsetVector LiveOffsets::reached(const Session& session) {
  if (session.state == Session::State::live && !session.is_holding()) return current();
  const SessionProgress& progress = session.progress();
  if (!progress.replayed || session.is_holding()) return progress.sent;
  WEIR_CHECK(session.state == Session::State::catching_up && progress.sent);
  Offsets offsets = *progress.sent;
  raise(offsets, *progress.replayed);
  return offset_vector_at(std::move(offsets));
}

}  // namespace weir
