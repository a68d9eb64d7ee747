#pragma once

#include <set>

#include "core/log/scribe.h"
#include "core/transit/stream/ledger.h"
#include "core/transit/stream/publish_queue.h"
#include "matching/filter/filter.h"

namespace weir {

/// Where publishers' events enter a stream that this broker leads. A turn's events make one entry.
/// A publisher is slowed by answering it later: its frames wait in a queue, and its window soon stops it sending more.
class Inlet {
 public:
  Inlet(Context& context, Network& network, Replica& replica);
  /// Sends every publisher elsewhere.
  ~Inlet();

  bool knows(std::string_view name) const { return ledger_.find(name); }
  bool is_accepting() const { return replica_.can_append() && !replica_.is_stranded(); }
  const Ledger& ledger() const { return ledger_; }
  std::size_t publishers() const { return channels_.size(); }
  /// Those whose resent events can be neither taken nor refused until there is room.
  std::size_t publishers_awaiting_room() const;
  /// Whether the log has had too much unsaved for longer than any flood of events could cause on healthy disks.
  bool is_stalled() const { return context_.now - uncongested_at_ > context_.settings.silence; }
  /// The channels whose connections are not being read, because too many of their events are waiting.
  const std::set<Seat>& held_back() const { return paused_; }

  /// Only while is_accepting(). The account is null in a cluster without security.
  void open(Seat seat, const wire::Open& open, Account* account);
  /// Returns false if the seat is not this inlet's.
  bool publish(Seat seat, const wire::Publish& publish);
  void close(Seat seat, const wire::Close& close);
  void disconnect(ConnectionId connection);
  void work();

 private:
  struct Channel {
    std::string name;
    Account* account = nullptr;
    std::optional<Filter> advertisement;
    Loan loan;  ///< For that.
    bool is_open = false, awaits_room = false;
    bool wants_to_close = false;  ///< Once its queued frames have been taken.
    std::uint64_t id_base = 0, taken = 0, answered = 0;
    std::uint64_t ids_possibly_seen = 0;
  };
  using Channels = std::map<Seat, Channel>;
  enum class Room { plenty, reserve, none };  ///< On the disks.

  void advertise(const std::optional<Filter>& advertisement);
  void finish_opening(Seat seat);
  void finish_closing(Seat seat);
  Error admit(const Channel& channel, Bytes event, bool is_full) const;
  bool keeps_too_many_refusals(const Channel& channel) const;
  bool is_backed_up() const;
  void enqueue(Seat seat, const Channel& channel, const wire::Publish& publish, bool is_over_rate);
  void take_queued();
  void take_frame(Seat seat, const wire::Publish& publish);
  /// Adds each event, or its refusal, to the entry being gathered. Returns false if it had to stop short.
  bool take(Channel& channel, Bytes events, Room room);
  void append(std::function<void()> saved = {});
  void answer(Seat seat, std::uint64_t through);
  void end(Seat seat, const Error& why);
  void redirect(Seat seat);
  void remove(Seat seat);
  void send_all_elsewhere();
  void resume_input();
  void recall_those_awaiting_room();

  Context& context_;
  Network& network_;
  Replica& replica_;
  Scribe scribe_{replica_};
  const Ledger& ledger_;
  Channels channels_;
  std::map<std::string, Seat, std::less<>> seats_by_name_;  ///< Of every channel that has a name.
  PublishQueue queue_;
  std::set<Seat> paused_;           ///< Channels with so much in the queue that their connections are not read.
  std::uint64_t reserve_used_ = 0;  ///< By events that could not be refused, since a disk became full.
  Instant uncongested_at_ = context_.now;

  // The entry being gathered.
  Buffer notes_, events_, entry_;
  std::uint64_t event_count_ = 0;
  std::vector<std::pair<Seat, std::uint64_t>> answers_;
};

}  // namespace weir
