#include "core/edge/delivery/gathered_batches.h"

namespace weir {
namespace {

/// Another processor has written a batch's bytes, and each event's place is known only from the one before.
constexpr std::size_t kBytesOfABatchAhead = 1024;

void prefetch_start(Bytes events) { prefetch(events.data(), std::min(events.size(), kBytesOfABatchAhead)); }

}  // namespace

GatheredBatches::Cursor::Cursor(const GatheredBatches& batches, std::size_t first, std::size_t end)
    : batches_(batches), first_(first), end_(end) {
  if (first == end) return;
  next_head_ = batches.head_of(first) - batches.heads_.begin();
  next_ = batches.heads_[next_head_].events_before;
  prefetch_start(batches.heads_[next_head_].batch.events);
}

std::size_t GatheredBatches::Cursor::read(std::span<wire::SplitPublication> places) {
  if (left() == 0) return 0;
  Reader in(rest_);
  flow::EventDecoder decoder = decoder_;
  std::size_t kept = 0;
  for (; kept < places.size() && next_ < end_; ++next_) {
    while (in.empty()) {
      const Head& head = batches_.heads_[next_head_++];
      in = Reader(head.batch.events);
      if (next_head_ < batches_.heads_.size()) prefetch_start(batches_.heads_[next_head_].batch.events);
      decoder.publisher = {};
      offset_ = 0;
      from_ = head.batch.from;
    }
    prefetch_line(in.rest().data() + kBytesOfABatchAhead);
    prefetch_line(in.rest().data() + kBytesOfABatchAhead + 64);
    offset_ += in.varint();
    const Bytes shape_before = decoder.shape;
    if (decoder.publisher.empty()) decoder.shape = {};
    const bool is_readable = decoder.read_next(in);
    WEIR_CHECK(is_readable);
    // Equal shapes get one address, so that no connection's encoder need compare their bytes.
    if (decoder.has_new_shape && same_bytes(decoder.shape, shape_before)) decoder.shape = shape_before;
    places[kept] = {decoder.publisher, decoder.shape, decoder.values, decoder.number};
    kept += next_ >= first_ && offset_ > from_;
  }
  rest_ = in.rest();
  decoder_ = decoder;
  return kept;
}

}  // namespace weir
