#pragma once

// A run of publications, each written without what it shares with the one before. That is usually the publisher's name
// and the event's shape, which together are half of a small event. A run needs nothing from outside itself.
//
//   varint     size of the values * 4, plus 2 if a shape follows, plus 1 if a name follows
//   name       one byte of length, and the publisher's name
//   varint     the number, less the previous one's if no name came
//   shape      varint length, and the event up to its first cell (weir/event.h)
//   values     the rest of the event

#include "protocol/publication.h"
#include "protocol/string_numbers.h"
#include "weir/event.h"

namespace weir::wire {

/// Lets an event be abridged for any number of readers without comparing bytes for each. Events from one Dictionary
/// that have the same number here have the same publisher, or the same shape.
struct DictionaryIds {
  std::uint64_t publisher = 0, shape = 0;
  std::uint32_t shape_bytes = 0;
};

/// Numbers the publishers and shapes of events.
class Dictionary {
 public:
  /// A name or a shape gets a new number whenever another came between, so a run may repeat it needlessly.
  Dictionary() : Dictionary(StringNumbers::Memory::last) {}
  /// Equal names and shapes get equal numbers until forget_if_many() is called. A needless repeat would tell a client
  /// that its broker had fetched an event in between, for some other tenant's filter.
  static Dictionary for_clients() { return Dictionary(StringNumbers::Memory::all); }

  const DictionaryIds& of(const Publication& next) {
    note_publisher(next.publisher);
    note_shape(EventView(next.event).shape());
    return dictionary_ids_;
  }
  /// For a caller who knows that whatever it does not note is unchanged.
  const DictionaryIds& last() const { return dictionary_ids_; }
  void note_publisher(Bytes name) { dictionary_ids_.publisher = publishers_.number_of(name); }
  void note_shape(Bytes shape) {
    dictionary_ids_.shape = shapes_.number_of(shape);
    dictionary_ids_.shape_bytes = shape.size();
  }
  void forget_if_many() {
    publishers_.forget_if_large();
    shapes_.forget_if_large();
  }

 private:
  explicit Dictionary(StringNumbers::Memory memory) : publishers_(memory), shapes_(memory) {}

  StringNumbers publishers_, shapes_;
  DictionaryIds dictionary_ids_;
};

/// Writes one run.
class DeltaEncoder {
 public:
  static std::size_t most_bytes(const Publication& next) { return next.size() + 3 * kMaxVarintBytes; }

  /// `to` has room for most_bytes(). Returns the end.
  [[gnu::always_inline]] char* write(char* to, const Publication& next, const DictionaryIds& dictionary_ids) {
    // Everything is read before anything is written, since a store through `to` would make the compiler read it again.
    const bool names = std::exchange(publisher_, dictionary_ids.publisher) != dictionary_ids.publisher;
    const bool shapes = std::exchange(shape_, dictionary_ids.shape) != dictionary_ids.shape;
    const std::uint64_t step = next.number - (names ? 0 : number_);
    const Bytes name = next.publisher;
    const Bytes shape(next.event.data(), dictionary_ids.shape_bytes);
    const Bytes values(shape.data() + shape.size(), next.event.size() - shape.size());
    number_ = next.number;

    to = store_varint(to, values.size() * 4 + shapes * 2 + names);
    if (names) {
      *to = static_cast<char>(name.size());
      to = store_bytes(to + 1, name);
    }
    to = store_varint(to, step);
    if (shapes) to = store_bytes(store_varint(to, shape.size()), shape);
    return store_bytes(to, values);
  }

  /// Writes a run of one.
  static void write_alone(Buffer& out, const Publication& only) {
    out.commit_to(DeltaEncoder().write(out.room(most_bytes(only)), only, {1, 1}));
  }

 private:
  std::uint64_t publisher_ = 0, shape_ = 0, number_ = 0;
};

/// Reads one run. The views point into it.
struct DeltaDecoder {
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
