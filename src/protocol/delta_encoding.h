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
    if (id != 0 && next == last) return;
    last = next;
    ++id;
  }

  std::string publisher_, shape_;
  DictionaryIds dictionary_ids_;
};

/// Turns a Dictionary's ids into ones that change only when one reader's publisher or shape really does. A needless
/// repeat would tell a client that its broker had fetched an event in between, for some other tenant's filter.
class ExactIds {
 public:
  /// The bytes of `next` must last until the next call.
  const DictionaryIds& of(const Publication& next, const DictionaryIds& given) {
    const Bytes shape(next.event.data(), given.shape_bytes);
    if (given.publisher != given_.publisher) exact_.publisher += !same_bytes(next.publisher, publisher_);
    if (given.shape != given_.shape) exact_.shape += shape != shape_;
    exact_.shape_bytes = given.shape_bytes;
    given_ = given;
    publisher_ = next.publisher;
    shape_ = shape;
    return exact_;
  }

 private:
  DictionaryIds given_, exact_{1, 1};
  Bytes publisher_, shape_;
};

/// Writes one run. All the ids that it is given must come from one Dictionary.
class DeltaEncoder {
 public:
  static std::size_t most_bytes(const Publication& next) { return next.size() + 3 * kMaxVarintBytes; }

  /// `to` has room for most_bytes(). Returns the end.
  [[gnu::always_inline]] char* write(char* to, const Publication& next, const DictionaryIds& dictionary_ids) {
    // Everything is read before anything is written, since a store through `to` would make the compiler read it again.
    const bool has_new_publisher = publisher_ != dictionary_ids.publisher;
    const bool has_new_shape = shape_ != dictionary_ids.shape;
    const std::uint64_t step = next.number - (has_new_publisher ? 0 : number_);
    const Bytes name = next.publisher;
    const Bytes shape(next.event.data(), dictionary_ids.shape_bytes);
    const Bytes values(shape.data() + shape.size(), next.event.size() - shape.size());
    publisher_ = dictionary_ids.publisher;
    shape_ = dictionary_ids.shape;
    number_ = next.number;

    to = store_varint(to, values.size() * 4 + has_new_shape * 2 + has_new_publisher);
    if (has_new_publisher) {
      *to = static_cast<char>(name.size());
      to = store_bytes(to + 1, name);
    }
    to = store_varint(to, step);
    if (has_new_shape) to = store_bytes(store_varint(to, shape.size()), shape);
    return store_bytes(to, values);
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
  bool read_next(Reader& in) {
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
