#pragma once

#include <string>
#include <vector>

#include "client/outbox.h"
#include "client/search.h"

namespace weir::client {

class Channel;

/// Brokers have a lower limit. This one only keeps a frame within bounds, or it would cost the connection.
inline constexpr std::size_t kMaxFilterBytes = wire::kMaxClientFrameBytes - 1024;

/// The channels that have something to do before the turn ends.
using Agenda = std::vector<Channel*>;

/// What publishers and sessions have in common: requests that are kept until answered, and an end.
class Channel {
 public:
  struct Identity {
    std::uint64_t serial = 0;  ///< Orders the channels of one core.
    std::uint64_t instance = 0;
  };

  virtual ~Channel() = default;

  // ---- For the application ----

  const std::string& name() const { return name_; }
  std::size_t unanswered() const { return outbox_.size(); }
  /// What would become of a request made now.
  Queued room() const {
    if (wish_ != Wish::run || ended()) return Queued::ended;
    return outbox_.size() < window_requests_ && outbox_.bytes() < window_bytes_ ? Queued::yes : Queued::full;
  }
  /// Sends nothing, and answers with `error` in turn.
  Queued refuse(Error error, Tag tag = 0) { return refuse(std::move(error), Request{.tag = tag}); }
  /// Takes no more requests, and ends cleanly once all are answered.
  void close();

  bool ended() const { return ending_.code != Code::ok; }
  const Error& ending() const { return ending_; }
  /// The first refusal since the last call, or `ok`.
  Error take_first_refusal() { return std::exchange(first_refusal_, {}); }

  // ---- For the core ----

  /// What the application wants of the channel. It only ever moves down this list.
  enum class Wish : std::uint8_t { run, close, erase, release };

  Wish wish() const { return wish_; }
  virtual void wish_for(Wish wish);
  /// Whether what brokers say on the channel is still passed on.
  bool listening() const { return wish_ <= Wish::close; }
  std::uint64_t serial() const { return identity_.serial; }
  const Outbox& outbox() const { return outbox_; }

  /// Why the channel cannot even be asked for, if so.
  std::optional<Error> defect() const;
  virtual wire::Open open_message() const;
  /// Returns false if the broker claims requests that were never sent, as does settle().
  virtual bool on_opened(const wire::Opened& opened);
  /// Gives every unanswered request up to `through` this outcome.
  bool settle(std::uint64_t through, Code code, Bytes message);
  /// Answers the requests at the head of the line that were refused here.
  void settle_refused();
  virtual wire::Role role() const = 0;
  virtual bool has_to_send() const = 0;
  /// Writes whatever may now be sent on the open channel.
  virtual void send(Buffer& out, wire::Channel number) = 0;
  void report(const ConnectionStatus& status);
  void end(Error error);

  /// Puts the channel on the agenda.
  void touch() {
    if (!std::exchange(on_agenda, true)) agenda_.push_back(this);
  }

  Search search;
  bool on_agenda = false;

 protected:
  template <class Options>
  Channel(Options& options, std::size_t window_requests, Identity identity, Agenda& agenda)
      : outbox_(options.window_bytes),
        name_(options.name),
        identity_(identity),
        agenda_(agenda),
        window_requests_(std::max<std::size_t>(window_requests, 1)),
        window_bytes_(std::max<std::size_t>(options.window_bytes, 1)),
        on_status_(std::move(options.on_status)),
        on_ended_(std::move(options.on_ended)) {}

  Queued refuse(Error error, Request request);
  /// Tells the application. `number` is 0 for a request that was refused here.
  virtual void answer(const Request& request, std::uint64_t number, Code code, Bytes message) = 0;

  Outbox outbox_;

 private:
  void note_outcome(Code code, Bytes message);

  Wish wish_ = Wish::run;
  std::string name_;
  Identity identity_;
  Agenda& agenda_;
  std::size_t window_requests_, window_bytes_;
  Error ending_, first_refusal_;
  std::function<void(const ConnectionStatus&)> on_status_;
  std::function<void(const Ending&)> on_ended_;
};

}  // namespace weir::client
