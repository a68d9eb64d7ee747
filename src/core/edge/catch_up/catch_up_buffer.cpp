#include "core/edge/catch_up/catch_up_buffer.h"

namespace weir {

void CatchUpBuffer::add(const flow::Batch& batch) {
  if (batch.from == batch.to) return;
  if (batch.stream >= tracks_.size()) tracks_.resize(batch.stream + 1);
  Track& track = tracks_[batch.stream];
  while (!track.pieces.empty() && (batch.lost || track.pieces.back().to != batch.from)) drop_oldest(track);
  if (batch.lost) return;

  if (track.pieces.empty() || track.pieces.back().events.size() >= piece_bytes_)
    track.pieces.push_back({batch.from, batch.from, {}});
  Piece& piece = track.pieces.back();
  const std::size_t before = piece.events.capacity();
  arrived_.clear();
  arrived_.add(batch);
  auto next = arrived_.each();
  for (flow::Event event; next(event);) piece.events.add(event);
  piece.to = batch.to;
  track.bytes += piece.events.capacity() - before;
  bytes_ += piece.events.capacity() - before;
  while (bytes_ > most_bytes_) drop_oldest(*std::ranges::max_element(tracks_, {}, &Track::bytes));
}

Offset CatchUpBuffer::start(flow::Stream stream, Offset otherwise) const {
  return stream < tracks_.size() && !tracks_[stream].pieces.empty() ? tracks_[stream].pieces.front().from : otherwise;
}

std::optional<flow::Batch> CatchUpBuffer::after(flow::Stream stream, Offset cursor) const {
  if (stream >= tracks_.size()) return std::nullopt;
  const auto& pieces = tracks_[stream].pieces;
  const auto piece = std::ranges::upper_bound(pieces, cursor, {}, &Piece::to);
  if (piece == pieces.end() || piece->from > cursor) return std::nullopt;
  return flow::Batch{.stream = stream, .from = cursor, .to = piece->to, .events = piece->events.view()};
}

void CatchUpBuffer::forget_through(const Offsets& offset_vector) {
  for (flow::Stream stream = 0; stream < tracks_.size(); ++stream)
    for (Track& track = tracks_[stream]; !track.pieces.empty() && track.pieces.front().to <= offset_vector[stream];)
      drop_oldest(track);
}

void CatchUpBuffer::clear() {
  tracks_.clear();
  bytes_ = 0;
}

void CatchUpBuffer::drop_oldest(Track& track) {
  track.bytes -= track.pieces.front().events.capacity();
  bytes_ -= track.pieces.front().events.capacity();
  track.pieces.pop_front();
}

}  // namespace weir
