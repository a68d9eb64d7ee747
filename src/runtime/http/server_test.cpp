#include "runtime/http/server.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <random>
#include <thread>

#include "runtime/os/socket.h"

namespace weir::http {
namespace {

using testing::EndsWith;
using testing::StartsWith;

/// A server on loopback that answers each request with its body.
class HttpServer : public testing::Test {
 protected:
  HttpServer() {
    std::vector<accept::Listener> listeners;
    listeners.push_back(server_.listener(std::move(*os::listen_on({"127.0.0.1", 0})), {}));
    address_ = os::local_address(listeners[0].socket);
    acceptor_.emplace(std::move(listeners), accept::Acceptor::Options{.capacity = [] { return 100; }}, metrics_);
  }

  struct Exchange {
    std::size_t sent = 0;
    std::string reply;
  };

  os::Descriptor connect() {
    const os::Endpoint endpoint = *os::Endpoint::numeric(address_);
    os::Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(::connect(*socket, endpoint.get(), endpoint.length), 0);
    return socket;
  }

  /// Sends `start`, then `piece` up to so many times, and reads until the server hangs up.
  Exchange exchange(const std::string& start, const std::string& piece = "", std::size_t pieces = 0,
                    Duration gap = {}) {
    const os::Descriptor socket = connect();
    Exchange result;
    for (std::size_t count = 0; count <= pieces; ++count, std::this_thread::sleep_for(gap)) {
      const std::string& bytes = count == 0 ? start : piece;
      if (::send(*socket, bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes)) break;
      result.sent += bytes.size();
    }
    ::shutdown(*socket, SHUT_WR);
    std::array<char, 4096> bytes{};
    for (ssize_t count = 0; (count = ::recv(*socket, bytes.data(), bytes.size(), 0)) > 0;)
      result.reply.append(bytes.data(), count);
    return result;
  }

  void expect_to_serve() {
    EXPECT_THAT(exchange("POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\nhello").reply, EndsWith("hello"));
  }

  const std::string kChunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

 private:
  Server server_{[this](const Server::Request& request, const Server::Respond& respond) {
    if (request.path == "/held") return respond({200, std::to_string(server_.body_bytes())});
    if (request.path == "/throw") throw std::runtime_error("a bug in the handler");
    respond({200, request.body});
  }};
  os::Address address_;
  accept::Metrics metrics_;
  std::optional<accept::Acceptor> acceptor_;
};

TEST_F(HttpServer, TakesALongBodyAndThenAnotherRequest) {
  const std::string body(500'000, 'b'), request = "POST / HTTP/1.1\r\nContent-Length: 500000\r\n\r\n" + body;
  EXPECT_THAT(exchange(request + "POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\nend").reply, EndsWith("end"));
}

TEST_F(HttpServer, RefusesAChunkedBody) { EXPECT_THAT(exchange(kChunked).reply, StartsWith("HTTP/1.1 411")); }

TEST_F(HttpServer, SurvivesALongTrailer) {
  exchange(kChunked + "0\r\nX: " + std::string(70'000, 'a') + "\r\n\r\n");
  expect_to_serve();
}

TEST_F(HttpServer, StopsReadingAChunkHeaderThatNeverEnds) {
  EXPECT_LT(exchange(kChunked + "1;", std::string(1 << 20, 'a'), 100).sent, 50 << 20);
}

TEST_F(HttpServer, RefusesALongHeadThatComesLineByLine) {
  // The first request takes the connection past the acceptor, which has limits of its own.
  const std::string line = "X: " + std::string(4000, 'a') + "\r\n";
  EXPECT_LT(exchange("GET / HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n", line, 5000, 1ms).sent, 5000 * line.size());
}

TEST_F(HttpServer, SurvivesAnExceptionInItsHandler) {
  exchange("GET /throw HTTP/1.1\r\n\r\n");
  expect_to_serve();
}

TEST_F(HttpServer, SurvivesRequestsWithLongRunsInRandomPlaces) {
  const std::string samples[] = {
      "POST /a?b HTTP/1.1\r\nHost: c\r\nAuthorization: Basic ZDpl\r\nContent-Length: 1\r\n\r\nf",
      kChunked + "1;a=b\r\nc\r\n0\r\nD: e\r\n\r\n"};
  std::mt19937 random(1);
  for (int round = 0; round < 400; ++round) {
    std::string request = samples[round % 2];
    const std::string part = request.substr(random() % request.size(), 1 + random() % 8);
    std::string run;
    for (const std::size_t length = round % 4 < 2 ? 7000 : 70'000; run.size() < length;) run += part;
    request.insert(random() % request.size(), run);
    exchange("GET / HTTP/1.1\r\n\r\n" + request);
  }
  expect_to_serve();
}

/// What is counted here is hidden from the broker's memory limit, so it must really have been allocated.
TEST_F(HttpServer, DoesNotCountABodyThatIsOnlyAnnounced) {
  const os::Descriptor silent = connect();
  const std::string heads = "GET / HTTP/1.1\r\n\r\nPOST / HTTP/1.1\r\nContent-Length: 500000\r\n\r\n";
  ASSERT_EQ(::send(*silent, heads.data(), heads.size(), MSG_NOSIGNAL), std::ssize(heads));
  char first_of_reply = 0;  // The second head is parsed as soon as the first request has been answered.
  ASSERT_EQ(::recv(*silent, &first_of_reply, 1, 0), 1);
  EXPECT_THAT(exchange("GET /held HTTP/1.1\r\n\r\n").reply, EndsWith("\n0"));
}

TEST_F(HttpServer, CountsABodyForAsLongAsItsRequestIsKept) {
  const std::string request = "POST /held HTTP/1.1\r\nContent-Length: 500000\r\n\r\n" + std::string(500'000, 'b');
  EXPECT_THAT(exchange(request).reply, EndsWith("\n500000"));
  EXPECT_THAT(exchange("GET /held HTTP/1.1\r\n\r\n").reply, EndsWith("\n0"));
}

}  // namespace
}  // namespace weir::http
