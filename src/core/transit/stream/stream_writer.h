#pragma once

#include <set>

#include "base/linger.h"
#include "core/cluster/settings.h"
#include "core/log/append_queue.h"
#include "core/transit/stream/handovers.h"
#include "core/transit/stream/publish_queue.h"
#include "core/transit/stream/publisher_table.h"
#include "core/transit/stream/standbys.h"
#include "core/transit/stream/stream_entry.h"
#include "matching/filter/filter.h"

namespace weir {

/// Appends publishers' events to a stream, and answers each once it is saved. The broker's Logs own one for each stream
/// of which it is the primary, and destroy it when that ends.
///
/// The events of one turn, or of a few if it is busy, make one log entry, together with the notes that tell the
/// PublisherTable whose requests they were. A name has at most one open channel. Back-pressure works by answering
/// later: a publisher's frames wait in a queue, and its window soon stops it from sending more.
class StreamWriter {
 public:
  StreamWriter(Context& context, Network& network, Replica& replica);
  /// Redirects every publisher, so that it looks for the stream's new primary.
  ~StreamWriter();

  bool knows(std::string_view name) const {
    const PublisherTable::Publisher* known = publisher_table_.find(name);
    return known && !known->has_moved_away();
  }
  std::optional<std::uint64_t> taken_from(std::string_view name, std::uint64_t instance) const {
    const PublisherTable::Publisher* known = publisher_table_.find(name);
    return known && known->instance == instance ? std::optional(known->outcomes.taken) : std::nullopt;
  }
  bool is_accepting() const { return replica_.can_append() && !replica_.is_stuck_without_backup(); }
  const PublisherTable& publisher_table() const { return publisher_table_; }
  std::size_t publishers() const { return channels_.size(); }
  /// How many publishers have requests that can be neither accepted nor refused until the disks have free space.
  std::size_t publishers_awaiting_room() const;
  /// Whether the log has had too much unsaved for longer than any flood of events could cause on healthy disks.
  bool is_stalled() const {
    return context_.clock.now - uncongested_at_ > context_.settings[setting::heartbeat_timeout];
  }
  /// The channels whose connections are not being read, because too many of their events are waiting.
  const std::set<ChannelKey>& paused_channels() const { return paused_; }

  /// Call only while is_accepting(). The account is null in a cluster without security.
  void open(ChannelKey key, const wire::Open& open, Account* account);
  /// Fences out the name's holder, and has new processes look the name up. Call only while is_accepting().
  void give_up(std::string_view name);
  /// Returns false if the channel is not open on this stream.
  bool publish(ChannelKey key, const wire::Publish& publish);
  void close(ChannelKey key, const wire::Close& close);
  void disconnect(ConnectionId connection);
  void work();

 private:
  struct Channel {
    std::string name;
    Account* account = nullptr;
    std::optional<Filter> advertisement;
    MemoryReservation reservation;  ///< Charges the advertisement to the tenant.
    bool is_open = false;           ///< Whether Opened has been sent.
    bool awaits_room = false;       ///< Its frames are dropped unanswered, until the disks have free space.
    bool wants_to_close = false;    ///< It closes once its queued frames have been taken.
    bool is_ranked = false;
    bool is_awaited = false;             ///< A higher rank is waiting for its name.
    std::uint64_t id_base = 0;           ///< See PublisherTable::Publisher.
    std::uint64_t taken = 0;             ///< The number of the last request that was accepted or refused.
    std::uint64_t answered = 0;          ///< The number of the last request that was answered.
    wire::Claim claim = wire::kNoClaim;  ///< For its Opened.
    Instant answered_at;                 ///< When it was opened, or last answered.
    std::string sequence;                ///< The attribute that holds its sequence numbers, if it has any.
    /// Of the name, counting the events that have been taken, and those that have been saved.
    wire::LastSequence last_taken, last_saved;
    bool answers_probes = false;
    int silent_probes = 0;    ///< How often standbys have been served since its last frame.
    std::string wanted_name;  ///< If it is a standby. It then has no `name`.
  };
  struct PendingAnswer {
    ChannelKey key;
    std::uint64_t through;
    wire::LastSequence last_sequence;
  };
  using Channels = std::map<ChannelKey, Channel>;

  bool is_sequence_lost(const wire::Open& open) const;
  void refuse_once_saved(ChannelKey key, Error why);
  void note_holder(const wire::Open& open, const NameHolder& holder, const Account* account);
  Instant active_until(std::string_view name) const;
  bool is_held(std::string_view name) const;
  void stand_by(ChannelKey key, std::string_view name);
  void serve_standbys();
  void probe_holder(std::string_view name);
  void tell_standby(ChannelKey key, std::string_view name);
  void on_outage();
  void charge_for_advertising(Account* account, Work work) const;
  void advertise(const std::optional<Filter>& advertisement);
  void finish_opening(ChannelKey key);
  void finish_closing(ChannelKey key);
  Error check_event(const Channel& channel, Bytes event, bool is_full) const;
  Error check_sequence(Channel& channel, Bytes event) const;
  bool keeps_too_many_refusals(const Channel& channel) const;
  bool is_backed_up() const;
  void enqueue(ChannelKey key, const Channel& channel, const wire::Publish& publish, bool is_over_rate);
  void take_queued();
  void take_frame(ChannelKey key, const wire::Publish& publish);
  /// Adds each event, or its refusal, to the entry being gathered. Returns false if it had to stop short.
  bool take(Channel& channel, Bytes events, bool is_full);
  void await_room(Channel& channel, std::string_view name);
  void append(std::function<void()> saved = {});
  void answer(const PendingAnswer& saved);
  void end(ChannelKey key, const Error& why);
  void redirect(ChannelKey key);
  /// A publisher that did not ask to leave may have more to send, and standbys give it `return_time` to come back.
  void remove(ChannelKey key, Duration return_time = {});
  void redirect_all();
  void resume_input();
  void redirect_those_awaiting_room();

  Context& context_;
  Network& network_;
  Replica& replica_;
  AppendQueue append_queue_{replica_};
  const PublisherTable& publisher_table_;
  Channels channels_;
  std::map<std::string, ChannelKey, std::less<>> channels_by_name_;  ///< Has every channel that has a name.
  PublishQueue queue_;
  Handovers handovers_;
  Standbys standbys_;
  std::set<ChannelKey> paused_;  ///< Channels with so much in the queue that their connections are not read.
  bool is_anybody_awaiting_room_ = false;
  Instant uncongested_at_ = context_.clock.now;

  // The entry being gathered.
  Buffer notes_, entry_;
  flow::EventWriter events_;
  Instant first_event_at_;
  wire::Dictionary dictionary_;
  Linger linger_{context_.settings[setting::linger], /*saved_up=*/15};
  std::vector<PendingAnswer> answers_;
};

}  // namespace weir
