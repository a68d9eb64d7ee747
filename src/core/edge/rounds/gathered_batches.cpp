#include "core/edge/rounds/gathered_batches.h"

#include "protocol/source.h"

namespace weir {
namespace {

/// Another processor has written a batch's bytes, and each event's place is known only from the one before.
constexpr std::size_t kBytesOfABatchAhead = 2048;

void prefetch_start(Bytes events) { prefetch(events.data(), std::min(events.size(), kBytesOfABatchAhead)); }

}  // namespace

void GatheredBatches::add(const flow::Batch& batch, Instant now) {
  WEIR_CHECK(batch.events.empty() || batch.count > 0);
  Head& head = heads_.emplace_back(Head{batch, events_added_, now});
  if (!batch.events.owner) head.batch.events = batch.events.owned();
  bytes_ += head.bytes();
  events_added_ += head.events();
}

GatheredBatches::Front GatheredBatches::front(std::size_t most_events, std::size_t most_bytes) const {
  if (events() <= most_events && bytes_ <= most_bytes) return {heads_.size(), events(), bytes_};
  Front front;
  for (const Head& head : heads_) {
    const Front longer{front.batches + 1, front.events + head.events(), front.bytes + head.bytes()};
    if (front.events > 0 && head.events() > 0 && (longer.events > most_events || longer.bytes > most_bytes)) break;
    front = longer;
  }
  return front;
}

void GatheredBatches::drop(Front front) {
  heads_.erase(heads_.begin(), heads_.begin() + front.batches);
  events_dropped_ += front.events;
  bytes_ -= front.bytes;
}

void GatheredBatches::copy_range(std::size_t first, std::size_t end, Range& range) const {
  range.batches.clear();
  range.first = range.end = 0;
  if (first == end) return;
  first += events_dropped_;
  end += events_dropped_;
  auto head = std::ranges::upper_bound(heads_, first, {}, &Head::events_before) - 1;
  range.first = first - head->events_before;
  range.end = end - head->events_before;
  for (; head != heads_.end() && head->events_before < end; ++head)
    if (!head->batch.events.empty())
      range.batches.push_back({head->batch.events, head->batch.from, head->batch.stream});
}

flow::Stream GatheredBatches::Range::stream_of(Bytes part) const {
  const auto found = std::ranges::find_if(batches, [&](const Batch& batch) {
    return std::less_equal()(batch.events.data(), part.data()) &&
           std::less_equal()(part.data(), batch.events.data() + batch.events.size());
  });
  return (found == batches.end() ? batches.front() : *found).stream;
}

std::size_t GatheredBatches::Range::length_with(std::size_t events) const {
  Cursor cursor(*this);
  for (wire::SplitPublication event; events > 0; --events) cursor.read({&event, 1});
  return end - first - cursor.left();
}

GatheredBatches::Cursor::Cursor(const Range& range)
    : batches_(range.batches), first_(range.first), end_(range.end), wants_replaced_(range.wants_replaced) {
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
    kept += next_ >= first_ && offset_ > from_ &&
            (wants_replaced_ || wire::Source(decoder.publisher).kind() != wire::Source::Kind::replaced);
  }
  rest_ = in.rest();
  decoder_ = decoder;
  return kept;
}

}  // namespace weir
