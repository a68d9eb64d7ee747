#pragma once

#include "core/log/append_queue.h"
#include "core/transit/stream/publisher_channels.h"
#include "core/transit/stream/start_search.h"
#include "core/transit/stream/stream_entry.h"

namespace weir {

/// Gathers a stream's next log entry, appends it, and answers its publishers once it is saved. An entry has the events
/// of one tick, and the notes that tell the PublisherTable whose requests they were.
/// The StreamWriter owns it.
class EntryBuilder {
 public:
  EntryBuilder(Context& context, Replica& replica, PublisherChannels& channels);

  Buffer& notes() { return notes_; }
  void add_opening(const PublisherTable::PublisherOpened& note) {
    wire::write(notes_, note);
    has_opening_ = true;
  }
  void add_event(const wire::Publication& publication) {
    if (events_.empty()) first_event_at_ = context_.clock.now;
    context_.clock.count_work(1);
    events_.add({0, publication, dictionary_.of(publication)});
  }
  /// The time for the events that are added next.
  wire::EventTime stamp();
  KeyWriter& keys() { return keys_; }
  /// Adds the event that keys() has just read.
  void add_keyed_event() {
    has_keys_ = true;
    for (const wire::Publication& publication : keys_.take(time_)) add_event(publication);
  }
  void add_expired_value(const wire::Publication& value) {
    has_keys_ = true;
    add_event(value);
  }
  std::size_t size() const { return notes_.size() + events_.size(); }
  void add_answer(const PendingAnswer& answer) { answers_.push_back(answer); }
  bool is_full() const { return size() >= context_.settings[setting::chunk_bytes]; }
  /// Whether the log has so much unsaved that no more events should be added.
  bool is_backed_up() const;

  /// Appends what has been gathered. If `saved` is given, there is an entry even if that is nothing.
  void append(std::function<void()> saved = {});
  /// Does so if this turn is a tick.
  void work();

 private:
  void drop_values_of_deleted_tenants();

  Context& context_;
  Replica& replica_;
  PublisherChannels& channels_;
  AppendQueue append_queue_{replica_};
  const PublisherTable& table_ = static_cast<const PublisherTable&>(replica_.state_machine());
  KeyWriter keys_{context_, table_};
  bool has_keys_ = false, has_opening_ = false;
  std::uint64_t entries_since_opening_ = 0;
  wire::EventTime time_ = time_of_last_event(replica_);
  /// That of the last event in earlier entries. If there is none it is 1, since version 0.2.0 wrote zero for "unknown".
  wire::EventTime previous_time_ = std::max<wire::EventTime>(time_, 1);
  Buffer notes_, entry_;
  flow::EventWriter events_;
  Instant first_event_at_;
  wire::Dictionary dictionary_;
  std::vector<PendingAnswer> answers_;
};

}  // namespace weir
