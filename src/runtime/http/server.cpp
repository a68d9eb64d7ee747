#include "runtime/http/server.h"

#include <openssl/evp.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "base/text.h"
#include "base/time.h"
#include "runtime/http/transport.h"
#include "runtime/os/log_limiter.h"
#include "runtime/os/process.h"

namespace weir::http {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using boost::system::error_code;

namespace {

/// The limit applies separately to authenticated and to unauthenticated connections.
constexpr std::size_t kMostConnections = 128;
constexpr std::size_t kMostHeadBytes = 8 << 10, kMostBodyBytes = 1 << 20, kReadBytes = 8 << 10;
constexpr Duration kClientTimeout = 10s;
constexpr Duration kHandlerTimeout = 3s;

accept::FirstMessage check_request_head(Bytes bytes) {
  const bool has_ended = bytes.find("\n\r\n") != Bytes::npos || bytes.find("\n\n") != Bytes::npos;
  const bool is_tls = bytes.starts_with('\x16');  // Its sender waits for an answer, so it is refused at once.
  return has_ended || is_tls || bytes.size() > kMostHeadBytes ? accept::FirstMessage::complete
                                                              : accept::FirstMessage::incomplete;
}

std::string credential_in(const std::string& authorization) {
  const std::size_t space = authorization.find(' ');
  const std::string scheme = authorization.substr(0, space);
  std::string token = authorization.substr(space + 1);
  if (beast::iequals(scheme, "Bearer")) return first_word(token);
  if (!beast::iequals(scheme, "Basic")) return "";
  std::vector<unsigned char> decoded(token.size() + 1);
  EVP_DecodeBlock(decoded.data(), reinterpret_cast<const unsigned char*>(token.data()), token.size());
  const std::string user_and_password(decoded.begin(), std::ranges::find(decoded, 0));
  return first_word(user_and_password.substr(user_and_password.find(':') + 1));
}

/// Adds some bytes to a total for as long as it lives, which may be longer than the server does.
class BodyCharge {
 public:
  using Total = std::shared_ptr<std::atomic<std::uint64_t>>;

  BodyCharge(Total total, std::uint64_t bytes) : total_(std::move(total)), bytes_(bytes) { *total_ += bytes_; }
  BodyCharge(const BodyCharge&) = delete;
  BodyCharge& operator=(const BodyCharge&) = delete;
  ~BodyCharge() { *total_ -= bytes_; }

 private:
  const Total total_;
  const std::uint64_t bytes_;
};

}  // namespace

struct Server::State {
  Handler handler;
  const BodyCharge::Total body_bytes = std::make_shared<std::atomic<std::uint64_t>>(0);
  accept::BySource::Id last_id = 0;
  std::map<accept::BySource::Id, std::weak_ptr<Connection>> connections;
  accept::BySource unauthenticated, authenticated;
  /// Shared with every Respond, since one may outlive the server.
  std::shared_ptr<asio::io_context> io = std::make_shared<asio::io_context>(1);
  asio::executor_work_guard<asio::io_context::executor_type> keep_running = asio::make_work_guard(*io);
  std::thread thread;

  void take(accept::AcceptedConnection& accepted);
  void make_room(const accept::BySource& among);
};

/// One connection, which takes one request at a time.
class Server::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(State& state, accept::BySource::Id id, tcp::socket socket, accept::AcceptedConnection& accepted)
      : state_(state), id_(id), source_(accepted.source), socket_(std::move(socket)), timer_(*state.io) {
    if (accepted.tls) socket_.adopt(accepted.tls->release());
    input_.commit(asio::buffer_copy(input_.prepare(accepted.bytes.size()), asio::buffer(accepted.bytes)));
  }

  void close() {
    handling_ = false;
    timer_.cancel();
    error_code ignored;
    socket_.socket().close(ignored);
    state_.unauthenticated.remove(source_, id_);
    state_.authenticated.remove(source_, id_);
    state_.connections.erase(id_);
  }

  void read() {
    parser_.emplace().body_limit(kMostBodyBytes);
    parser_->header_limit(kMostHeadBytes);
    head_bytes_ = 0;
    set_timeout(kClientTimeout);
    parse();
  }

 private:
  /// The parser's own limits cover neither the chunk headers nor the trailers of a chunked body, so a body must state
  /// its length. The head is counted here, whatever pieces it comes in.
  void parse() {
    while (!parser_->is_done() && input_.size() > 0) {
      const bool is_in_head = !parser_->is_header_done();
      error_code failure;
      const std::size_t parsed = parser_->put(input_.data(), failure);
      input_.consume(parsed);
      if (is_in_head) head_bytes_ += parsed;
      const bool needs_more = failure == beast::http::error::need_more;
      const std::size_t known_head_bytes = head_bytes_ + (parser_->is_header_done() ? 0 : input_.size());
      if ((failure && !needs_more) || known_head_bytes > kMostHeadBytes) return close();
      if (parser_->is_header_done() && parser_->chunked()) return write({411, "a body needs a Content-Length\n"});
      // The parser allocates the whole body when it is given the first byte of it.
      if (!is_in_head && !body_charge_)
        body_charge_ = std::make_shared<BodyCharge>(state_.body_bytes, parser_->content_length().value_or(0));
      if (needs_more) break;
    }
    if (parser_->is_done()) return handle();
    socket_.async_read_some(input_.prepare(kReadBytes),
                            [self = shared_from_this()](error_code failure, std::size_t count) {
                              if (failure) return self->close();
                              self->input_.commit(count);
                              self->parse();
                            });
  }

  void set_timeout(Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([self = shared_from_this()](error_code cancelled) {
      if (cancelled) return;
      if (self->handling_) {
        self->write({503, "no answer in time\n"});
      } else {
        self->close();
      }
    });
  }

  void handle() {
    if (!socket_.socket().is_open()) return;  // It was closed to make room after the request had been read.
    auto& message = parser_->get();
    const std::string target(message.target());
    const std::size_t mark = std::min(target.find('?'), target.size());
    Request request{std::string(message.method_string()), target.substr(0, mark),
                    target.substr(std::min(mark + 1, target.size())), std::move(message.body()),
                    credential_in(std::string(message[beast::http::field::authorization]))};
    request.host = message[beast::http::field::host];
    request.origin = message[beast::http::field::origin];
    request.body_charge = std::move(body_charge_);
    request.on_authenticated = [io = state_.io, weak = weak_from_this()] {
      asio::post(*io, [weak] {
        if (const auto self = weak.lock()) self->count_as_authenticated();
      });
    };
    handling_ = true;
    set_timeout(kHandlerTimeout);
    state_.handler(std::move(request),
                   [io = state_.io, weak = weak_from_this(), number = ++requests_](Response response) {
                     asio::post(*io, [weak, number, response = std::move(response)]() mutable {
                       const auto self = weak.lock();
                       if (self && self->handling_ && self->requests_ == number) self->write(std::move(response));
                     });
                   });
  }

  void write(Response response) {
    handling_ = false;
    output_ = {};
    output_.result(response.status);
    output_.keep_alive(parser_->is_done() && parser_->keep_alive());
    output_.set(beast::http::field::content_type, response.content_type);
    if (response.status == 401) output_.set(beast::http::field::www_authenticate, R"(Basic realm="Weir")");
    output_.body() = std::move(response.body);
    output_.prepare_payload();
    if (parser_->get().method() == beast::http::verb::head) output_.body().clear();
    set_timeout(kClientTimeout);
    beast::http::async_write(socket_, output_, [self = shared_from_this()](error_code failure, std::size_t) {
      if (failure || !self->output_.keep_alive()) {
        self->close();
      } else {
        self->read();
      }
    });
  }

  void count_as_authenticated() {
    if (!socket_.socket().is_open() || is_authenticated_) return;
    is_authenticated_ = true;
    state_.unauthenticated.remove(source_, id_);
    state_.authenticated.add(source_, id_);
    state_.make_room(state_.authenticated);
  }

  State& state_;
  const accept::BySource::Id id_;
  const accept::Source source_;
  Transport socket_;
  asio::steady_timer timer_;
  beast::flat_buffer input_;
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  beast::http::response<beast::http::string_body> output_;
  std::shared_ptr<const BodyCharge> body_charge_;
  std::uint64_t requests_ = 0;
  std::size_t head_bytes_ = 0;  ///< How much of the present request's head has been parsed.
  bool handling_ = false, is_authenticated_ = false;
};

void Server::State::take(accept::AcceptedConnection& accepted) {
  tcp::socket socket(*io);
  error_code failure;
  socket.assign(tcp::v6(), *accepted.socket, failure);  // Asio only takes the size of an address from the protocol.
  if (failure) return;
  accepted.socket.release();
  ++last_id;
  const auto connection = std::make_shared<Connection>(*this, last_id, std::move(socket), accepted);
  connections.emplace(last_id, connection);
  unauthenticated.add(accepted.source, last_id);
  connection->read();
  make_room(unauthenticated);
}

void Server::State::make_room(const accept::BySource& among) {
  // An open connection always has its timer running, which keeps it alive.
  if (among.size() > kMostConnections) std::shared_ptr(connections.at(among.first_to_drop()))->close();
}

std::uint64_t Server::body_bytes() const { return *state_->body_bytes; }

accept::Listener Server::listener(os::Descriptor socket, tls::Context tls) {
  return {.socket = std::move(socket),
          .tls = std::move(tls),
          .client_kind = "an HTTP client",
          .check_first_message = check_request_head,
          .on_accepted = [&state = *state_](std::shared_ptr<accept::AcceptedConnection> accepted) {
            asio::post(*state.io, [&state, accepted = std::move(accepted)] { state.take(*accepted); });
          }};
}

Server::Server(Handler handler) : state_(std::make_unique<State>()) {
  state_->handler = std::move(handler);
  state_->thread = std::thread([&io = *state_->io] {
    os::name_this_thread("weir-http");
    // A connection whose handler has thrown is closed by its timer.
    for (os::LogLimiter limiter; !io.stopped();) {
      try {
        io.run();
      } catch (const std::exception& error) {
        if (const auto message = limiter.pass(error.what(), Instant::clock::now())) os::log("http_failed", *message);
      }
    }
  });
}

Server::~Server() {
  state_->io->stop();
  state_->thread.join();
}

}  // namespace weir::http
