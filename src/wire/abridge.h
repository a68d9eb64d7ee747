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

#include "base/same_bytes.h"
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

/// Where the parts of one abridged event were written. Those that were left out are null.
struct AbridgedParts {
  char *name = nullptr, *shape = nullptr, *end = nullptr;
};

/// `last_number` is that of the event before it in the run, and becomes this one's.
[[gnu::always_inline]] inline AbridgedParts write_abridged(char* to, const Publication& next, std::uint32_t shape_bytes,
                                                           bool names, bool shapes, std::uint64_t& last_number) {
  AbridgedParts parts;
  const Bytes values(next.event.data() + shape_bytes, next.event.size() - shape_bytes);
  to = store_varint(to, values.size() * 4 + shapes * 2 + names);
  if (names) {
    *to = static_cast<char>(next.publisher.size());
    parts.name = to + 1;
    to = store_bytes(parts.name, next.publisher);
    last_number = 0;
  }
  to = store_varint(to, next.number - std::exchange(last_number, next.number));
  if (shapes) {
    parts.shape = store_varint(to, shape_bytes);
    to = store_bytes(parts.shape, {next.event.data(), shape_bytes});
  }
  parts.end = store_bytes(to, values);
  return parts;
}

/// Writes one run for another broker. It repeats a name or a shape whenever the Kin's number for it has changed, as it
/// does if some event that is not in this run came between.
class Abridger {
 public:
  static std::size_t most_bytes(const Publication& next) { return next.size() + 3 * kMaxVarintBytes; }

  /// `to` has room for most_bytes(). Returns the end.
  [[gnu::always_inline]] char* write(char* to, const Publication& next, const Kin& kin) {
    const bool names = std::exchange(publisher_, kin.publisher) != kin.publisher;
    const bool shapes = std::exchange(shape_, kin.shape) != kin.shape;
    return write_abridged(to, next, kin.shape_bytes, names, shapes, number_).end;
  }

  /// Writes a run of one.
  static void write_alone(Buffer& out, const Publication& only) {
    out.commit_to(Abridger().write(out.room(most_bytes(only)), only, {1, 1}));
  }

 private:
  std::uint64_t publisher_ = 0, shape_ = 0, number_ = 0;
};

/// Writes one run for a client. Its bytes depend on nothing but the events in the run. A needless repeat of a name or a
/// shape would tell the client that its broker had fetched an event in between, for some other firm's filter.
class ClientAbridger {
 public:
  /// Appends to `out`, from whose front nothing may be consumed during the run.
  [[gnu::always_inline]] void write(Buffer& out, const Publication& next, const Kin& kin) {
    char* const to = out.room(Abridger::most_bytes(next));
    const char* const base = out.data();
    const Bytes shape(next.event.data(), kin.shape_bytes);
    const bool names =
        std::exchange(publisher_kin_, kin.publisher) != kin.publisher && !same_bytes(next.publisher, name_.in(base));
    const bool shapes = std::exchange(shape_kin_, kin.shape) != kin.shape && !same_bytes(shape, shape_.in(base));
    const AbridgedParts parts = write_abridged(to, next, kin.shape_bytes, names, shapes, number_);
    if (names) name_ = {std::size_t(parts.name - base), std::uint32_t(next.publisher.size())};
    if (shapes) shape_ = {std::size_t(parts.shape - base), kin.shape_bytes};
    out.commit_to(parts.end);
  }

 private:
  /// Something that was written earlier in the run. The buffer may have moved since.
  struct Span {
    std::size_t offset = 0;
    std::uint32_t size = 0;
    Bytes in(const char* base) const { return {base + offset, size}; }
  };

  std::uint64_t publisher_kin_ = 0, shape_kin_ = 0, number_ = 0;
  Span name_, shape_;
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
