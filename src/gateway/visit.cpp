#include "gateway/visit.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "client/driver.h"
#include "firm/credential.h"

namespace weir::gateway {
namespace {

/// Read in one turn, so that a fast publisher keeps nobody waiting long.
constexpr std::size_t kReadBytes = 64 << 10;
/// An empty buffer keeps no more memory than this.
constexpr std::size_t kKeptBytes = 128 << 10;
constexpr Duration kLinger = 10s;

bool is_only_not_ready() { return errno == EAGAIN || errno == EINTR; }

void trim(Buffer& buffer) {
  if (buffer.empty() && buffer.capacity() > kKeptBytes) buffer.release();
}

class RealClient final : public stomp::Native {
 public:
  RealClient(Commons& commons, ClientOptions options)
      : commons_(commons), driver_(client::Driver::make(commons.reactor, std::move(options))) {
    commons_.descriptors += Commons::kDescriptorsPerClient;
  }
  ~RealClient() override { commons_.descriptors -= Commons::kDescriptorsPerClient; }

  void wake() override { driver_->wake(); }
  client::Core& core() override { return driver_->core(); }

 private:
  Commons& commons_;
  std::shared_ptr<client::Driver> driver_;
};

}  // namespace

Visit::Visit(Commons& commons, os::Descriptor socket, Instant now, std::function<void(Visit&)> on_over)
    : commons_(commons), socket_(std::move(socket)), on_over_(std::move(on_over)), conversation_(*this, now) {
  ++commons_.descriptors;
  ++commons_.figures.connections;
  if (commons_.options.tls) tls_.emplace(commons_.options.tls);
  wake();
}

Visit::~Visit() {
  watch(0);
  --commons_.descriptors;
  --commons_.figures.connections;
}

Instant Visit::turn(Instant now, int readable_fd) {
  // Before the client is judged silent, look: a busy loop may not have got round to its socket.
  if ((readable_fd >= 0 || now >= due_) && watched_ & EPOLLIN) read(now);
  due_ = conversation_.advance(now);
  if (write()) wake();  // There may be checkpoints to confirm now, or room to resume.
  trim(conversation_.line().input());
  trim(conversation_.line().output());

  if (conversation_.is_over() && !linger(now)) return on_over_(*this), kNever;
  const bool listens = !is_drained_ && (conversation_.wants_input() || conversation_.is_over());
  watch((listens ? EPOLLIN : 0u) | (has_to_write() ? EPOLLOUT : 0u));
  return std::min(due_, leave_at_);
}

void Visit::read(Instant now) {
  Buffer& input = commons_.input;
  input.clear();
  const ssize_t count = receive(input);
  if (count > 0) return conversation_.on_received(input.view(), now);
  if (count < 0 && is_only_not_ready()) return;
  is_drained_ = true;
  conversation_.line().on_hung_up();
  if (count < 0) conversation_.line().on_deaf();
  if (tls_ && tls_->peer_is_plain()) tls_.reset(), conversation_.refuse({Code::unauthenticated, "this port needs TLS"});
}

/// Returns as recv() does.
ssize_t Visit::receive(Buffer& into) {
  if (tls_) return tls_->receive(*socket_, into, kReadBytes);
  const ssize_t count = ::recv(*socket_, into.room(kReadBytes), kReadBytes, 0);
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

std::unique_ptr<stomp::Native> Visit::dial(ClientOptions wanted) {
  if (!commons_.has_room_for(Commons::kDescriptorsPerClient)) return ++commons_.figures.turned_away, nullptr;
  ClientOptions options = commons_.options.cluster;
  // Many clients always send a passcode, which means nothing to a cluster without security.
  if (commons_.options.tls) options.credential = std::move(wanted.credential);
  firm_ = firm_of(options.credential);
  options.on_checkpoint = std::move(wanted.on_checkpoint);
  return std::make_unique<RealClient>(commons_, std::move(options));
}

std::string Visit::borrow_name() {
  Commons::Names& names = commons_.names[firm_];
  // Firms with public names share one set of them.
  if (names.spare.empty())
    return fmt::format("stomp-{}-{}{}{}", commons_.options.broker, ++names.made, firm_.empty() ? "" : "-", firm_);
  std::string name = std::move(names.spare.front());
  names.spare.pop_front();
  return name;
}

void Visit::count(stomp::Happening happening) {
  Figures& figures = commons_.figures;
  switch (happening) {
    case stomp::Happening::event_taken:
      return void(++figures.events_taken);
    case stomp::Happening::message_sent:
      return void(++figures.messages_sent);
    case stomp::Happening::error_sent:
      return void(++figures.errors_sent);
  }
}

}  // namespace weir::gateway
