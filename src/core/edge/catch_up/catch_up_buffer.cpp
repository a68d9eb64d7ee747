#include "core/edge/catch_up/catch_up_buffer.h"

namespace weir {

void CatchUpBuffer::add(const flow::Batch& batch) {
  constexpr std::uint32_t kEventsWorthCopying = 16;
  if (batch.from == batch.to) return;
  if (batch.stream >= streams_.size()) streams_.resize(batch.stream + 1);
  StreamBuffer& buffer = streams_[batch.stream];
  while (!buffer.pieces.empty() && (batch.lost || buffer.pieces.back().to != batch.from)) drop_oldest(buffer);
  if (batch.lost) return;

  if (buffer.pieces.empty() || buffer.pieces.back().events.size() >= piece_bytes_)
    buffer.pieces.push_back({batch.from, batch.from, {}});
  Piece& piece = buffer.pieces.back();
  const std::size_t before = piece.events.capacity();
  // A short batch is mostly the names of its publishers and attributes, so it is encoded again to share those.
  if (batch.count >= kEventsWorthCopying && !flow::has_duplicates(batch)) {
    piece.events.append(batch);
  } else {
    arrived_.clear();
    arrived_.add(batch);
    auto next = arrived_.each();
    for (flow::Event event; next(event);) piece.events.add(event);
  }
  piece.to = batch.to;
  buffer.bytes += piece.events.capacity() - before;
  bytes_ += piece.events.capacity() - before;
  while (bytes_ > most_bytes_) drop_oldest(*std::ranges::max_element(streams_, {}, &StreamBuffer::bytes));
}

Offset CatchUpBuffer::start(flow::Stream stream, Offset otherwise) const {
  return stream < streams_.size() && !streams_[stream].pieces.empty() ? streams_[stream].pieces.front().from
                                                                      : otherwise;
}

std::optional<flow::Batch> CatchUpBuffer::after(flow::Stream stream, Offset cursor) const {
  if (stream >= streams_.size()) return std::nullopt;
  const auto& pieces = streams_[stream].pieces;
  const auto piece = std::ranges::upper_bound(pieces, cursor, {}, &Piece::to);
  if (piece == pieces.end() || piece->from > cursor) return std::nullopt;
  return flow::Batch{.stream = stream, .from = cursor, .to = piece->to, .events = piece->events.view()};
}

void CatchUpBuffer::forget_through(const Offsets& offsets) {
  for (flow::Stream stream = 0; stream < streams_.size(); ++stream)
    for (StreamBuffer& buffer = streams_[stream];
         !buffer.pieces.empty() && buffer.pieces.front().to <= offsets[stream];)
      drop_oldest(buffer);
}

void CatchUpBuffer::clear() {
  streams_.clear();
  bytes_ = 0;
}

void CatchUpBuffer::drop_oldest(StreamBuffer& buffer) {
  buffer.bytes -= buffer.pieces.front().events.capacity();
  bytes_ -= buffer.pieces.front().events.capacity();
  buffer.pieces.pop_front();
}

}  // namespace weir
