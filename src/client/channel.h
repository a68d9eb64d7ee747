#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/outbox.h"
#include "client/search.h"
#include "protocol/versions.h"

namespace weir::client {

class Channel;

/// Brokers enforce a lower limit. This one only keeps a frame within bounds, since a broker closes the connection on
/// one that is too large.
inline constexpr std::size_t kMaxFilterBytes = wire::kMaxClientFrameBytes - 1024;

/// The channels that have something to do before the turn ends.
using DirtyChannels = std::vector<Channel*>;

/// The base class of a publisher and a session. It keeps each request until it is answered, so that the request can be
/// sent again after a failover, and it gives the answers to the application in the order of the requests. The Core owns
/// it.
///
/// The application's calls only record what is wanted and mark the channel as dirty. The Core acts on that at the end
/// of the turn.
class Channel {
 public:
  struct Identity {
    std::uint64_t serial = 0;    ///< Orders the channels of one core.
    std::uint64_t instance = 0;  ///< See wire::Open.
    wire::Rank rank = wire::kNoRank;
  };

  virtual ~Channel() = default;

  // ---- For the application ----

  const std::string& name() const { return name_; }
  std::size_t unanswered() const { return outbox_.size() - own_requests_; }
  /// What a request would return if it were made now.
  Queued room() const {
    if (intent_ != Intent::run || ended()) return Queued::ended;
    return is_within_window() || may_overflow_ ? Queued::yes : Queued::full;
  }
  /// Makes a request for a callback, which cannot wait for room, and so may queue beyond the window.
  Queued request_in_callback(const std::function<Queued()>& request);
  /// Expires once there is room again. Only a publisher has one. A change is answered after the deliveries before it,
  /// so holding those back would never make room.
  std::weak_ptr<void> overflow() const { return overflow_; }
  /// A request was not queued, and a callback may not have looked. The next take_first_refusal() says so.
  void note_dropped(Error why) {
    if (first_refusal_.code == Code::ok) first_refusal_ = std::move(why);
  }
  /// Queues a request that is never sent, and is answered with `error` after the requests before it.
  Queued refuse(Error error, Tag tag = 0) { return refuse(std::move(error), Request{.tag = tag}); }
  /// Takes no more requests, and ends cleanly once all are answered, and its Open too.
  void close();

  /// Whether a broker has accepted the channel's name and options, and has saved whatever they change.
  virtual bool is_open_answered() const { return search.ever_opened; }
  bool ended() const { return ending_.code != Code::ok; }
  const Error& ending() const { return ending_; }
  /// How many requests had no answer when it ended.
  std::size_t never_answered() const { return never_answered_; }
  /// Whether the application is in `on_answer`, or in `on_ended`. Another thread can see that.
  bool is_answering() const { return is_answering_; }
  bool is_reporting_end() const { return is_reporting_end_; }
  /// The first refusal since the last call, or `ok`.
  Error take_first_refusal() { return std::exchange(first_refusal_, {}); }

  // ---- For the core ----

  /// What the application wants of the channel. It only ever moves down this list.
  enum class Intent : std::uint8_t { run, close, erase, release };

  Intent intent() const { return intent_; }
  virtual void set_intent(Intent intent);
  /// Whether the application is still given the channel's events and answers.
  bool listening() const { return intent_ <= Intent::close; }
  /// Null unless it is taking the deliveries of that link.
  KeptPosition* position_on(const Link& link) {
    return search.current.link == &link && listening() ? &search.kept : nullptr;
  }
  std::uint64_t serial() const { return identity_.serial; }
  const Outbox& outbox() const { return outbox_; }

  /// Returns an error if the channel's options may not be sent in an Open.
  virtual std::optional<Error> check_options() const;
  /// Set once the library has refused a request without which the channel cannot go on.
  const std::optional<Error>& fatal_refusal() const { return fatal_refusal_; }
  virtual wire::Open open_message() const;
  /// See wire::Welcome::knows_epochs.
  virtual bool needs_epochs() const { return false; }
  /// Returns false if the broker claims to have requests that were never sent.
  virtual bool on_opened(const wire::Opened& opened);
  /// Called just before the application is told of the end.
  virtual void on_ending() {}
  /// Answers every unanswered request up to `through` with this outcome. Returns false if some of them were never sent.
  bool complete(std::uint64_t through, Code code, Bytes message);
  /// Answers the requests at the front of the queue that the library refused itself.
  virtual void complete_local_refusals();
  virtual wire::Role role() const = 0;
  virtual bool has_to_send() const = 0;
  /// Writes whatever may now be sent on the open channel.
  virtual void send(Buffer& out, wire::Channel number) = 0;
  /// Writes what the broker's frames would call for, in a turn that keeps those from being read.
  virtual void send_ahead(Buffer& out, wire::Channel number) = 0;
  virtual void report(ConnectionStatus status);
  virtual void on_receipt(const wire::Receipt& receipt) { search.receipt = receipt.receipt; }
  void end(Error error);

  /// Has the Core look at the channel before the turn ends.
  void mark_dirty() {
    if (is_dirty) return;
    is_dirty = true;
    dirty_channels_.push_back(this);
  }

  Search search;
  bool is_dirty = false;

 protected:
  template <class Options>
  Channel(Options& options, std::size_t window_requests, Identity identity, DirtyChannels& dirty_channels)
      : outbox_(options.window_bytes),
        name_(options.name),
        identity_(identity),
        dirty_channels_(dirty_channels),
        window_requests_(std::max<std::size_t>(window_requests, 1)),
        window_bytes_(std::max<std::size_t>(options.window_bytes, 1)),
        on_status_(std::move(options.on_status)),
        on_ended_(std::move(options.on_ended)) {}

  Queued refuse(Error error, Request request);
  /// Queues a request of the library's own, which takes nothing of the application's window.
  void push_own(Request request, Bytes body);
  /// Gives the application one answer. `number` is 0 for a request that the library refused itself.
  virtual void answer(const Request& request, std::uint64_t number, Code code, Bytes message) = 0;
  void give_answer(const Request& request, std::uint64_t number, Code code, Bytes message);

  Outbox outbox_;
  std::optional<Error> instead_of_closed_, fatal_refusal_;

 private:
  bool is_within_window() const {
    return unanswered() < window_requests_ && outbox_.bytes() - own_bytes_ < window_bytes_;
  }

  Intent intent_ = Intent::run;
  bool may_overflow_ = false, is_answering_ = false, is_reporting_end_ = false;
  std::string name_;
  Identity identity_;
  DirtyChannels& dirty_channels_;
  std::size_t window_requests_, window_bytes_, never_answered_ = 0;
  std::size_t own_requests_ = 0, own_bytes_ = 0;
  Error ending_, first_refusal_;
  std::shared_ptr<void> overflow_;
  std::function<void(const ConnectionStatus&)> on_status_;
  std::function<void(const Ending&)> on_ended_;
};

}  // namespace weir::client
