#pragma once

#include "core/transit/stream/key_expiry.h"
#include "core/transit/stream/publisher_opener.h"

namespace weir {

/// Appends publishers' events to a stream, and answers each once it is saved. The broker's Logs own one for each stream
/// of which it is the primary, and destroy it when that ends.
///
/// It checks the events itself, and leaves the rest to its parts. Back-pressure works by answering later: a publisher's
/// frames wait in a queue, and its window soon stops it from sending more. No connection ever goes unread.
class StreamWriter {
 public:
  StreamWriter(Context& context, Network& network, Replica& replica);

  /// Call it for every frame from a client.
  void note_frame(ConnectionId connection) { standby_service_.note_frame(connection); }
  void note_open(ConnectionId connection, std::uint64_t instance) { channels_.note_open(connection, instance); }
  /// Redirects every publisher, so that it looks for the stream's new primary.
  ~StreamWriter();

  bool knows(std::string_view name) const { return opener_.knows(name); }
  /// Why the process that has this name open could not publish the event, if there is one.
  Error check_event_of(std::string_view name, Bytes event);
  bool is_accepting() const { return replica_.can_append() && !replica_.is_stuck_without_backup(); }
  const PublisherTable& publisher_table() const { return publisher_table_; }
  EntryBuilder& entry() { return entry_; }
  /// Null unless some process has the name open.
  const PublisherChannel* holder_of(std::string_view name) const { return channels_.find_holder(name); }
  std::size_t standbys_of(std::string_view name) const { return channels_.count_standbys(name); }
  std::size_t publishers() const { return channels_.size(); }
  /// How many publishers have requests that can be neither accepted nor refused until the disks have free space.
  std::size_t publishers_awaiting_room() const { return channels_.count_awaiting_room(); }
  /// Whether a sequenced publisher is waiting because a disk has no room for more last values.
  bool lacks_room_for_keys() const { return context_.clock.now < lacks_room_for_keys_until_; }

  /// Call only while is_accepting(). The account is null in a cluster without security.
  /// `may_be_lost` says that the name may have had a record, if it has none now.
  void open(ChannelKey key, const wire::Open& open, Account* account, bool may_be_lost = false);
  /// Fences out the name's holder, and has new processes look the name up. Call only while is_accepting().
  void give_up(std::string_view name);
  /// Whether erase() may be called for the name just now.
  bool can_erase(std::string_view name) const;
  /// Deletes a name: its process is fenced, its last values expire and its room is free. See
  /// PublisherTable::PublisherDeleted.
  void erase(std::string_view name, std::function<void()> saved = {}) { opener_.erase(name, std::move(saved)); }
  /// Deletes the record of a name that nobody can use again. Returns false if that cannot be done just now.
  bool drop(std::string_view name);
  /// Returns false if the channel is not open on this stream.
  bool publish(ChannelKey key, const wire::Publish& publish);
  void close(ChannelKey key, const wire::Close& close);
  void disconnect(ConnectionId connection, bool will_return = false) { channels_.disconnect(connection, will_return); }
  /// See StreamSender::on_delivered.
  void on_delivered(const flow::Delivered& report, DeliveryTracker::Verdict verdict);
  void work();

 private:
  Admission& admission() { return channels_.queue().admission(); }
  void finish_closing(ChannelKey key);
  Error check_event(const PublisherChannel& channel, Bytes event, bool is_full) const;
  Error check_sequence(PublisherChannel& channel, Bytes event) const;
  Error check_keyed(PublisherChannel& channel, const wire::Publication& event);
  void end_once_saved(ChannelKey key, const Error& why);
  bool keeps_too_many_refusals(const PublisherChannel& channel) const;
  void take_queued();
  void take_frame(ChannelKey key, const wire::Publish& publish);
  /// Adds each event, or its refusal, to the entry being gathered. Returns why, if it had to stop short.
  Error take(PublisherChannel& channel, Bytes events, bool is_full);

  Context& context_;
  Replica& replica_;
  const PublisherTable& publisher_table_;
  PublisherChannels channels_;
  EntryBuilder entry_{context_, replica_, channels_};
  StandbyService standby_service_{context_, replica_.id(), publisher_table_, channels_};
  PublisherOpener opener_{context_, replica_, publisher_table_, channels_, entry_, standby_service_};
  KeyExpiry key_expiry_{context_, replica_, channels_, entry_};
  /// Its Open may have taken the last room, and it would then wait where a later publisher is refused at once. So its
  /// first frame is answered all the same, which takes one small entry.
  std::optional<ChannelKey> last_admitted_;
  Instant lacks_room_for_keys_until_;
  std::uint64_t disk_capacity_ = 0;  ///< As of the frame that is being taken.
  std::string source_;
};

}  // namespace weir
