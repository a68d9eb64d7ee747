#include "weir/client.h"

#include <atomic>

#include "client/driver.h"

namespace weir {
namespace {

using client::Channel;
using client::Driver;
using client::PublisherChannel;
using client::Reactor;
using client::SessionChannel;

/// Holds the lock for one call from the application.
class Call {
 public:
  explicit Call(const std::shared_ptr<Driver>& driver) : driver_(*driver), lock_(driver_.reactor().lock()) {}

  client::Core& core() { return driver_.core(); }
  void wake() { driver_.wake(); }
  bool wait(Timeout timeout, const std::function<bool()>& done) { return driver_.reactor().wait(lock_, timeout, done); }

  /// To another thread, a request is unanswered until its callback has returned.
  std::size_t unanswered(const Channel& channel) const {
    return channel.unanswered() + (channel.is_answering() && driver_.reactor().runs_elsewhere());
  }
  bool is_reporting_end(const Channel& channel) const {
    return channel.is_reporting_end() && driver_.reactor().runs_elsewhere();
  }

  /// No callback of the channel is running afterwards, so the application may destroy what those use.
  void release(Channel& channel) {
    core().release(channel);
    driver_.reactor().wait_for_callback(lock_);
  }

  void wait_for_room(const Channel& channel) {
    if (channel.room() == Queued::full) wait(kForever, [&] { return channel.room() != Queued::full; });
  }

  /// The result of flush(), close() or erase(), after a wait that either finished or `timed_out`.
  Error outcome(Channel& channel, bool timed_out) const {
    if (timed_out && !driver_.reactor().may_wait()) return {Code::unavailable, "a callback cannot wait for a broker"};
    if (timed_out) return {Code::unavailable, "still waiting for a broker"};
    if (channel.ended() && channel.ending().code != Code::closed) return channel.ending();
    return channel.take_first_refusal();
  }

  Error wait_for_end(Channel& channel, Timeout timeout) {
    wake();
    return outcome(channel, !wait(timeout, [&] { return channel.ended() && !is_reporting_end(channel); }));
  }

 private:
  Driver& driver_;
  Reactor::Lock lock_;
};

template <class... Callbacks>
void run_without_lock(Reactor& reactor, Callbacks&... callbacks) {
  (reactor.run_without_lock(callbacks), ...);
}

/// Whether a request that comes after the end is lost with nothing to say so. Any end but a close is reported, and a
/// session that is being deleted has no use for changes.
bool is_lost_by_closing(const Channel& channel) {
  if (channel.ended() && channel.ending().code != Code::closed) return false;
  const auto* session = dynamic_cast<const SessionChannel*>(&channel);
  return !session || (!session->temporary() && session->listening());
}

template <class Request>
Queued request_on(const std::shared_ptr<Driver>& driver, Channel& channel, bool waiting, const Request& request) {
  std::optional<Call> call(driver);
  if (waiting) call->wait_for_room(channel);
  call->wake();
  auto* const caller =
      waiting && channel.room() != Queued::yes ? dynamic_cast<Driver*>(Reactor::callers_actor()) : nullptr;
  if (!caller) return request();

  const Queued queued = channel.request_in_callback(request);
  const std::weak_ptr<void> overflow = channel.overflow();
  std::optional<Error> lost;
  if (queued == Queued::ended && is_lost_by_closing(channel)) {
    lost = {Code::invalid_request, "a callback's request was dropped, since " + channel.name() + " had been closed"};
    channel.note_dropped(*lost);
    // A publisher's close() may have returned already, but whatever feeds it has yet to close.
    if (channel.role() != wire::Role::publisher) lost.reset();
  }
  call.reset();  // No thread may hold the locks of two clients.
  const Reactor::Lock lock = caller->reactor().lock();
  if (!overflow.expired()) caller->core().hold_deliveries_during(overflow);
  if (lost) caller->core().note_dropped_by_callback(*lost);
  return queued;
}

Queued publish_on(const std::shared_ptr<Driver>& driver, Channel& channel, bool waiting, EventView event, Tag tag) {
  return request_on(driver, channel, waiting,
                    [&] { return static_cast<PublisherChannel&>(channel).publish(event.bytes(), tag); });
}

Queued change_on(const std::shared_ptr<Driver>& driver, Channel& channel, bool waiting, ChangeOp op, SubscriptionId id,
                 std::string_view filter, Tag tag, ChangeOptions options) {
  prefetch(&channel, sizeof(SessionChannel));  // One session among thousands is seldom in the cache.
  return request_on(driver, channel, waiting,
                    [&] { return static_cast<SessionChannel&>(channel).change(op, id, filter, tag, options); });
}

}  // namespace

// ---- Loop ----

Loop::Loop() : reactor_(std::make_shared<Reactor>()) {}
Loop::~Loop() = default;

void Loop::poll(Timeout timeout) { reactor_->poll(timeout); }
int Loop::fd() const { return reactor_->fd(); }
Timeout Loop::idle_for() const { return reactor_->idle_for(); }

// ---- Handle ----

Handle::Handle(Handle&& other) noexcept
    : driver_(std::move(other.driver_)), channel_(std::exchange(other.channel_, nullptr)) {}

Handle& Handle::operator=(Handle&& other) noexcept {
  Handle replaced(std::move(other));
  std::swap(driver_, replaced.driver_);
  std::swap(channel_, replaced.channel_);
  return *this;
}

Handle::~Handle() {
  if (channel_ && !driver_->reactor().has_lost_its_thread()) Call(driver_).release(*channel_);
}

void Handle::abandon() {
  if (channel_ && !driver_->reactor().has_lost_its_thread()) {
    Call call(driver_);
    call.core().release(*channel_);
    driver_->reactor().leave_callbacks_running();
  }
  channel_ = nullptr;
  driver_.reset();
}

const std::string& Handle::name() const { return channel_->name(); }

std::size_t Handle::unanswered() const { return Call(driver_).unanswered(*channel_); }

bool Handle::ready() const {
  const Call call(driver_);
  return channel_->room() == Queued::yes;
}

Queued Handle::refuse(Error error, Tag tag) {
  return request_on(driver_, *channel_, true, [&] { return channel_->refuse(std::move(error), tag); });
}

Error Handle::flush(Timeout timeout) {
  Call call(driver_);
  const auto is_done = [&] {
    return (channel_->is_open_answered() || channel_->ended()) && call.unanswered(*channel_) == 0 &&
           !call.is_reporting_end(*channel_);
  };
  return call.outcome(*channel_, !call.wait(timeout, is_done));
}

Error Handle::close(Timeout timeout) {
  Call call(driver_);
  channel_->close();
  return call.wait_for_end(*channel_, timeout);
}

// ---- Publisher and Session ----

Queued Publisher::publish(EventView event, Tag tag) { return publish_on(driver_, *channel_, true, event, tag); }

Error Publisher::wait_for_name(Timeout timeout) {
  Call call(driver_);
  call.wake();
  if (!call.wait(timeout, [&] { return channel_->search.ever_opened || channel_->ended(); }))
    return {Code::unavailable, "still waiting for the name"};
  return channel_->ending();
}

std::optional<std::int64_t> Publisher::last_sequence() const {
  const Call call(driver_);
  return static_cast<const PublisherChannel&>(*channel_).last_sequence().value();
}

Queued Publisher::try_publish(EventView event, Tag tag) { return publish_on(driver_, *channel_, false, event, tag); }

Queued Session::subscribe(SubscriptionId id, std::string_view filter, Tag tag, ChangeOptions options) {
  return change_on(driver_, *channel_, true, ChangeOp::subscribe, id, filter, tag, options);
}

Queued Session::modify(SubscriptionId id, std::string_view filter, Tag tag, ChangeOptions options) {
  return change_on(driver_, *channel_, true, ChangeOp::modify, id, filter, tag, options);
}

Queued Session::unsubscribe(SubscriptionId id, Tag tag) {
  return change_on(driver_, *channel_, true, ChangeOp::unsubscribe, id, {}, tag, {});
}

Queued Session::change(ChangeOp op, SubscriptionId id, std::string_view filter, Tag tag, ChangeOptions options) {
  return change_on(driver_, *channel_, true, op, id, filter, tag, options);
}

Queued Session::try_change(ChangeOp op, SubscriptionId id, std::string_view filter, Tag tag, ChangeOptions options) {
  return change_on(driver_, *channel_, false, op, id, filter, tag, options);
}

void Session::subscriptions(std::function<void(Result<HeldFilters>)> on_reply) {
  Error ending;
  {
    Call call(driver_);
    call.wake();
    if (!channel_->ended()) {
      run_without_lock(driver_->reactor(), on_reply);
      return static_cast<SessionChannel&>(*channel_).list(std::move(on_reply));
    }
    ending = channel_->ending();
  }
  on_reply(std::move(ending));
}

Result<HeldFilters> Session::subscriptions(Timeout timeout) {
  Call call(driver_);
  if (channel_->ended()) return channel_->ending();
  const auto reply = std::make_shared<std::optional<Result<HeldFilters>>>();
  static_cast<SessionChannel&>(*channel_).list([reply](Result<HeldFilters> outcome) { *reply = std::move(outcome); });
  call.wake();
  if (call.wait(timeout, [&] { return reply->has_value(); })) return std::move(**reply);
  return call.outcome(*channel_, /*timed_out=*/true);
}

Error Session::stop(Timeout timeout) {
  Call call(driver_);
  call.core().stop(static_cast<SessionChannel&>(*channel_));
  Error outcome = call.wait_for_end(*channel_, timeout);
  if (outcome.code != Code::ok || channel_->never_answered() == 0) return outcome;
  return {Code::unavailable, "a change may not have been made, since the session was stopped before its answer"};
}

Error Session::erase(Timeout timeout) {
  Call call(driver_);
  if (channel_->ended()) return channel_->ending();
  static_cast<SessionChannel&>(*channel_).erase();
  channel_->take_first_refusal();
  return call.wait_for_end(*channel_, timeout);
}

// ---- Client ----

/// The copies of a Client share it, and its publishers and sessions do not. Its end is that of the client's own
/// callbacks.
class Client::Lifetime {
 public:
  Lifetime(std::shared_ptr<Reactor> reactor, ClientOptions options) {
    run_without_lock(*reactor, options.on_checkpoint, options.on_unreachable);
    limit(options.on_checkpoint);
    limit(options.on_unreachable);
    driver = Driver::make(std::move(reactor), std::move(options));
  }
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  ~Lifetime() {
    Reactor& reactor = driver->reactor();
    if (reactor.has_lost_its_thread()) return;
    Reactor::Lock lock = reactor.lock();
    *is_over_ = true;
    if (waits_for_callback) reactor.wait_for_callback(lock);
  }

  std::shared_ptr<Driver> driver;
  std::atomic<bool> waits_for_callback = true;

 private:
  template <class... Arguments>
  void limit(std::function<void(Arguments...)>& callback) {
    if (!callback) return;
    callback = [is_over = is_over_, inner = std::move(callback)](Arguments... arguments) {
      if (!*is_over) inner(arguments...);
    };
  }

  std::shared_ptr<bool> is_over_ = std::make_shared<bool>(false);  ///< The reactor's lock guards it.
};

Client::Client(ClientOptions options) {
  auto reactor = std::make_shared<Reactor>();
  Reactor::start_thread(reactor);
  lifetime_ = std::make_shared<Lifetime>(std::move(reactor), std::move(options));
  driver_ = lifetime_->driver;
}

Client::Client(Loop& loop, ClientOptions options)
    : lifetime_(std::make_shared<Lifetime>(loop.reactor_, std::move(options))) {
  driver_ = lifetime_->driver;
  driver_->work_between_slow_callbacks();
}

void Client::abandon() {
  if (!lifetime_) return;
  lifetime_->waits_for_callback = false;
  lifetime_.reset();
  {
    const Call call(driver_);
    driver_->reactor().leave_callbacks_running();
  }
  driver_.reset();
}

Publisher Client::publisher(PublisherOptions options) {
  run_without_lock(driver_->reactor(), options.on_answer, options.on_status, options.on_ended);
  Publisher publisher;
  publisher.driver_ = driver_;
  publisher.channel_ = &Call(driver_).core().open_publisher(std::move(options));
  return publisher;
}

Session Client::session(SessionOptions options) {
  run_without_lock(driver_->reactor(), options.on_event, options.on_answer, options.on_status, options.on_ended,
                   options.on_waiting, options.on_snapshot, options.on_snapshot_end, options.on_left,
                   options.on_caught_up);
  Session session;
  session.driver_ = driver_;
  session.channel_ = &Call(driver_).core().open_session(std::move(options));
  return session;
}

Error Client::delete_session(std::string name, Timeout timeout) {
  Error outcome = delete_existing_session(std::move(name), timeout);
  return outcome.code == Code::no_such_session ? Error{} : outcome;
}

Error Client::delete_existing_session(std::string name, Timeout timeout) {
  Result<Session> deletion = begin_deleting_session(std::move(name), {});
  if (!deletion) return deletion.error();
  Call call(driver_);
  // Destroying the handle would wait for any running callback, however short the timeout.
  Channel& channel = *std::exchange(deletion->channel_, nullptr);
  Error outcome = call.wait_for_end(channel, timeout);
  if (channel.search.found_no_session) outcome = {Code::no_such_session, "there is no session of that name"};
  call.core().release(channel);
  return outcome;
}

Result<Session> Client::begin_deleting_session(std::string name, std::function<void(const Ending&)> on_ended) {
  if (name.empty()) return Error{Code::invalid_name, "a session's name cannot be empty"};
  run_without_lock(driver_->reactor(), on_ended);
  Session deletion;
  deletion.driver_ = driver_;
  Call call(driver_);
  SessionChannel& channel = call.core().open_session({.name = std::move(name), .on_ended = std::move(on_ended)});
  channel.erase_by_name();
  deletion.channel_ = &channel;
  return deletion;
}

void Client::ask(std::string json, Timeout timeout, std::function<void(Result<std::string>)> on_reply) {
  run_without_lock(driver_->reactor(), on_reply);
  Call(driver_).core().ask(std::move(json), timeout, std::move(on_reply));
}

Result<std::string> Client::ask(std::string json, Timeout timeout) {
  Call call(driver_);
  const auto reply = std::make_shared<std::optional<Result<std::string>>>();
  call.core().ask(std::move(json), timeout, [reply](Result<std::string> outcome) { *reply = std::move(outcome); });
  if (call.wait(kForever, [&] { return reply->has_value(); })) return std::move(**reply);
  return Error{Code::unavailable, "a callback cannot wait for a reply"};
}

Checkpoint Client::checkpoint() {
  const Call call(driver_);
  return driver_->checkpoint();
}

void Client::confirm(Checkpoint checkpoint) {
  const Call call(driver_);
  driver_->confirm(checkpoint);
}

void Client::pause_reading(bool paused) { Call(driver_).core().pause_reading(paused); }

}  // namespace weir
