#pragma once

// The Weir client library. See docs/client.md, and examples/ for a whole program.
//
//     weir::Client client({.servers = {"127.0.0.1:7400"}});
//     weir::Session session = client.session({.name = "desk", .on_event = [](const weir::Delivery& delivery) {...}});
//     session.subscribe(1, "symbol = 'AAB' AND price > 100");
//
// Requests are pipelined: a call queues one and returns, and answers come in order. The library finds another broker
// when one fails, resends what was unanswered and drops duplicates, without involving the application.
//
// A client runs in one of two ways. On a thread of its own, which makes all callbacks, it may be called from any
// thread. On a Loop, which the application polls and any number of clients share, there are no threads and no locks.
//
// Nothing waits inside a callback, even another client's. A request that would wait for room is queued beyond the
// window, and after such a publish() the client whose callback it was delivers nothing until there is room again.
// flush(), close() and the like fail with `unavailable` there, though a close goes ahead.

#include <chrono>
#include <memory>

#include "weir/client_options.h"

namespace weir {

namespace client {
class Reactor;
class Driver;
class Channel;
}  // namespace client

using Timeout = std::chrono::nanoseconds;
inline constexpr Timeout kForever = Timeout::max();

/// An event loop that drives clients from the caller's thread. Only that thread may use them. An idle client costs
/// nothing.
class Loop {
 public:
  Loop();
  ~Loop();
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;

  /// Sends what is queued, waits at most `timeout` for something to happen, and makes the callbacks that are due.
  void poll(Timeout timeout);

  /// To nest this in another event loop: call poll(0) when fd() is readable, or idle_for() has passed.
  int fd() const;
  Timeout idle_for() const;

 private:
  friend class Client;
  std::shared_ptr<client::Reactor> reactor_;
};

/// What a Publisher and a Session have in common. One that was default-constructed or moved from may only be assigned
/// to or destroyed.
class Handle {
 public:
  Handle(Handle&& other) noexcept;
  Handle& operator=(Handle&& other) noexcept;

  const std::string& name() const;
  /// How many requests have been made and not yet answered.
  std::size_t unanswered() const;
  /// Whether a request would be queued without waiting.
  bool ready() const;

  /// Queues a request that is never sent, and is answered with `error` after the requests before it. A gateway can use
  /// it to report bad input in order.
  Queued refuse(Error error, Tag tag = 0);

  /// Waits until a broker has accepted the name and options, and every request has been answered. Returns `unavailable`
  /// if the time ran out, or the reason if the publisher or session has failed. Otherwise returns the first refusal
  /// since the last flush, or `ok` if there was none. A request that a callback could not queue counts as one, unless
  /// it came by try_publish() or try_change(). If its publisher had been closed, whatever feeds that reports it too.
  Error flush(Timeout timeout = kForever);
  /// Accepts no more requests, and ends once all have been answered. A session goes on delivering until the broker has
  /// stored how far it got. Waits for the end, and returns what flush() would. With a zero timeout it does not wait,
  /// and `on_ended` reports the end.
  Error close(Timeout timeout = kForever);
  /// Does what destroying it would, except that it does not wait for a callback which is under way on another thread.
  /// It is then as if it had been moved from.
  void abandon();

 protected:
  Handle() = default;
  ~Handle();

  std::shared_ptr<client::Driver> driver_;
  client::Channel* channel_ = nullptr;

  friend class Client;
};

/// A named source of events, which every subscriber sees in the order published.
/// Destroying it abandons whatever is unanswered, and no callback follows: close() it first.
class Publisher : public Handle {
 public:
  /// Copies and queues the event, first waiting for room in the window if need be.
  Queued publish(EventView event, Tag tag = 0);
  Queued publish(const Event& event, Tag tag = 0) { return publish(event.view(), tag); }
  /// Like publish(), but returns `Queued::full` instead of waiting.
  [[nodiscard]] Queued try_publish(EventView event, Tag tag = 0);
  [[nodiscard]] Queued try_publish(const Event& event, Tag tag = 0) { return try_publish(event.view(), tag); }

  /// Waits until this process has been given the name, which for a standby may take for ever. Returns `unavailable` if
  /// the time ran out, or the reason if the publisher has ended.
  Error wait_for_name(Timeout timeout = kForever);
  /// The highest sequence number that is known to be saved under this name, by any process. Once this process has the
  /// name, the next event to publish is the one after it.
  std::optional<std::int64_t> last_sequence() const;
};

// The broker has a weir::Session too, and one program may link both.
inline namespace api {

/// A durable subscriber. Destroying it is like a crash: no callback follows, the session stays on the brokers, and the
/// next process to open it may get the last few events again. close() avoids that.
class Session : public Handle {
 public:
  /// Each of these queues a change, first waiting for room in the window if need be.
  Queued subscribe(SubscriptionId id, std::string_view filter, Tag tag = 0, ChangeOptions options = {});
  Queued modify(SubscriptionId id, std::string_view filter, Tag tag = 0, ChangeOptions options = {});
  Queued unsubscribe(SubscriptionId id, Tag tag = 0);
  Queued change(ChangeOp op, SubscriptionId id, std::string_view filter, Tag tag = 0, ChangeOptions options = {});
  /// Like those, but returns `Queued::full` instead of waiting.
  [[nodiscard]] Queued try_change(ChangeOp op, SubscriptionId id, std::string_view filter, Tag tag = 0,
                                  ChangeOptions options = {});

  /// Asks the broker what the session holds, which includes what earlier processes left. Changes that are unanswered at
  /// the call, or made later, may or may not show. If the session has ended, `on_reply` is called before this returns.
  void subscriptions(std::function<void(Result<HeldFilters>)> on_reply);
  Result<HeldFilters> subscriptions(Timeout timeout = kForever);

  /// For an application that sets `on_checkpoint`, and cannot handle all that is on its way. Stops delivering at once,
  /// and ends when the brokers have stored what had been confirmed at the call. The next process gets exactly the rest.
  /// Waits as close() does, but not for changes, and returns `unavailable` if one is left unanswered.
  /// Without `on_checkpoint` it is the same as close().
  Error stop(Timeout timeout = kForever);

  /// Stops delivering at once and deletes the session from the brokers. Waits as close() does.
  /// If the session had already ended it does nothing, and returns why it ended.
  Error erase(Timeout timeout = kForever);
};

}  // namespace api

/// A connection to a cluster. It keeps one TCP connection to each broker in use, which all its publishers and sessions
/// share. Those keep working if the last copy of the Client is destroyed before them, but the callbacks of its
/// ClientOptions end.
class Client {
 public:
  /// Runs on a thread of its own. Other threads' calls go ahead while it is in a callback, but destroying a publisher,
  /// a session or the client waits for that callback to return.
  explicit Client(ClientOptions options);
  /// Runs when `loop` is polled. Calls that wait poll it meanwhile.
  Client(Loop& loop, ClientOptions options);

  /// These return without waiting for a broker, and requests may be queued straight away.
  Publisher publisher(PublisherOptions options = {});
  Session session(SessionOptions options);

  /// Deletes a session, ending any process that has it open. It succeeds also if there is no such session.
  Error delete_session(std::string name, Timeout timeout = kForever);
  /// The same, except that it fails with `no_such_session` if there was nothing to delete.
  Error delete_existing_session(std::string name, Timeout timeout = kForever);
  /// The same as delete_session(), but it does not wait. `on_ended` is told `closed` if it succeeded. Destroying the
  /// result cancels the deletion, which then either has taken effect or never touches a later session of that name.
  Result<Session> begin_deleting_session(std::string name, std::function<void(const Ending&)> on_ended);

  /// Sends an admin request (docs/internals/wire.md) to the first of the given servers that can be reached.
  void ask(std::string json, Timeout timeout, std::function<void(Result<std::string>)> on_reply);
  Result<std::string> ask(std::string json, Timeout timeout);

  /// A checkpoint between those that `on_checkpoint` is given. One that is taken inside `on_event` or `on_left` stands
  /// for exactly that delivery and those before it, so that events can be confirmed one by one.
  Checkpoint checkpoint();
  /// See ClientOptions::on_checkpoint.
  void confirm(Checkpoint checkpoint);

  /// Stops or resumes reading, answers included. Brokers keep what a session misses, up to the operator's limit.
  void pause_reading(bool paused);

  /// See Handle::abandon().
  void abandon();

 private:
  class Lifetime;

  std::shared_ptr<client::Driver> driver_;
  std::shared_ptr<Lifetime>
      lifetime_;  ///< It is destroyed first, since the callback that it waits for may use `driver_`.
};

}  // namespace weir
