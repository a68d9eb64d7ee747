#include "core/edge/delivery/gathered_batches.h"

namespace weir {
namespace {

/// Another processor has written a batch's bytes, and each event's place is known only from the one before.
constexpr std::size_t kBytesOfABatchAhead = 2048;

void prefetch_start(Bytes events) { prefetch(events.data(), std::min(events.size(), kBytesOfABatchAhead)); }

}  // namespace

void GatheredBatches::copy_range(std::size_t first, std::size_t end, Range& range) const {
  range.batches.clear();
  range.first = range.end = 0;
  if (first == end) return;
  auto head = head_of(first);
  range.first = first - head->events_before;
  range.end = end - head->events_before;
  for (; head != heads_.end() && head->events_before < end; ++head)
    if (!head->batch.events.empty()) range.batches.push_back({head->batch.events, head->batch.from});
}

GatheredBatches::Cursor::Cursor(const Range& range) : batches_(range.batches), first_(range.first), end_(range.end) {
  if (!batches_.empty()) prefetch_start(batches_.front().events);
}

std::size_t GatheredBatches::Cursor::read(std::span<wire::SplitPublication> places) {
  if (left() == 0) return 0;
  Reader in(rest_);
  flow::EventDecoder decoder = decoder_;
  std::size_t kept = 0;
  for (; kept < places.size() && next_ < end_; ++next_) {
    if (in.empty()) {
      const Range::Batch& batch = batches_[next_batch_++];
      in = Reader(batch.events);
      if (next_batch_ < batches_.size()) prefetch_start(batches_[next_batch_].events);
      decoder.publisher = {};
      offset_ = 0;
      from_ = batch.from;
    }
    const char* const start = in.rest().data();
    offset_ += in.varint();
    const Bytes shape_before = decoder.shape;
    if (decoder.publisher.empty()) decoder.shape = {};
    const bool is_readable = decoder.read_next(in);
    WEIR_CHECK(is_readable);
    for (const char* line = start; line < in.rest().data(); line += 128) {
      prefetch_line(line + kBytesOfABatchAhead);
      prefetch_line(line + kBytesOfABatchAhead + 64);
    }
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
