#include "runtime/http/client.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <map>
#include <thread>

#include "runtime/dns/resolver.h"
#include "runtime/http/transport.h"
#include "runtime/os/process.h"
#include "runtime/os/socket.h"

namespace weir::http {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using boost::system::error_code;

struct Client::State {
  asio::io_context io{1};
  std::optional<os::Endpoint> source;
  tls::Context tls;
  bool may_be_plain = false;
  dns::Resolver resolver;
  /// The connections to one server. They are made one at a time, since a request that waits can often reuse one.
  struct Pool {
    std::vector<std::unique_ptr<Transport>> idle;
    std::deque<std::weak_ptr<Exchange>> waiting;
    const Exchange* connecting = nullptr;
    std::size_t abandoned = 0;
  };
  std::map<std::string, Pool> pools;
  std::map<std::string, std::optional<std::chrono::seconds>> validity_left;
  std::thread thread;
};

/// One request and its response. Its pending completion handlers keep it alive.
class Client::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(State& state, Request request, Done done)
      : state_(state),
        pool_(state.pools[request.server.text()]),
        request_(std::move(request)),
        done_(std::move(done)),
        timer_(state.io) {
    message_.method(request_.body.empty() || request_.is_get ? beast::http::verb::get : beast::http::verb::post);
    message_.target(request_.target);
    message_.set(beast::http::field::host, request_.server.text());
    // Unless it may close the connection, etcd drops whatever it has not read of a request when it begins to answer.
    message_.keep_alive(!request_.on_line);
    message_.body() = std::move(request_.body);
    message_.prepare_payload();
    parser_.body_limit(std::numeric_limits<std::uint64_t>::max());
  }

  void start() {
    if (over_) return;
    timer_.expires_at(request_.timeout == Duration::zero() ? kNever : Instant::clock::now() + request_.timeout);
    timer_.async_wait([self = shared_from_this()](error_code) { self->time_out(); });
    pool_.waiting.push_back(weak_from_this());
    serve_waiting();
  }

  /// Nobody wants the response any more. The exchange goes on for a while, so that its connection can be used again.
  /// Otherwise a server that is slow would be made to do more handshakes, and so become slower.
  void abandon() {
    if (over_ || is_abandoned_) return;
    if (!is_connected_ || request_.on_line || pool_.abandoned == kMostIdle) return end();
    is_abandoned_ = true;
    ++pool_.abandoned;
    timer_.expires_after(kAbandonedFor);
    timer_.async_wait([self = shared_from_this()](error_code) { self->fail(); });
  }

 private:
  static constexpr std::size_t kMostIdle = 4;
  static constexpr Duration kAbandonedFor = 5s;

  void end() {
    over_ = true;
    pool_.abandoned -= is_abandoned_;
    timer_.cancel();
    error_code ignored;
    if (socket_) socket_->socket().close(ignored);
    stop_connecting();
  }

  std::optional<os::Endpoint> endpoint_at(const std::string& numeric_host) const {
    return os::Endpoint::numeric({numeric_host, request_.server.port});
  }

  void take_connection() {
    if (!pool_.idle.empty()) {
      socket_ = std::move(pool_.idle.back());
      pool_.idle.pop_back();
      is_connected_ = was_idle_ = true;
      return write();
    }
    pool_.connecting = this;
    if (const auto endpoint = endpoint_at(state_.resolver.known(request_.server.host))) return connect(endpoint);
    state_.resolver.resolve(request_.server.host, [&io = state_.io, weak = weak_from_this()](const std::string& found) {
      asio::post(io, [weak, found] {
        if (const auto self = weak.lock(); self && !self->over_) self->connect(self->endpoint_at(found));
      });
    });
  }

  void stop_connecting() {
    if (pool_.connecting == this) pool_.connecting = nullptr;
    asio::post(state_.io, [self = shared_from_this()] { self->serve_waiting(); });
  }

  void serve_waiting() {
    while (!pool_.waiting.empty() && (!pool_.idle.empty() || !pool_.connecting)) {
      const auto next = pool_.waiting.front().lock();
      pool_.waiting.pop_front();
      if (next && !next->over_) next->take_connection();
    }
  }

  void finish(int status, std::string_view body) {
    end();
    if (!is_abandoned_) done_(status, body);
  }

  void time_out() {
    if (over_ || is_abandoned_) return;
    if (was_idle_) pool_.idle.clear();  // They may all have been cut in silence.
    abandon();
    done_(0, {});
  }

  void keep_connection() {
    if (pool_.idle.size() < kMostIdle) pool_.idle.push_back(std::move(socket_));
  }

  /// A completion handler that goes on to `step` if all is well.
  auto then(void (Exchange::*step)()) {
    return [self = shared_from_this(), step](error_code failure, std::size_t = 0) {
      if (failure || self->over_) return self->fail();
      ((*self).*step)();
    };
  }

  void connect(const std::optional<os::Endpoint>& target) {
    target_ = target;
    os::Descriptor made = target ? os::socket_toward(*target, state_.source) : os::Descriptor();
    if (!made) return fail();
    tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), target->get(), target->length);
    error_code failure;
    socket_ = std::make_unique<Transport>(tcp::socket(state_.io));
    if (socket_->socket().assign(endpoint.protocol(), *made, failure)) return fail();
    made.release();
    socket_->socket().async_connect(endpoint, then(&Exchange::secure));
  }

  void secure() {
    is_connected_ = true;
    if (is_plain_ || !state_.tls) return write();
    socket_->secure(state_.tls, request_.server.host, [self = shared_from_this()](error_code failure) {
      if (!failure || self->over_ || !self->state_.may_be_plain) return self->then(&Exchange::write)(failure);
      // The socket must outlive this call, which its own operation makes.
      asio::post(self->state_.io, [self] { self->connect_without_tls(); });
    });
  }

  void connect_without_tls() {
    if (over_) return;
    is_plain_ = true;
    connect(target_);
  }

  void write() {
    stop_connecting();
    if (!is_abandoned_) return beast::http::async_write(*socket_, message_, then(&Exchange::read));
    keep_connection();
    end();
  }

  void read() {
    input_.reserve(16 << 10);  // Beast reads no more at a time than the buffer has room for.
    beast::http::async_read_some(*socket_, input_, parser_, then(&Exchange::on_read));
  }

  void on_read() {
    if (request_.on_line) report_lines();
    if (over_) return;
    if (!parser_.is_done()) return read();
    state_.validity_left[request_.server.text()] = socket_->peer_validity_left();
    if (parser_.keep_alive()) keep_connection();
    finish(parser_.get().result_int(), parser_.get().body());
  }

  void report_lines() {
    std::string& body = parser_.get().body();
    std::size_t start = 0;
    while (!over_) {
      const std::size_t stop = body.find('\n', start);
      if (stop == body.npos) break;
      request_.on_line(std::string_view(body).substr(start, stop - start));
      start = stop + 1;
    }
    body.erase(0, start);
  }

  void fail() {
    if (over_) return;
    pool_.idle.clear();  // They are likely to be dead too.
    finish(0, {});
  }

  State& state_;
  State::Pool& pool_;
  Request request_;
  Done done_;
  std::optional<os::Endpoint> target_;
  std::unique_ptr<Transport> socket_;
  asio::steady_timer timer_;
  beast::http::request<beast::http::string_body> message_;
  beast::flat_buffer input_;
  beast::http::response_parser<beast::http::string_body> parser_;
  bool over_ = false, is_abandoned_ = false, is_connected_ = false, was_idle_ = false, is_plain_ = false;
};

Client::Client(std::optional<os::Endpoint> source, tls::Context tls, bool may_be_plain)
    : state_(std::make_unique<State>()) {
  state_->may_be_plain = may_be_plain;
  state_->source = source;
  state_->tls = std::move(tls);
  state_->thread = std::thread([&io = state_->io] {
    os::name_this_thread("weir-http-out");
    const auto keep_running = asio::make_work_guard(io);
    io.run();
  });
}

Client::~Client() { stop(); }

std::optional<std::chrono::seconds> Client::validity_left_at(const os::Address& server) const {
  const auto found = state_->validity_left.find(server.text());
  return found == state_->validity_left.end() ? std::nullopt : found->second;
}

void Client::stop() {
  state_->io.stop();
  if (state_->thread.joinable()) state_->thread.join();
}

void Client::run(std::function<void()> task) { asio::post(state_->io, std::move(task)); }

void Client::after(Duration delay, std::function<void()> task) {
  const auto timer = std::make_shared<asio::steady_timer>(state_->io, delay);
  timer->async_wait([timer, task = std::move(task)](error_code) { task(); });
}

Client::Cancel Client::send(Request request, Done done) {
  const auto exchange = std::make_shared<Exchange>(*state_, std::move(request), std::move(done));
  run([exchange] { exchange->start(); });
  return [weak = std::weak_ptr(exchange)] {
    if (const auto exchange = weak.lock()) exchange->abandon();
  };
}

}  // namespace weir::http
