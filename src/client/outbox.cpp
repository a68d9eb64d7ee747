#include "client/outbox.h"

#include "base/prefetch.h"

namespace weir::client {

constexpr std::size_t kPrefetchBytesAhead = 256;

void Outbox::push(Request request, Bytes body, bool sized) {
  const std::size_t before = bodies_.size();
  if (sized) bodies_.append_varint(body.size());
  bodies_.append(body);
  if (bodies_.size() > kPrefetchBytesAhead) prefetch(bodies_.data() + bodies_.size() + kPrefetchBytesAhead, 128);
  request.bytes = static_cast<std::uint32_t>(bodies_.size() - before);
  requests_.push_back(request);
}

void Outbox::push_refused(Request request, Error error) {
  refusals_.push_back({withdrawn_ + answered_ + requests_.size(), request, std::move(error)});
}

Outbox::Run Outbox::take(std::uint64_t window, std::size_t max_bytes) {
  const std::uint64_t first = sent_ + 1;
  std::size_t bytes = request(first).bytes;
  sent_ = first;
  while (can_send(window) && bytes + request(sent_ + 1).bytes <= max_bytes) {
    ++sent_;
    bytes += request(sent_).bytes;
  }
  const Run run{first, bodies_.view().substr(sent_bytes_, bytes)};
  sent_bytes_ += bytes;
  ever_sent_ = std::max(ever_sent_, sent_);
  return run;
}

void Outbox::rewind(std::uint64_t number) {
  sent_bytes_ = 0;
  for (sent_ = answered_; sent_ < number; ++sent_) sent_bytes_ += request(sent_ + 1).bytes;
}

Request Outbox::pop() {
  const Request first = requests_.front();
  requests_.pop_front();
  bodies_.consume(first.bytes);
  if (sent_ > answered_) sent_bytes_ -= first.bytes;
  ++answered_;
  sent_ = std::max(sent_, answered_);
  if (requests_.empty()) requests_.release();
  if (requests_.empty() && bodies_.capacity() > kept_bytes_) bodies_.release();
  return first;
}

Request Outbox::withdraw() {
  const Request first = pop();
  answered_ = sent_ = 0;
  ++withdrawn_;
  return first;
}

std::optional<Outbox::Refusal> Outbox::pop_refused() {
  if (refusals_.empty() || refusals_.front().after > withdrawn_ + answered_) return std::nullopt;
  Refusal first = std::move(refusals_.front());
  refusals_.pop_front();
  return first;
}

void Outbox::clear() {
  requests_.release();
  refusals_.clear();
  bodies_.release();
  sent_ = ever_sent_ = answered_;
  sent_bytes_ = 0;
}

}  // namespace weir::client
