#include "gateway/service/visit.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "client/driver.h"
#include "core/tenant/credential.h"
#include "runtime/os/process.h"

namespace weir::gateway {
namespace {

/// Read in one turn, so that a fast publisher keeps nobody waiting long.
constexpr std::size_t kReadBytes = 64 << 10;
/// Room for a WebSocket's handshake and a CONNECT frame. A stranger who sends more is hung up on.
constexpr std::size_t kMostBytesFromStranger = 3 * stomp::kStrangerLimits.head_bytes;
/// A native client's connections to a broker or two, and the other end of one of them.
constexpr std::size_t kDescriptorsPerClient = 2;
/// What an idle connection or native client is reckoned to take, with its TLS state and spare buffers.
constexpr std::size_t kIdleBytes = 32 << 10;
constexpr Duration kLinger = 10s;

bool is_only_not_ready() { return errno == EAGAIN || errno == EINTR; }

class RealClient final : public stomp::Native {
 public:
  /// It is counted in `count` for as long as it lives.
  RealClient(std::shared_ptr<client::Driver> driver, TimeShare& time, std::uint64_t& count)
      : driver_(std::move(driver)), time_(time), reservation_(count, 1) {}
  ~RealClient() override { time_.forget(*driver_); }

  void wake() override { driver_->wake(); }
  client::Core& core() override { return driver_->core(); }
  std::size_t buffered_bytes() const override { return driver_->buffered_bytes(); }
  std::size_t arriving_bytes() const override { return driver_->arriving_bytes(); }
  std::size_t dedup_table_bytes() const override { return driver_->dedup_table_bytes(); }
  void ask_before_reading(std::function<bool()> may_read) override { driver_->ask_before_reading(std::move(may_read)); }

 private:
  std::shared_ptr<client::Driver> driver_;
  TimeShare& time_;
  MemoryReservation reservation_;
};

}  // namespace

Visit::Visit(Commons& commons, accept::BySource::Id id, accept::Arrival& arrival, Instant now, Owner owner)
    : commons_(commons),
      id_(id),
      source_(arrival.source),
      socket_(std::move(arrival.socket)),
      tls_(std::move(arrival.tls)),
      owner_(std::move(owner)),
      conversation_(*this, now) {
  ++commons_.metrics.connections;
  commons_.strangers.add(source_, id_);
  set_supervisor(*this);
  conversation_.on_received(arrival.bytes, now);
  wake();
}

Visit::~Visit() {
  watch(0);
  time_share().forget(*this);
  commons_.strangers.remove(source_, id_);
  if (tenant_) {
    tenant_->holders.erase(this);
    commons_.tenants.charge(*tenant_, *this, {}, Instant::clock::now());
  }
  --commons_.metrics.connections;
}

void Visit::on_ran(Duration taken) {
  time_share().spend(taken);
  charge();
}

Instant Visit::turn(Instant now, int readable_fd) {
  // Before the client is judged silent, look: a busy loop may not have got round to its socket.
  if ((readable_fd >= 0 || now >= due_) && watched_ & EPOLLIN) read(now);
  due_ = conversation_.advance(now);
  if (write()) {
    wake();  // There may be checkpoints to confirm now, or room for more messages.
  } else {
    conversation_.line().trim();
  }

  const bool has_said_too_much = !tenant_ && bytes_from_stranger_ > kMostBytesFromStranger && !on_verdict_;
  if (has_said_too_much || (conversation_.is_over() && !linger(now))) {
    owner_.on_over();
    return kNever;
  }
  const bool listens = !is_drained_ && (conversation_.wants_input() || conversation_.is_over());
  watch((listens ? EPOLLIN : 0u) | (has_to_write() ? EPOLLOUT : 0u));
  return std::min(due_, leave_at_);
}

void Visit::read(Instant now) {
  Buffer& input = commons_.input;
  input.clear();
  const ssize_t count = receive(input);
  if (count > 0 && !tenant_) bytes_from_stranger_ += count;
  if (count > 0) return conversation_.on_received(input.view(), now);
  if (count < 0 && is_only_not_ready()) return;
  is_drained_ = true;
  conversation_.line().on_hung_up();
  if (count < 0) conversation_.line().on_deaf();
}

/// Returns as recv() does.
ssize_t Visit::receive(Buffer& into) {
  const std::size_t most = tenant_ ? kReadBytes : stomp::kStrangerLimits.head_bytes;
  if (tls_) return tls_->receive(*socket_, into, most);
  const ssize_t count = ::recv(*socket_, into.room(most), most, 0);
  if (count > 0) into.commit(count);
  return count;
}

/// Returns how many bytes went, or -1 if none ever will.
ssize_t Visit::send(Buffer& from) {
  if (tls_) return tls_->send(*socket_, from);
  const ssize_t count = ::send(*socket_, from.data(), from.size(), MSG_NOSIGNAL);
  if (count < 0) return is_only_not_ready() ? 0 : -1;
  from.consume(count);
  return count;
}

bool Visit::has_to_write() {
  const Buffer& output = conversation_.line().output();
  return !is_shut_ && (tls_ ? tls_->has_to_send(output) : !output.empty());
}

/// Returns whether anything changed.
bool Visit::write() {
  if (!has_to_write()) return false;
  stomp::Line& line = conversation_.line();
  const ssize_t count = send(line.output());
  if (count < 0) is_shut_ = true;
  count < 0 ? line.on_deaf() : line.on_sent(tls_ ? tls_->outgoing().size() : 0);
  return count != 0;
}

/// Closing a socket with input unread resets it, and the client might never see its ERROR. So let it close first.
bool Visit::linger(Instant now) {
  leave_at_ = std::min(leave_at_, now + kLinger);
  if (!has_to_write() && !std::exchange(is_shut_, true)) ::shutdown(*socket_, SHUT_WR);
  return now < leave_at_ && !(is_shut_ && is_drained_);
}

void Visit::watch(std::uint32_t events) {
  commons_.reactor->watch(*socket_, *this, std::exchange(watched_, events), events);
}

void Visit::authenticate(const std::string& credential, std::function<void(const Error&)> verdict) {
  // Many clients always send a passcode, which means nothing to a cluster without security.
  if (!commons_.options.tls) return verdict(join_tenant());
  claimed_tenant_ = tenant_of(credential);
  on_verdict_ = std::move(verdict);
  owner_.authenticate(credential);
}

void Visit::on_verdict(const Error& verdict) {
  const Error outcome = verdict.code == Code::ok ? join_tenant() : verdict;
  if (outcome.code != Code::ok) {
    if (const auto line = commons_.refusal_lines.pass(outcome.message, Instant::clock::now()))
      os::log("stomp_client_refused", *line);
  }
  std::exchange(on_verdict_, nullptr)(outcome);
}

/// One that is refused stays a stranger, so that the tenant is not charged while it lingers.
Error Visit::join_tenant() {
  TenantUse& tenant = commons_.tenants.named(claimed_tenant_);
  // The connection is of no use without its first native client.
  if (Error error = commons_.tenants.check_room(tenant, 1 + kDescriptorsPerClient, 2 * kIdleBytes);
      error.code != Code::ok) {
    ++commons_.metrics.turned_away;
    return error;
  }
  time_share().forget(*this);
  commons_.strangers.remove(source_, id_);
  tenant_ = &tenant;
  tenant.holders.insert(this);
  charge();
  return {};
}

Error Visit::check_room(std::size_t descriptors, std::size_t kept_bytes) {
  charge();
  Error error = commons_.tenants.check_room(*tenant_, descriptors, kept_bytes);
  commons_.metrics.turned_away += error.code != Code::ok;
  return error;
}

void Visit::charge() {
  if (!tenant_) return;
  const std::size_t buffered = conversation_.buffered_bytes() + (tls_ ? tls_->outgoing().bytes_held() : 0);
  Holdings now{.descriptors = 1 + native_clients_ * kDescriptorsPerClient,
               .kept_bytes = (1 + native_clients_) * kIdleBytes + conversation_.kept_bytes()};
  // What it could not shed goes when it does. Until then that limits the tenant's new connections, and slows no others.
  (is_shed_ ? now.kept_bytes : now.buffered_bytes) += buffered;
  commons_.tenants.charge(*tenant_, *this, now, Instant::clock::now());
}

void Visit::shed(const Error& why) {
  is_shed_ = true;
  conversation_.shed(why);
  charge();
  ++commons_.metrics.cut_for_memory;
  const std::string whose = tenant_->name.empty() ? "" : tenant_->name + ": ";
  if (const auto line = commons_.shed_lines.pass(whose + why.message, Instant::clock::now()))
    os::log("stomp_connection_dropped", *line);
}

Result<std::unique_ptr<stomp::Native>> Visit::dial(ClientOptions wanted) {
  if (Error error = check_room(kDescriptorsPerClient, kIdleBytes); error.code != Code::ok) return error;
  ClientOptions options = commons_.options.cluster;
  if (commons_.options.tls) options.credential = std::move(wanted.credential);
  options.on_checkpoint = std::move(wanted.on_checkpoint);
  options.on_unreachable = [&stalls = commons_.metrics.stalls](std::string_view address, std::string_view reason) {
    stalls.note(address, reason, Instant::clock::now());
  };
  std::shared_ptr<client::Driver> driver = client::Driver::make(commons_.reactor, std::move(options));
  driver->set_idle_buffer_limit(stomp::kSpareBytes);
  driver->set_supervisor(*this);
  return std::unique_ptr<stomp::Native>(
      std::make_unique<RealClient>(std::move(driver), tenant_->time, native_clients_));
}

std::string Visit::borrow_name() {
  // Tenants with public names share one set of them.
  if (tenant_->spare_names.empty()) {
    return fmt::format("stomp-{}-{}{}{}", commons_.options.broker, ++tenant_->names_made,
                       tenant_->name.empty() ? "" : "-", tenant_->name);
  }
  std::string name = std::move(tenant_->spare_names.front());
  tenant_->spare_names.pop_front();
  return name;
}

void Visit::count(stomp::Happening happening) {
  Metrics& metrics = commons_.metrics;
  switch (happening) {
    case stomp::Happening::event_taken:
      return void(++metrics.events_taken);
    case stomp::Happening::message_sent:
      return void(++metrics.messages_sent);
    case stomp::Happening::error_sent:
      return void(++metrics.errors_sent);
  }
}

}  // namespace weir::gateway
