#pragma once

// A run of publications, each written without what it shares with the one before. That is usually the publisher's name
// and the event's shape, which together are half of a small event. A run needs nothing from outside itself.
//
//   varint     size of the values * 4, plus 2 if a shape follows, plus 1 if a name follows
//   name       one byte of length, and the publisher's name
//   varint     the number, less the previous one's if no name came
//   shape      varint length, and the event up to its first cell (weir/event.h)
//   values     the rest of the event

#include <string>

#include "weir/event.h"
#include "wire/publication.h"

namespace weir::wire {

/// Lets an event be abridged for any number of readers without comparing bytes for each. Events from one Kinship that
/// have the same number here have the same publisher, or the same shape.
struct Kin {
  std::uint64_t publisher = 0, shape = 0;
  std::uint32_t shape_bytes = 0;
};

class Kinship {
 public:
  const Kin& of(const Publication& next) {
    note_publisher(next.publisher);
    note_shape(EventView(next.event).shape());
    return kin_;
  }
  /// For a caller who knows that whatever it does not note is unchanged.
  const Kin& last() const { return kin_; }
  void note_publisher(Bytes name) {
    if (name != publisher_) publisher_ = name, ++kin_.publisher;
  }
  void note_shape(Bytes shape) {
    if (shape != shape_) shape_ = shape, kin_.shape_bytes = shape.size(), ++kin_.shape;
  }

 private:
  std::string publisher_, shape_;
  Kin kin_{1, 1};
};

/// Writes one run.
class Abridger {
 public:
  static std::size_t most_bytes(const Publication& next) { return next.size() + 3 * kMaxVarintBytes; }

  /// `to` has room for most_bytes(). Returns the end.
  [[gnu::always_inline]] char* write(char* to, const Publication& next, const Kin& kin) {
    const bool names = std::exchange(publisher_, kin.publisher) != kin.publisher;
    const bool shapes = std::exchange(shape_, kin.shape) != kin.shape;
    const Bytes values(next.event.data() + kin.shape_bytes, next.event.size() - kin.shape_bytes);
    to = store_varint(to, values.size() * 4 + shapes * 2 + names);
    if (names) {
      *to = static_cast<char>(next.publisher.size());
      to = store_bytes(to + 1, next.publisher);
      number_ = 0;
    }
    to = store_varint(to, next.number - std::exchange(number_, next.number));
    if (shapes) to = store_bytes(store_varint(to, kin.shape_bytes), {next.event.data(), kin.shape_bytes});
    return store_bytes(to, values);
  }

  /// Writes a run of one.
  static void write_alone(Buffer& out, const Publication& only) {
    out.commit_to(Abridger().write(out.room(most_bytes(only)), only, {1, 1}));
  }

 private:
  std::uint64_t publisher_ = 0, shape_ = 0, number_ = 0;
};

/// Reads one run. The views point into it.
struct Abridged {
  Bytes publisher, shape, values;
  std::uint64_t number = 0;
  bool has_new_publisher = false, has_new_shape = false;

  /// Returns false if the bytes are malformed.
  bool read_next(Reader& in) {
    const std::uint64_t head = in.varint();
    has_new_publisher = head & 1;
    has_new_shape = head & 2;
    if (has_new_publisher) publisher = in.bytes(in.fixed<std::uint8_t>()), number = 0;
    number += in.varint();
    if (has_new_shape) shape = in.sized_bytes();
    values = in.bytes(head / 4);
    return in.ok() && !publisher.empty();
  }
};

}  // namespace weir::wire
