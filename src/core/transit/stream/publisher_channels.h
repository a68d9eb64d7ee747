#pragma once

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
  MemoryReservation reservation;    ///< Charges the advertisement to the tenant.
  bool is_open = false;             ///< Whether Opened has been sent.
  bool awaits_room = false;         ///< Its frames are dropped unanswered, until the disks have free space.
  Instant retry_at;                 ///< If it awaits room, it does so at least until then.
  bool wants_to_close = false;      ///< It closes once its queued frames have been taken.
  bool is_asked_to_resend = false;  ///< Its frames are dropped. See PublisherChannels::ask_to_resend().
  bool is_ending = false;
  bool is_ranked = false;
  bool is_awaited = false;             ///< A higher rank is waiting for its name.
  std::uint64_t instance = 0;          ///< See wire::Open.
  std::uint64_t id_base = 0;           ///< See PublisherTable::Publisher.
  std::uint64_t taken = 0;             ///< The number of the last request that was accepted or refused.
  std::uint64_t answered = 0;          ///< The number of the last request that was answered.
  wire::Claim claim = wire::kNoClaim;  ///< For its Opened.
  Instant answered_at;                 ///< When it was opened, or last answered.
  std::string sequence;                ///< The attribute that holds its sequence numbers, if it has any.
  std::uint64_t sequence_epoch = 0;
  wire::EventTime published_at = 0;
  bool is_standby = false;  ///< It asked to wait for the name, whether or not it had to.
  /// Of the name, counting the events that have been taken, and those that have been saved.
  wire::LastSequence last_taken, last_saved;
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
        queue_(context.tenants.accounts, queued_bytes_of_a_tenant(context.settings)) {}

  std::size_t size() const { return channels_.size(); }
  PublisherChannel* find(ChannelKey key);
  PublisherChannel& at(ChannelKey key) { return channels_.at(key); }
  std::optional<ChannelKey> holder_of(std::string_view name) const;
  const PublisherChannel* find_holder(std::string_view name) const {
    const auto key = holder_of(name);
    return key ? &channels_.at(*key) : nullptr;
  }
  std::size_t count_standbys(std::string_view name) const {
    const auto found = standbys_.waiting().find(name);
    return found == standbys_.waiting().end() ? 0 : found->second.size();
  }
  PublishQueue& queue() { return queue_; }
  Handovers& handovers() { return handovers_; }
  Standbys& standbys() { return standbys_; }
  std::size_t partial_bytes(ConnectionId connection) const { return network_.partial_bytes(connection); }
  std::size_t count_awaiting_room() const;

  PublisherChannel& add(ChannelKey key, PublisherChannel channel = {});
  template <class Message>
  void send(ChannelKey key, const Message& message) {
    wire::write(network_.output(key.connection), message);
  }
  void answer(const PendingAnswer& saved, Bytes receipt);

  void enqueue(ChannelKey key, const PublisherChannel& channel, const wire::Publish& publish, bool is_over_rate);
  void await_room(PublisherChannel& channel, std::string_view name, Duration at_least = {});
  /// While the disk `is_full` there is room only for refusals, so those that have a sequence go on waiting.
  void redirect_those_awaiting_room(bool is_full);

  void end(ChannelKey key, const Error& why);
  void redirect(ChannelKey key);
  void redirect_all();
  /// Redirects a publisher whose frames were dropped, so that it opens its name here again and resends them. That may
  /// wait long behind deliveries, so the channel keeps the name until its client has shown that it has heard.
  void ask_to_resend(ChannelKey key);
  /// Call it for every Open that comes from a client, since not all of them reach the stream.
  void note_open(ConnectionId connection, std::uint64_t instance);
  /// The holder's process has opened its name again, on a channel that is about to be added.
  void replace(ChannelKey holder, ChannelKey next, const Account* account);
  void do_housekeeping();
  /// A publisher that did not ask to leave may have more to send, and standbys give it `return_time` to come back.
  void remove(ChannelKey key, Duration return_time = {});
  void disconnect(ConnectionId connection, bool will_return);
  /// Gives the holder of every name time to come back.
  void on_outage();

 private:
  static std::uint64_t queued_bytes_of_a_tenant(const Settings& settings);

  Context& context_;
  Network& network_;
  const LogId stream_;
  const PublisherTable& publisher_table_;
  std::map<ChannelKey, PublisherChannel> channels_;
  std::map<std::string, ChannelKey, std::less<>> channels_by_name_;  ///< Has every channel that has a name.
  PublishQueue queue_;
  Handovers handovers_;
  Standbys standbys_;
  std::map<ChannelKey, Instant> resending_;  ///< Those that are asked to resend, and when they are given up.
  bool is_anybody_awaiting_room_ = false;
};

}  // namespace weir
