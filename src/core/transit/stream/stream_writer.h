#pragma once

#include <set>

#include "core/log/append_queue.h"
#include "core/transit/stream/publish_queue.h"
#include "core/transit/stream/publisher_table.h"
#include "matching/filter/filter.h"

namespace weir {

/// Where publishers' events enter a stream that this broker leads. A turn's events make one entry.
/// A publisher is slowed by answering it later: its frames wait in a queue, and its window soon stops it sending more.
class StreamWriter {
 public:
  StreamWriter(Context& context, Network& network, Replica& replica);
  /// Sends every publisher elsewhere.
  ~StreamWriter();

  bool knows(std::string_view name) const { return publisher_table_.find(name); }
  bool is_accepting() const { return replica_.can_append() && !replica_.is_stranded(); }
  const PublisherTable& publisher_table() const { return publisher_table_; }
  std::size_t publishers() const { return channels_.size(); }
  /// Those whose resent events can be neither taken nor refused until there is room.
  std::size_t publishers_awaiting_room() const;
  /// Whether the log has had too much unsaved for longer than any flood of events could cause on healthy disks.
  bool is_stalled() const { return context_.clock.now - uncongested_at_ > context_.settings.silence; }
  /// The channels whose connections are not being read, because too many of their events are waiting.
  const std::set<ChannelKey>& paused_channels() const { return paused_; }

  /// Only while is_accepting(). The account is null in a cluster without security.
  void open(ChannelKey channel_key, const wire::Open& open, Account* account);
  /// Returns false if the channel key is not this stream writer's.
  bool publish(ChannelKey channel_key, const wire::Publish& publish);
  void close(ChannelKey channel_key, const wire::Close& close);
  void disconnect(ConnectionId connection);
  void work();

 private:
  struct Channel {
    std::string name;
    Account* account = nullptr;
    std::optional<Filter> advertisement;
    MemoryReservation reservation;  ///< For that.
    bool is_open = false, awaits_room = false;
    bool wants_to_close = false;  ///< Once its queued frames have been taken.
    std::uint64_t id_base = 0, taken = 0, answered = 0;
    std::uint64_t ids_possibly_seen = 0;
  };
  using Channels = std::map<ChannelKey, Channel>;
  enum class Room { plenty, reserve, none };  ///< On the disks.

  void advertise(const std::optional<Filter>& advertisement);
  void finish_opening(ChannelKey channel_key);
  void finish_closing(ChannelKey channel_key);
  Error admit(const Channel& channel, Bytes event, bool is_full) const;
  bool keeps_too_many_refusals(const Channel& channel) const;
  bool is_backed_up() const;
  void enqueue(ChannelKey channel_key, const Channel& channel, const wire::Publish& publish, bool is_over_rate);
  void take_queued();
  void take_frame(ChannelKey channel_key, const wire::Publish& publish);
  /// Adds each event, or its refusal, to the entry being gathered. Returns false if it had to stop short.
  bool take(Channel& channel, Bytes events, Room room);
  void append(std::function<void()> saved = {});
  void answer(ChannelKey channel_key, std::uint64_t through);
  void end(ChannelKey channel_key, const Error& why);
  void redirect(ChannelKey channel_key);
  void remove(ChannelKey channel_key);
  void send_all_elsewhere();
  void resume_input();
  void recall_those_awaiting_room();

  Context& context_;
  Network& network_;
  Replica& replica_;
  AppendQueue append_queue_{replica_};
  const PublisherTable& publisher_table_;
  Channels channels_;
  std::map<std::string, ChannelKey, std::less<>> channel_keys_by_name_;  ///< Of every channel that has a name.
  PublishQueue queue_;
  std::set<ChannelKey> paused_;     ///< Channels with so much in the queue that their connections are not read.
  std::uint64_t reserve_used_ = 0;  ///< By events that could not be refused, since a disk became full.
  Instant uncongested_at_ = context_.clock.now;

  // The entry being gathered.
  Buffer notes_, events_, entry_;
  std::uint64_t event_count_ = 0;
  std::vector<std::pair<ChannelKey, std::uint64_t>> answers_;
};

}  // namespace weir
