#include "http/server.h"

#include <openssl/evp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "base/time.h"
#include "http/transport.h"
#include "os/process.h"

namespace weir::http {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using boost::system::error_code;

namespace {

constexpr std::size_t kMostVisits = 128;
constexpr std::size_t kMostBodyBytes = 1 << 20;
constexpr Duration kCallerPatience = 10s;
constexpr Duration kHandlerPatience = 3s;

std::string credential_in(const std::string& authorization) {
  const std::size_t space = authorization.find(' ');
  const std::string scheme = authorization.substr(0, space), token = authorization.substr(space + 1);
  if (beast::iequals(scheme, "Bearer")) return token;
  if (!beast::iequals(scheme, "Basic")) return "";
  std::vector<unsigned char> decoded(token.size() + 1);
  EVP_DecodeBlock(decoded.data(), reinterpret_cast<const unsigned char*>(token.data()), token.size());
  const std::string user_and_password(decoded.begin(), std::ranges::find(decoded, 0));
  return user_and_password.substr(user_and_password.find(':') + 1);
}

}  // namespace

struct Server::Parts {
  Handler handler;
  tls::Context tls;
  std::size_t visits = 0;
  /// Shared with every Respond, since one may outlive the server.
  std::shared_ptr<asio::io_context> io = std::make_shared<asio::io_context>(1);
  tcp::acceptor acceptor{*io};
  asio::steady_timer pause{*io};
  std::thread thread;

  void accept();
};

/// One connection, which takes one request at a time.
class Server::Visit : public std::enable_shared_from_this<Visit> {
 public:
  Visit(Parts& parts, tcp::socket socket) : parts_(parts), socket_(std::move(socket)), timer_(*parts.io) {}

  void start() {
    allow(kCallerPatience);
    socket_.secure(parts_.tls, {},
                   [self = shared_from_this()](error_code failure) { failure ? self->close() : self->read(); });
  }

  void read() {
    parser_.emplace().body_limit(kMostBodyBytes);
    allow(kCallerPatience);
    beast::http::async_read(socket_, input_, *parser_, [self = shared_from_this()](error_code failure, std::size_t) {
      failure ? self->close() : self->handle();
    });
  }

 private:
  void allow(Duration patience) {
    timer_.expires_after(patience);
    timer_.async_wait([self = shared_from_this()](error_code cancelled) {
      if (cancelled) return;
      self->handling_ ? self->write({503, "no answer in time\n"}) : self->close();
    });
  }

  void handle() {
    auto& message = parser_->get();
    const std::string target(message.target());
    const std::size_t mark = std::min(target.find('?'), target.size());
    Request request{std::string(message.method_string()), target.substr(0, mark),
                    target.substr(std::min(mark + 1, target.size())), std::move(message.body()),
                    credential_in(std::string(message[beast::http::field::authorization]))};
    handling_ = true;
    allow(kHandlerPatience);
    parts_.handler(std::move(request),
                   [io = parts_.io, weak = weak_from_this(), number = ++requests_](Response response) {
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
    output_.keep_alive(parser_->keep_alive());
    output_.set(beast::http::field::content_type, response.content_type);
    if (response.status == 401) output_.set(beast::http::field::www_authenticate, R"(Basic realm="Weir")");
    output_.body() = std::move(response.body);
    output_.prepare_payload();
    if (parser_->get().method() == beast::http::verb::head) output_.body().clear();
    allow(kCallerPatience);
    beast::http::async_write(socket_, output_, [self = shared_from_this()](error_code failure, std::size_t) {
      failure || !self->output_.keep_alive() ? self->close() : self->read();
    });
  }

  void close() {
    timer_.cancel();
    if (!socket_.socket().is_open()) return;
    error_code ignored;
    socket_.socket().close(ignored);
    --parts_.visits;
  }

  Parts& parts_;
  Transport socket_;
  asio::steady_timer timer_;
  beast::flat_buffer input_;
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  beast::http::response<beast::http::string_body> output_;
  std::uint64_t requests_ = 0;
  bool handling_ = false;
};

void Server::Parts::accept() {
  acceptor.async_accept([this](error_code failure, tcp::socket socket) {
    if (failure) {  // Most likely out of descriptors, which trying again at once would not mend.
      pause.expires_after(100ms);
      return pause.async_wait([this](error_code) { accept(); });
    }
    if (visits < kMostVisits) {
      ++visits;
      std::make_shared<Visit>(*this, std::move(socket))->start();
    }
    accept();
  });
}

Server::Server(os::Descriptor listener, tls::Context tls, Handler handler) : parts_(std::make_unique<Parts>()) {
  parts_->handler = std::move(handler);
  parts_->tls = std::move(tls);
  parts_->acceptor.assign(tcp::v6(), listener.release());  // Asio only takes the size of a peer's address from this.
  parts_->accept();
  parts_->thread = std::thread([&io = *parts_->io] {
    os::name_this_thread("weir-http");
    io.run();
  });
}

Server::~Server() {
  parts_->io->stop();
  parts_->thread.join();
}

}  // namespace weir::http
