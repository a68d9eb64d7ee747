#include "core/edge/delivery/gathered_batches.h"

namespace weir {

GatheredBatches::Cursor::Cursor(const GatheredBatches& batches, std::size_t first, std::size_t end)
    : batches_(batches), first_(first), end_(end) {
  if (first == end) return;
  next_head_ = batches.head_of(first) - batches.heads_.begin();
  next_ = batches.heads_[next_head_].events_before;
}

std::size_t GatheredBatches::Cursor::read(std::span<wire::SplitPublication> places) {
  // Another processor has written the bytes, and each event's place is known only from the one before.
  constexpr std::size_t kBytesAhead = 1024;
  if (left() == 0) return 0;
  Reader in(rest_);
  wire::DeltaDecoder decoder = decoder_;
  std::size_t kept = 0;
  for (; kept < places.size() && next_ < end_; ++next_) {
    while (in.empty()) {
      const Head& head = batches_.heads_[next_head_++];
      in = Reader(batches_.bytes_.view().substr(head.start, head.batch.events.size()));
      decoder.publisher = {};
      offset_ = 0;
      from_ = head.batch.from;
    }
    prefetch_line(in.rest().data() + kBytesAhead);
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
