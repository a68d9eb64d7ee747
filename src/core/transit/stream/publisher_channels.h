#pragma once

#include <set>

#include "core/cluster/settings.h"
#include "core/log/replica.h"
#include "core/transit/stream/handovers.h"
#include "core/transit/stream/key_writer.h"
#include "core/transit/stream/publish_queue.h"
#include "core/transit/stream/publisher_table.h"
#include "core/transit/stream/standbys.h"
#include "matching/filter/filter.h"

namespace weir {

struct PublisherChannel {
  std::string name;
  Account* account = nullptr;
  std::optional<Filter> advertisement;
  MemoryReservation reservation;  ///< Charges the advertisement to the tenant.
  bool is_open = false;           ///< Whether Opened has been sent.
  bool awaits_room = false;       ///< Its frames are dropped unanswered, until the disks have free space.
  Instant retry_at;               ///< If it awaits room, it does so at least until then.
  bool wants_to_close = false;    ///< It closes once its queued frames have been taken.
  /// No more of its frames are queued. Once those that are have been taken, it is redirected, and sends the rest again.
  bool is_cut_short = false;
  bool is_ending = false;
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
  bool takes_receipts = false;
  std::string receipt;  ///< The one that it was last sent.
  KeyWriter::Key key;
  bool answers_probes = false;
  Instant next_free_sign_of_life;  ///< An empty Publish before this counts as an event.
  int silent_probes = 0;           ///< How often standbys have been served since its connection last sent anything.
  std::size_t partial_bytes_at_probe = 0;
  std::string wanted_name;  ///< If it is a standby. It then has no `name`.
};

/// What a publisher is told once its requests have been saved.
struct PendingAnswer {
  ChannelKey key;
  std::uint64_t through;
  wire::LastSequence last_sequence;
};

/// The publishers' channels on one stream, and all that must be let go of when one ends: its name, its queued frames
/// and its place as a standby. A name has at most one channel. The StreamWriter owns it.
class PublisherChannels {
 public:
  PublisherChannels(Context& context, Network& network, LogId stream, const PublisherTable& publisher_table)
      : context_(context),
        network_(network),
        stream_(stream),
        publisher_table_(publisher_table),
        queue_(context.tenants.accounts, context.settings[setting::pending_bytes] / 2) {}

  std::size_t size() const { return channels_.size(); }
  PublisherChannel* find(ChannelKey key);
  PublisherChannel& at(ChannelKey key) { return channels_.at(key); }
  std::optional<ChannelKey> holder_of(std::string_view name) const;
  PublishQueue& queue() { return queue_; }
  Handovers& handovers() { return handovers_; }
  Standbys& standbys() { return standbys_; }
  std::size_t partial_bytes(ConnectionId connection) const { return network_.partial_bytes(connection); }
  /// The channels whose connections are not being read, because too many of their events are waiting.
  const std::set<ChannelKey>& paused() const { return paused_; }
  std::size_t count_awaiting_room() const;

  PublisherChannel& add(ChannelKey key, PublisherChannel channel = {});
  template <class Message>
  void send(ChannelKey key, const Message& message) {
    wire::write(network_.output(key.connection), message);
  }
  void answer(const PendingAnswer& saved, Bytes receipt);

  void enqueue(ChannelKey key, const PublisherChannel& channel, const wire::Publish& publish, bool is_over_rate);
  void resume_input();
  /// Has a paused channel's connection read again, if the cause is its tenant's rate and its tenant's other channels.
  /// A holder that could lose its name to a standby stays paused.
  void cut_short_if_throttled(ChannelKey key);
  /// The connection is not being read, so its publishers' answers to probes cannot come.
  void note_unread(ConnectionId connection);
  void await_room(PublisherChannel& channel, std::string_view name, Duration at_least = {});
  /// While the disk `is_full` there is room only for refusals, so those that have a sequence go on waiting.
  void redirect_those_awaiting_room(bool is_full);

  void end(ChannelKey key, const Error& why);
  void redirect(ChannelKey key);
  void redirect_all();
  /// A publisher that did not ask to leave may have more to send, and standbys give it `return_time` to come back.
  void remove(ChannelKey key, Duration return_time = {});
  void disconnect(ConnectionId connection, bool will_return);
  /// Gives the holder of every name time to come back.
  void on_outage();

 private:
  Context& context_;
  Network& network_;
  const LogId stream_;
  const PublisherTable& publisher_table_;
  std::map<ChannelKey, PublisherChannel> channels_;
  std::map<std::string, ChannelKey, std::less<>> channels_by_name_;  ///< Has every channel that has a name.
  PublishQueue queue_;
  Handovers handovers_;
  Standbys standbys_;
  std::set<ChannelKey> paused_;
  bool is_anybody_awaiting_room_ = false;
};

}  // namespace weir
