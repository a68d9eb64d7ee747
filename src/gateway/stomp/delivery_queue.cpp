#include "gateway/stomp/delivery_queue.h"

#include "base/check.h"
#include "gateway/stomp/limits.h"

namespace weir::stomp {
namespace {

/// Writes 0 if `text` is the same as `last`, and otherwise its size plus 1 and the text.
void write_if_new(Buffer& out, Bytes text, std::string& last) {
  if (text == last) return out.append_varint(0);
  out.append_varint(text.size() + 1);
  out.append(text);
  last = text;
}

std::optional<Bytes> read_if_new(Reader& in) {
  const std::uint64_t mark = in.varint();
  return mark == 0 ? std::nullopt : std::optional(in.bytes(mark - 1));
}

}  // namespace

void DeliveryQueue::push(const Delivery& delivery, Kind kind) {
  if (delivery.subscriptions.empty()) return;
  const Bytes shape = delivery.event.shape(), values = delivery.event.bytes().substr(shape.size());
  write_if_new(records_, delivery.publisher, last_publisher_);
  write_if_new(records_, shape, last_shape_);
  records_.append_varint(values.size());
  records_.append(values);
  records_.append_varint(delivery.number);
  records_.append_fixed(kind);
  records_.append_varint(delivery.subscriptions.size());
  for (const SubscriptionId id : delivery.subscriptions) records_.append_varint(id);
  pushed_ += delivery.subscriptions.size();
}

DeliveryQueue::Copy DeliveryQueue::pop() {
  Reader in(records_.view());
  const bool is_first = copies_left_ == 0;
  if (is_first) {
    if (const auto publisher = read_if_new(in)) publisher_ = *publisher;
    if (const auto shape = read_if_new(in)) {
      event_ = *shape;
      shape_bytes_ = event_.size();
    }
    event_.resize(shape_bytes_);
    event_ += in.sized_bytes();
    number_ = in.varint();
    kind_ = in.fixed<Kind>();
    copies_left_ = in.varint();
  }
  const auto subscription = static_cast<SubscriptionId>(in.varint());
  WEIR_CHECK(in.ok());
  records_.consume(records_.size() - in.rest().size());
  --copies_left_;
  ++popped_;
  return {is_first, publisher_, number_, Bytes(event_), subscription, kind_};
}

void DeliveryQueue::clear() {
  records_.release();
  for (std::string* text : {&last_publisher_, &last_shape_, &publisher_, &event_}) std::string().swap(*text);
  shape_bytes_ = copies_left_ = 0;
  popped_ = pushed_;
}

void DeliveryQueue::trim() {
  if (empty() && records_.capacity() + event_.capacity() > kSpareBytes) clear();
}

}  // namespace weir::stomp
