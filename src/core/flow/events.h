#pragma once

// The events of a Batch: one abridged run (protocol/abridge.h), with a varint before each event for how far its
// position is beyond the previous one's.

#include <vector>

#include "core/flow/messages.h"
#include "protocol/abridge.h"

namespace weir::flow {

struct Event {
  Position position;
  wire::Publication publication;
  wire::Kin kin;
};

/// Makes the events of one batch after another.
class EventWriter {
 public:
  void add(const Event& event) {
    char* to = bytes_.room(kMaxVarintBytes + wire::Abridger::most_bytes(event.publication));
    to = store_varint(to, event.position - std::exchange(position_, event.position));
    bytes_.commit_to(abridger_.write(to, event.publication, event.kin));
  }

  bool empty() const { return bytes_.empty(); }
  std::size_t size() const { return bytes_.size(); }
  std::size_t capacity() const { return bytes_.capacity(); }
  Bytes view() const { return bytes_.view(); }
  void clear() { bytes_.clear(), abridger_ = {}, position_ = 0; }
  void release() { clear(), bytes_.release(); }

 private:
  Buffer bytes_;
  wire::Abridger abridger_;
  Position position_ = 0;
};

/// Whether all of its events can be read, and none lies beyond its range. Ask as it arrives: once a cursor has moved
/// over a batch, whatever was missing from it is lost.
bool is_well_formed(const Batch& batch);

/// The events of any number of batches, made whole again.
class EventList {
 public:
  EventList() = default;
  /// For events that will be written to clients. See Kinship::for_clients().
  static EventList for_clients() {
    EventList list;
    list.kinship_ = wire::Kinship::for_clients();
    return list;
  }

  /// Leaves out repeats. The batch must be well formed.
  void add(const Batch& batch);
  void clear() {
    clear_within_run();
    kinship_.forget_if_many();
  }
  /// Like clear(), but the events that are added next may go on with the same runs for clients (see Kinship).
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
    return {at.position, {{bytes + at.name, at.name_size}, at.number, {bytes + at.event, at.event_size}}, at.kin};
  }

  /// Returns a function that yields the events one by one.
  auto each() const {
    return [this, next = std::size_t{0}](Event& event) mutable {
      return next < places_.size() && (event = (*this)[next++], true);
    };
  }

 private:
  struct Place {
    Position position;
    std::uint64_t number;
    std::uint32_t name, name_size, event, event_size;
    wire::Kin kin;
  };

  Buffer bytes_;
  std::vector<Place> places_;
  wire::Kinship kinship_;
};

}  // namespace weir::flow
