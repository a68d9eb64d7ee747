#pragma once

// The events of a Batch: one abridged run (protocol/delta_encoding.h), with a varint before each event for how far its
// offset is beyond the previous one's.

#include <vector>

#include "core/flow/messages.h"
#include "protocol/delta_encoding.h"

namespace weir::flow {

struct Event {
  Offset offset;
  wire::Publication publication;
  wire::DictionaryIds dictionary_ids;
};

/// Makes the events of one batch after another.
class EventWriter {
 public:
  void add(const Event& event) {
    char* to = bytes_.room(kMaxVarintBytes + wire::DeltaEncoder::most_bytes(event.publication));
    to = store_varint(to, event.offset - std::exchange(offset_, event.offset));
    bytes_.commit_to(delta_encoder_.write(to, event.publication, event.dictionary_ids));
  }

  bool empty() const { return bytes_.empty(); }
  std::size_t size() const { return bytes_.size(); }
  std::size_t capacity() const { return bytes_.capacity(); }
  Bytes view() const { return bytes_.view(); }
  void clear() { bytes_.clear(), delta_encoder_ = {}, offset_ = 0; }
  void release() { clear(), bytes_.release(); }

 private:
  Buffer bytes_;
  wire::DeltaEncoder delta_encoder_;
  Offset offset_ = 0;
};

/// Whether all of its events can be read, and none lies beyond its range. Ask as it arrives: once a cursor has moved
/// over a batch, whatever was missing from it is lost.
bool is_well_formed(const Batch& batch);

/// The events of any number of batches, made whole again.
class EventList {
 public:
  EventList() = default;
  /// For events that will be written to clients. See Dictionary::for_clients().
  static EventList for_clients() {
    EventList list;
    list.dictionary_ = wire::Dictionary::for_clients();
    return list;
  }

  /// Leaves out repeats. The batch must be well formed.
  void add(const Batch& batch);
  void clear() {
    clear_within_run();
    dictionary_.forget_if_many();
  }
  /// Like clear(), but the events that are added next may go on with the same runs for clients (see Dictionary).
  void clear_within_run() {
    bytes_.clear();
    places_.clear();
  }
  std::size_t size() const { return places_.size(); }
  std::size_t bytes() const { return bytes_.size(); }

  /// Valid until the list changes.
  Event operator[](std::size_t index) const {
    const Place& at = places_[index];
    const char* const bytes = bytes_.view().data();
    return {
        at.offset, {{bytes + at.name, at.name_size}, at.number, {bytes + at.event, at.event_size}}, at.dictionary_ids};
  }

  /// Returns a function that yields the events one by one.
  auto each() const {
    return [this, next = std::size_t{0}](Event& event) mutable {
      return next < places_.size() && (event = (*this)[next++], true);
    };
  }

 private:
  struct Place {
    Offset offset;
    std::uint64_t number;
    std::uint32_t name, name_size, event, event_size;
    wire::DictionaryIds dictionary_ids;
  };

  Buffer bytes_;
  std::vector<Place> places_;
  wire::Dictionary dictionary_;
};

}  // namespace weir::flow
