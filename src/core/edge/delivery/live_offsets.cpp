#include "core/edge/delivery/live_offsets.h"

#include "base/check.h"

namespace weir {

void LiveOffsets::on_batch(const flow::Batch& batch) {
  if (std::exchange(cursors_[batch.stream], batch.to) != batch.to) current_ = nullptr;
  markers_[batch.stream] = batch.marker;
}

const OffsetVector& LiveOffsets::current() {
  WEIR_CHECK(!is_in_round_);
  if (!current_) current_ = offset_vector_at(cursors_);
  return current_;
}

Offset LiveOffsets::cursor(flow::Stream stream) const {
  WEIR_CHECK(!is_in_round_);
  return cursors_[stream];
}

flow::FenceNumber LiveOffsets::passed() const {
  WEIR_CHECK(!is_in_round_);
  return std::min(std::ranges::min(markers_), upstream_.passed());
}

OffsetVector LiveOffsets::reached(const Session& session) {
  WEIR_CHECK(!is_in_round_);
  if (session.state == Session::State::live && !session.is_holding()) return current();
  const Session::Progress& progress = session.progress();
  if (!progress.replayed || session.is_holding()) return progress.sent;
  WEIR_CHECK(session.state == Session::State::catching_up && progress.sent);
  Offsets offsets = *progress.sent;
  raise(offsets, *progress.replayed);
  return offset_vector_at(std::move(offsets));
}

}  // namespace weir
