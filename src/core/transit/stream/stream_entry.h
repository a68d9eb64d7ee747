#pragma once

#include "core/flow/events.h"
#include "protocol/stored_records.h"

namespace weir {

/// An entry of a stream's log: a varint length and that many bytes of notes for the PublisherTable, and then the
/// events, if there are any. Those are a zero byte, a varint count, and the events of a flow::Batch whose offsets are
/// all zero. So they can be forwarded as they are.
struct StreamEntry {
  Bytes notes, events;

  static StreamEntry read(Bytes body) {
    if (body.empty()) return {};  // Replication appends empty entries of its own.
    Reader in(body);
    const Bytes notes = in.sized_bytes();
    if (!in.ok()) throw UnreadableRecord("an entry of a stream's log");
    return {notes, in.rest()};
  }

  static void write(Buffer& out, Bytes notes, const flow::EventWriter& events) {
    encode(out, notes);
    if (events.empty()) return;
    out.append_varint(0);
    out.append_varint(events.count());
    out.append(events.view());
  }

  /// Adds the events to a batch, at the entry's offset.
  void append_events(Offset offset, flow::EventWriter& to) const {
    if (events.empty()) return;
    if (events.front() != 0) return append_events_of_format_4(offset, to);
    Reader in(events.substr(1));
    const std::uint64_t count = in.varint();
    to.append_at(offset, in.rest(), count);
  }

  /// The same, without the values that they replace.
  void append_published_events(Offset offset, flow::EventWriter& to) const {
    flow::EventWriter published;
    wire::Dictionary dictionary;
    const bool is_well_formed = for_each_split_event([&](const wire::SplitPublication& event) {
      if (wire::Source(event.publisher).kind() == wire::Source::Kind::replaced) return;
      dictionary.note_publisher(event.publisher);
      dictionary.note_shape(event.shape);
      published.add(offset, event, dictionary.last());
    });
    if (is_well_formed)
      to.append(published);
    else
      append_events(offset, to);  // The reader must refuse it, and not take it for empty.
  }

  /// Calls `visit` with each event, as a wire::SplitPublication. Returns false instead if they are malformed.
  template <class Visit>
  bool for_each_split_event(Visit visit) const {
    flow::EventWriter encoded;
    append_events(1, encoded);
    if (!flow::is_well_formed({.to = 1, .events = encoded.view()})) return false;
    flow::EventDecoder decoder;
    for (Reader in(encoded.view()); !in.empty();) {
      in.varint();
      decoder.read_next(in);
      visit(wire::SplitPublication{decoder.publisher, decoder.shape, decoder.values, decoder.number});
    }
    return true;
  }
  /// The same, with a wire::Publication, which is valid only during the call.
  template <class Visit>
  bool for_each_event(Visit visit) const {
    std::string joined;
    return for_each_split_event([&](const wire::SplitPublication& event) {
      visit(wire::Publication{event.publisher, event.number, joined.assign(event.shape).append(event.values)});
    });
  }

 private:
  /// Version 0.1.0 stored each event as a varint length and a publication.
  void append_events_of_format_4(Offset offset, flow::EventWriter& to) const {
    flow::EventWriter converted;
    wire::Dictionary dictionary;
    for (Reader in(events); !in.empty();) {
      const auto publication = wire::Publication::read(in.sized_bytes());
      converted.add({offset, publication, dictionary.of(publication)});
    }
    to.append(converted);
  }
};

}  // namespace weir
