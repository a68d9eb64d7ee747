#pragma once

// Delta encoding of a run of publications: each is written without what it shares with the one before. That is usually
// the publisher's name and the event's shape (its header and attribute names), which together are half of a small
// event. A run can be decoded by itself. Each publication in it is:
//
//   varint     size of the values * 4, plus 2 if a shape follows, plus 1 if a name follows
//   name       one byte of length, and the publisher's name
//   varint     the number, less the previous one's if no name came
//   shape      varint length, and the event up to its first cell (weir/event.h)
//   values     the rest of the event

#include <string>

#include "base/same_bytes.h"
#include "protocol/publication.h"
#include "weir/event.h"

namespace weir::wire {

/// Lets an event be delta-encoded for any number of readers without comparing bytes for each. Two events from one
/// Dictionary have the same publisher if their `publisher` ids are equal, and likewise for the shape.
struct DictionaryIds {
  std::uint64_t publisher = 0, shape = 0;
  std::uint32_t shape_bytes = 0;
};

/// Assigns ids to the publishers and shapes of events. Whoever writes runs owns one, and uses it for all its encoders.
/// A name or a shape gets a new id whenever another came between, so a run may repeat it needlessly.
class Dictionary {
 public:
  const DictionaryIds& of(const Publication& next) {
    note_publisher(next.publisher);
    note_shape(EventView(next.event).shape());
    return dictionary_ids_;
  }
  /// The ids of the last event. A caller that knows what has changed notes only that, and then calls this.
  const DictionaryIds& last() const { return dictionary_ids_; }
  void note_publisher(Bytes name) { note(name, publisher_, dictionary_ids_.publisher); }
  void note_shape(Bytes shape) {
    note(shape, shape_, dictionary_ids_.shape);
    dictionary_ids_.shape_bytes = shape.size();
  }

 private:
  static void note(Bytes next, std::string& last, std::uint64_t& id) {
    if (id != 0 && same_bytes(next, last)) return;
    last = next;
    ++id;
  }

  std::string publisher_, shape_;
  DictionaryIds dictionary_ids_;
};

/// A publication in the parts that a run has, which need not lie together.
struct SplitPublication {
  Bytes publisher, shape, values;
  std::uint64_t number = 0;

  static SplitPublication of(const Publication& whole, std::size_t shape_bytes) {
    const char* const event = whole.event.data();
    return {
        whole.publisher, {event, shape_bytes}, {event + shape_bytes, whole.event.size() - shape_bytes}, whole.number};
  }
  /// The same as Publication::size().
  std::size_t size() const { return 1 + publisher.size() + sizeof number + shape.size() + values.size(); }
  /// The same as Publication::write().
  void write_whole(Buffer& out) const {
    Publication{publisher, number, shape}.write(out);
    out.append(values);
  }
  /// In a run it takes no more than its size() and this, which is for two lengths and a longer number.
  static constexpr std::size_t kMostExtraBytes = 2 * 5 + kMaxVarintBytes - sizeof number;
};

/// Writes a publication of a run up to its shape, and returns the end. The name is empty if it is that of the one
/// before.
[[gnu::always_inline]] inline char* store_delta_head(char* to, std::size_t values_bytes, Bytes name,
                                                     std::uint64_t number) {
  to = store_varint(to, values_bytes * 4 + !name.empty());
  if (!name.empty()) {
    *to = static_cast<char>(name.size());
    to = store_bytes(to + 1, name);
  }
  return store_varint(to, number);
}

/// Adds a shape to the head that lies between `head` and `end`, and returns the new end.
[[gnu::always_inline]] inline char* add_delta_shape(char* head, char* end, Bytes shape) {
  *head |= 2;
  return store_bytes(store_varint(end, shape.size()), shape);
}

/// Writes one publication of a run, and returns the end. It takes a copy, since a store through `to` would make the
/// compiler read the original again.
[[gnu::always_inline]] inline char* store_delta(char* to, const SplitPublication next, bool has_new_publisher,
                                                bool has_new_shape, std::uint64_t last_number) {
  char* end = has_new_publisher ? store_delta_head(to, next.values.size(), next.publisher, next.number)
                                : store_delta_head(to, next.values.size(), {}, next.number - last_number);
  if (has_new_shape) end = add_delta_shape(to, end, next.shape);
  return store_bytes(end, next.values);
}

/// Writes one run. All the ids that it is given must come from one Dictionary.
class DeltaEncoder {
 public:
  static std::size_t most_bytes(const Publication& next) { return next.size() + SplitPublication::kMostExtraBytes; }

  bool will_write_shape(const DictionaryIds& next) const { return next.shape != shape_; }

  /// `to` has room for most_bytes(). Returns the end.
  [[gnu::always_inline]] char* write(char* to, const Publication& next, const DictionaryIds& dictionary_ids) {
    return write(to, SplitPublication::of(next, dictionary_ids.shape_bytes), dictionary_ids);
  }
  [[gnu::always_inline]] char* write(char* to, const SplitPublication& next, const DictionaryIds& dictionary_ids) {
    const bool has_new_publisher = std::exchange(publisher_, dictionary_ids.publisher) != dictionary_ids.publisher;
    const bool has_new_shape = std::exchange(shape_, dictionary_ids.shape) != dictionary_ids.shape;
    return store_delta(to, next, has_new_publisher, has_new_shape, std::exchange(number_, next.number));
  }

  /// Writes a run that has only this publication.
  static void write_alone(Buffer& out, const Publication& only) {
    out.commit_to(DeltaEncoder().write(out.room(most_bytes(only)), only, {1, 1}));
  }

 private:
  std::uint64_t publisher_ = 0, shape_ = 0, number_ = 0;
};

/// Reads one run, a publication at a time. The views point into the run's bytes.
struct DeltaDecoder {
  Bytes publisher, shape, values;
  std::uint64_t number = 0;
  bool has_new_publisher = false, has_new_shape = false;

  /// Returns false if the bytes are malformed.
  [[gnu::always_inline]] bool read_next(Reader& in) {
    const std::uint64_t head = in.varint();
    has_new_publisher = head & 1;
    has_new_shape = head & 2;
    if (has_new_publisher) {
      publisher = in.bytes(in.fixed<std::uint8_t>());
      number = 0;
    }
    number += in.varint();
    if (has_new_shape) shape = in.sized_bytes();
    values = in.bytes(head / 4);
    return in.ok() && !publisher.empty();
  }
};

}  // namespace weir::wire
