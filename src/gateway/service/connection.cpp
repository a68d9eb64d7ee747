#include "gateway/service/connection.h"

#include <linux/sockios.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <random>

#include "client/driver.h"
#include "core/tenant/credential.h"
#include "runtime/os/process.h"

namespace weir::gateway {
namespace {

/// At most this much is read in one turn, so that a fast publisher does not delay others.
constexpr std::size_t kReadBytes = 64 << 10;
/// This is enough for a WebSocket handshake and a CONNECT frame. A client that sends more before it has authenticated
/// is disconnected.
constexpr std::size_t kMostUnauthenticatedBytes = 3 * stomp::kUnauthenticatedLimits.head_bytes;
/// A native client's connections to a broker or two, and the other end of one of them.
constexpr std::size_t kDescriptorsPerClient = 2;
/// What an idle connection or native client is reckoned to take, with its TLS state and spare buffers.
constexpr std::size_t kIdleBytes = 32 << 10;
constexpr Duration kLinger = 10s;
/// No event tells of a TCP acknowledgement, so the socket is polled, and less often the longer that takes.
constexpr Duration kShortestPoll = 1ms, kLongestPoll = 500ms;
/// Perl's client takes 8 KiB from its TLS library, and PHP's 4 KiB, and then each waits for the socket. The rest of a
/// longer record would lie unread until the next came.
constexpr std::size_t kTlsRecordBytes = 4 << 10;

bool should_retry() { return errno == EAGAIN || errno == EINTR; }

class DriverClient final : public stomp::NativeClient, private client::Reactor::Supervisor {
 public:
  /// It is counted in `count`, and takes part in `check`, for as long as it lives.
  DriverClient(std::shared_ptr<client::Driver> driver, Supervisor& connection, TimeShare& time, ConnectionCheck& check,
               std::uint64_t& count)
      : driver_(std::move(driver)), connection_(connection), time_(time), check_(check), reservation_(count, 1) {
    check_.add(*driver_);
    driver_->set_supervisor(*this);
  }
  ~DriverClient() override {
    check_.remove(*driver_);
    time_.forget(*driver_);
  }

  void wake() override { driver_->wake(); }
  client::Core& core() override { return driver_->core(); }
  std::size_t buffered_bytes() const override { return driver_->buffered_bytes(); }
  std::size_t arriving_bytes() const override { return driver_->arriving_bytes(); }
  std::size_t dedup_table_bytes() const override { return driver_->dedup_table_bytes(); }
  void ask_before_reading(std::function<bool()> may_read) override { driver_->ask_before_reading(std::move(may_read)); }
  void after_each_turn(std::function<void()> callback) override { after_turn_ = std::move(callback); }

 private:
  bool may_run(client::Reactor::Actor& actor) override { return connection_.may_run(actor); }
  void on_ran(Duration taken) override {
    if (after_turn_) after_turn_();
    connection_.on_ran(taken);
  }

  std::shared_ptr<client::Driver> driver_;
  Supervisor& connection_;
  std::function<void()> after_turn_;
  TimeShare& time_;
  ConnectionCheck& check_;
  MemoryReservation reservation_;
};

}  // namespace

Connection::Connection(SharedState& shared, accept::BySource::Id id, accept::AcceptedConnection& accepted, Instant now,
                       Owner owner)
    : shared_(shared),
      id_(id),
      source_(accepted.source),
      socket_(std::move(accepted.socket)),
      tls_(std::move(accepted.tls)),
      owner_(std::move(owner)),
      protocol_(*this, now) {
  ++shared_.metrics.connections;
  shared_.unauthenticated.add(source_, id_);
  set_supervisor(*this);
  if (tls_) tls_->limit_records(kTlsRecordBytes);
  if (shared_.options.web_policy) protocol_.transport().restrict_pages(*shared_.options.web_policy);
  protocol_.on_received(accepted.bytes, now);
  wake();
}

Connection::~Connection() {
  watch(0);
  time_share().forget(*this);
  shared_.unauthenticated.remove(source_, id_);
  if (tenant_) {
    tenant_->connections.erase(this);
    shared_.tenants.charge(*tenant_, *this, {}, Instant::clock::now());
  }
  --shared_.metrics.connections;
}

void Connection::on_ran(Duration taken) {
  time_share().spend(taken);
  charge();
}

Instant Connection::turn(Instant now, int readable_fd) {
  // Read before checking a deadline, since a busy loop may not yet have noticed that the client sent something.
  if ((readable_fd >= 0 || now >= due_) && watched_ & EPOLLIN) read(now);
  due_ = protocol_.advance(now);
  if (write()) {
    wake();  // There may be checkpoints to confirm now, or room for more messages.
  } else {
    protocol_.transport().trim();
  }
  const Instant poll_due = track_delivery(now);
  if (protocol_.has_said_all()) end_output_once_sent();

  const bool has_sent_too_much = !tenant_ && unauthenticated_bytes_ > kMostUnauthenticatedBytes && !on_auth_result_;
  if (has_sent_too_much || (protocol_.is_over() && !linger(now))) {
    owner_.on_over();
    return kNever;
  }
  const bool wants_to_read = !is_input_ended_ && (protocol_.wants_input() || protocol_.is_over());
  watch((wants_to_read ? EPOLLIN : 0u) | (has_to_write() ? EPOLLOUT : 0u));
  return std::min({due_, poll_due, close_at_});
}

void Connection::read(Instant now) {
  Buffer& input = shared_.input;
  input.clear();
  const ssize_t count = receive(input);
  if (count > 0) heard_at_ = now;
  if (count > 0 && !tenant_) unauthenticated_bytes_ += count;
  if (count > 0) return protocol_.on_received(input.view(), now);
  if (count < 0 && should_retry()) return;
  is_input_ended_ = true;
  protocol_.transport().on_hung_up();
  if (count < 0) protocol_.transport().abort_output();
}

bool Connection::has_unread_input() const {
  int bytes = 0;
  return !is_input_ended_ && ::ioctl(*socket_, SIOCINQ, &bytes) == 0 && bytes > 0;
}

/// Returns as recv() does.
ssize_t Connection::receive(Buffer& into) {
  const std::size_t most = tenant_ ? kReadBytes : stomp::kUnauthenticatedLimits.head_bytes;
  if (tls_) return tls_->receive(*socket_, into, most);
  const ssize_t count = ::recv(*socket_, into.room(most), most, 0);
  if (count > 0) into.commit(count);
  return count;
}

/// Returns the number of bytes sent, or -1 if the connection is broken.
ssize_t Connection::send(Buffer& from) {
  if (tls_) return tls_->send(*socket_, from);
  const ssize_t count = ::send(*socket_, from.data(), from.size(), MSG_NOSIGNAL);
  if (count < 0) return should_retry() ? 0 : -1;
  from.consume(count);
  return count;
}

bool Connection::has_to_write() {
  const Buffer& output = protocol_.transport().output();
  return !is_output_ended_ && (tls_ ? tls_->has_to_send(output) : !output.empty());
}

/// Returns whether anything changed.
bool Connection::write() {
  if (!has_to_write()) return false;
  stomp::Transport& transport = protocol_.transport();
  const ssize_t count = send(transport.output());
  if (count < 0) {
    is_output_ended_ = true;
    transport.abort_output();
  } else {
    socket_bytes_ += count;
  }
  return count != 0;
}

/// Finds out how much of the output the client's TCP has acknowledged. The rest is still on this machine, and would be
/// lost with the broker or with a reset. Returns when to look again.
Instant Connection::track_delivery(Instant now) {
  if (!protocol_.awaits_reader() && !protocol_.is_over()) {
    acknowledged_at_ = kNever;
    return kNever;
  }
  int queued = 0;
  if (::ioctl(*socket_, SIOCOUTQ, &queued) != 0) queued = std::numeric_limits<int>::max();
  const std::uint64_t acknowledged = socket_bytes_ - std::min<std::uint64_t>(socket_bytes_, queued);
  if (acknowledged > acknowledged_bytes_ || acknowledged_at_ == kNever) acknowledged_at_ = now;
  acknowledged_bytes_ = std::max(acknowledged_bytes_, acknowledged);

  std::size_t in_flight = queued + (tls_ ? tls_->outgoing().size() : 0);
  // The client can read none of a TLS record until it has all of it.
  if (tls_ && in_flight > 0) in_flight += kTlsRecordBytes;
  if (protocol_.transport().on_in_flight(in_flight)) wake();
  if (in_flight == 0) return kNever;

  // A socket that is not being read or written would not tell us that it has been reset.
  int error = 0;
  socklen_t size = sizeof error;
  const bool is_being_read = !is_input_ended_ && protocol_.wants_input();
  if (!is_being_read && ::getsockopt(*socket_, SOL_SOCKET, SO_ERROR, &error, &size) == 0 &&
      (error == EPIPE || error == ECONNRESET || error == ETIMEDOUT)) {
    is_output_ended_ = true;
    protocol_.transport().abort_output();
    wake();
  }
  return now + std::clamp((now - acknowledged_at_) / 4, kShortestPoll, kLongestPoll);
}

void Connection::end_output_once_sent() {
  if (tls_ && !has_to_write() && !is_output_ended_) {
    tls_->close();
    write();
  }
  if (has_to_write() || is_output_ended_) return;
  is_output_ended_ = true;
  ::shutdown(*socket_, SHUT_WR);
}

/// Waits for the client to close first, and returns false when the wait is over. Input to a closed socket resets it,
/// and the client might then never see its last frames. A client that is still reading them is given all the time that
/// it needs, unless it has been refused.
bool Connection::linger(Instant now) {
  over_at_ = std::min(over_at_, now);
  close_at_ = std::max(over_at_, acknowledged_at_) + kLinger;
  if (tenant_ && !protocol_.has_failed()) {
    if (has_to_write() || acknowledged_bytes_ < socket_bytes_) close_at_ += stomp::kSlowReaderTimeout;
    close_at_ = std::max(close_at_, heard_at_ + std::max(kLinger, protocol_.allowed_silence()));
  }
  return now < close_at_ && !(is_output_ended_ && is_input_ended_);
}

void Connection::watch(std::uint32_t events) {
  shared_.reactor->watch(*socket_, *this, watched_, events);
  watched_ = events;
}

void Connection::authenticate(const std::string& credential, std::function<void(const Error&)> done) {
  // Many clients always send a passcode, which means nothing to a cluster without security.
  if (!shared_.options.tls) return done(join_tenant());
  claimed_tenant_ = tenant_of(credential);
  on_auth_result_ = std::move(done);
  owner_.authenticate(credential);
}

void Connection::on_auth_result(const Error& result) {
  const Error outcome = result.code == Code::ok ? join_tenant() : result;
  if (outcome.code != Code::ok) {
    if (const auto line = shared_.refusal_log_limiter.pass(outcome.message, Instant::clock::now()))
      os::log("stomp_client_refused", *line + " (from " + os::remote_host(socket_) + ")");
  }
  std::exchange(on_auth_result_, nullptr)(outcome);
}

/// A connection that is refused still counts as unauthenticated, so that the tenant is not charged while it lingers.
Error Connection::join_tenant() {
  TenantState& tenant = shared_.tenants.named(claimed_tenant_);
  // The connection is of no use without its first native client.
  if (Error error = shared_.tenants.check_room(tenant, 1 + kDescriptorsPerClient, 2 * kIdleBytes);
      error.code != Code::ok) {
    ++shared_.metrics.refused;
    return error;
  }
  time_share().forget(*this);
  shared_.unauthenticated.remove(source_, id_);
  tenant_ = &tenant;
  tenant.connections.insert(this);
  charge();
  return {};
}

Error Connection::check_room(std::size_t descriptors, std::size_t kept_bytes) {
  charge();
  Error error = shared_.tenants.check_room(*tenant_, descriptors, kept_bytes);
  shared_.metrics.refused += error.code != Code::ok;
  return error;
}

void Connection::charge() {
  if (!tenant_) return;
  const std::size_t buffered = protocol_.buffered_bytes() + (tls_ ? tls_->outgoing().bytes_held() : 0);
  Usage now{.descriptors = 1 + native_clients_ * kDescriptorsPerClient,
            .kept_bytes = (1 + native_clients_) * kIdleBytes + protocol_.kept_bytes(),
            .idle_connections = protocol_.is_idle()};
  // Buffers that survive shedding are freed when the connection ends. Until then they count as kept memory, which
  // limits the tenant's new connections but does not slow its existing ones. So do those that must not be shed.
  if (is_shed_ || protocol_.keeps_sends()) {
    now.kept_bytes += buffered;
  } else {
    now.buffered_bytes += buffered;
  }
  shared_.tenants.charge(*tenant_, *this, now, Instant::clock::now());
}

void Connection::shed(const Error& why) {
  is_shed_ = true;
  protocol_.shed(why);
  charge();
  ++shared_.metrics.dropped_for_memory;
  const std::string whose = tenant_->name.empty() ? "" : tenant_->name + ": ";
  if (const auto line = shared_.shed_log_limiter.pass(whose + why.message, Instant::clock::now()))
    os::log("stomp_connection_dropped", *line);
}

Result<std::unique_ptr<stomp::NativeClient>> Connection::dial(ClientOptions wanted) {
  if (Error error = check_room(kDescriptorsPerClient, kIdleBytes); error.code != Code::ok) return error;
  ClientOptions options = shared_.options.cluster;
  if (shared_.options.tls) {
    options.credential = std::move(wanted.credential);
    options.session_suffix.insert(0, credential_suffix(hash_of(options.credential)));
  }
  options.on_checkpoint = std::move(wanted.on_checkpoint);
  std::shared_ptr<client::Driver> driver = client::Driver::make(shared_.reactor, std::move(options));
  driver->set_idle_buffer_limit(stomp::kSpareBytes);
  Supervisor& supervisor = *this;
  return std::unique_ptr<stomp::NativeClient>(std::make_unique<DriverClient>(
      std::move(driver), supervisor, tenant_->time, shared_.connection_check, native_clients_));
}

/// It is random, since a count would repeat after a restart, and would tell a tenant of the others' connections.
std::string Connection::make_connection_id() {
  std::random_device random;
  return fmt::format("{}-{:08x}{:08x}", shared_.options.broker, random(), random());
}

std::string Connection::borrow_name() {
  // Tenants with public names share one set of them.
  if (tenant_->spare_names.empty()) {
    ++tenant_->names_made;
    return fmt::format("stomp-{}-{}{}{}", shared_.options.broker, tenant_->names_made, tenant_->name.empty() ? "" : "-",
                       tenant_->name);
  }
  std::string name = std::move(tenant_->spare_names.front());
  tenant_->spare_names.pop_front();
  return name;
}

void Connection::on_sends_given_up(std::size_t count) {
  const std::string whose = tenant_->name.empty() ? "" : tenant_->name + ": ";
  const std::string text = fmt::format("{}{} SENDs may not have been saved", whose, count);
  if (const auto line = shared_.given_up_log_limiter.pass(text, Instant::clock::now()))
    os::log("stomp_sends_given_up", *line);
}

void Connection::count(stomp::Counter counter) {
  Metrics& metrics = shared_.metrics;
  switch (counter) {
    case stomp::Counter::event_taken:
      ++metrics.events_taken;
      break;
    case stomp::Counter::message_sent:
      ++metrics.messages_sent;
      break;
    case stomp::Counter::error_sent:
      ++metrics.errors_sent;
      break;
  }
}

}  // namespace weir::gateway
