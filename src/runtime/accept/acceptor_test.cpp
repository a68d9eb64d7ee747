#include "runtime/accept/acceptor.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "runtime/tls/certificates.h"

namespace weir::accept {
namespace {

[[nodiscard]] bool eventually(const std::function<bool()>& condition) {
  for (const Instant end = Instant::clock::now() + 30s; !condition() && Instant::clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  return condition();
}

/// A TLS client that the test drives one step at a time.
struct Client {
  os::Descriptor socket;
  std::unique_ptr<tls::Stream> tls;

  void send(Bytes bytes = {}) {
    Buffer plain;
    plain.append(bytes);
    WEIR_CHECK(eventually([&] { return tls->send(*socket, plain) < 0 || !tls->has_to_send(plain); }));
  }
  bool has_been_answered() {
    Buffer ignored;
    tls->receive(*socket, ignored, 1 << 16);
    return tls->is_established();
  }
  bool has_been_dropped() {
    char bytes[4096];
    const ssize_t count = recv(*socket, bytes, sizeof bytes, 0);
    return count == 0 || (count < 0 && errno != EAGAIN);
  }
};

/// One TLS port, whose first message is a line of text.
class AcceptorTest : public testing::Test {
 protected:
  AcceptorTest() {
    const tls::Identity authority = tls::make_authority("test"), own = *tls::issue(authority, "a1", {"127.0.0.1"});
    const std::string stem = testing::TempDir() + "weir-accept-" + std::to_string(getpid());
    const tls::Files files{stem + ".ca", stem + ".pem", stem + ".key"};
    std::ofstream(files.authority) << authority.certificate;
    std::ofstream(files.certificate) << own.certificate;
    std::ofstream(files.key) << own.key;
    as_server_ = *tls::Context::load(tls::Context::Side::server, files);
    as_client_ = *tls::Context::load(tls::Context::Side::client, files);
    for (const auto& file : {files.authority, files.certificate, files.key}) std::filesystem::remove(file);
  }

  void start(std::size_t capacity, std::size_t most_handshakes = 1000, Duration grace = 1h) {
    std::vector<Listener> listeners(1);
    listeners[0] = {.socket = std::move(*os::listen_on({"127.0.0.1", 0})), .tls = as_server_};
    listeners[0].check_first_message = [](Bytes bytes) {
      return bytes.ends_with('\n') ? FirstMessage::complete : FirstMessage::incomplete;
    };
    listeners[0].on_accepted = [this](std::shared_ptr<AcceptedConnection> accepted) {
      const std::lock_guard lock(mutex_);
      received_ += accepted->bytes;
    };
    target_ = *os::Endpoint::numeric(os::local_address(listeners[0].socket));
    acceptor_.emplace(std::move(listeners),
                      Acceptor::Options{[capacity] { return capacity; }, 1h, most_handshakes, grace}, metrics_);
  }

  Client prepare(const std::string& from) {
    return {os::socket_toward(target_, os::Endpoint::numeric({from, 0})),
            std::make_unique<tls::Stream>(as_client_, "127.0.0.1")};
  }
  Client dial(Client client) {
    WEIR_CHECK(connect(*client.socket, target_.get(), target_.length) == 0 || errno == EINPROGRESS);
    return client;
  }
  Client dial(const std::string& from) { return dial(prepare(from)); }
  Client begin_handshake(const std::string& from) {
    Client client = dial(from);
    client.send();
    WEIR_CHECK(eventually([&] { return client.has_been_answered(); }));
    return client;
  }

  bool is_accepted(Client& client, const std::string& name) {
    client.send();
    if (!eventually([&] { return client.has_been_answered(); })) return false;
    client.send(name + '\n');
    return eventually([&] {
      const std::lock_guard lock(mutex_);
      return received_.ends_with(name + '\n');
    });
  }

  tls::Context as_server_, as_client_;
  os::Endpoint target_;
  std::mutex mutex_;
  std::string received_;
  Metrics metrics_;
  std::optional<Acceptor> acceptor_;
};

TEST_F(AcceptorTest, IdleSocketsEvictEachOtherAndNotAnOlderClientFromElsewhere) {
  start(/*capacity=*/10);
  Client slow = begin_handshake("127.0.0.1");
  std::vector<Client> idle;
  for (int n = 1; n <= 100; ++n) idle.push_back(dial("127.9.0." + std::to_string(n)));
  ASSERT_TRUE(eventually([&] { return metrics_.evicted == 91; }));
  EXPECT_TRUE(eventually([&] { return idle.front().has_been_dropped(); }));
  EXPECT_TRUE(is_accepted(slow, "slow"));
  Client neighbour = dial("127.9.0.100");
  EXPECT_TRUE(is_accepted(neighbour, "neighbour"));
}

TEST_F(AcceptorTest, UnfinishedHandshakesGiveWayToAnotherSourceButNotToTheirOwn) {
  start(/*capacity=*/100, /*most_handshakes=*/3);
  std::vector<Client> clients;
  for (int n = 0; n < 3; ++n) clients.push_back(begin_handshake("127.9.0.1"));
  Client fourth = dial("127.9.0.1");
  fourth.send();
  Client other = begin_handshake("127.0.0.1");
  EXPECT_TRUE(eventually([&] { return clients[0].has_been_dropped(); }));
  EXPECT_FALSE(fourth.has_been_answered());
  EXPECT_TRUE(is_accepted(clients[1], "second"));
  EXPECT_TRUE(is_accepted(fourth, "fourth"));
  EXPECT_TRUE(is_accepted(other, "other"));
  EXPECT_EQ(metrics_.evicted, 1);
}

TEST_F(AcceptorTest, AfterTheGraceTheyGiveWayToAnyone) {
  start(/*capacity=*/100, /*most_handshakes=*/1, /*grace=*/50ms);
  Client stalled = begin_handshake("127.0.0.1"), next = dial("127.0.0.1");
  EXPECT_TRUE(is_accepted(next, "next"));
  EXPECT_TRUE(eventually([&] { return stalled.has_been_dropped(); }));
}

TEST_F(AcceptorTest, AFirstMessageThatNeverEndsIsCutShort) {
  start(/*capacity=*/100);
  Client endless = begin_handshake("127.0.0.1");
  endless.send(std::string(100'000, 'x'));
  EXPECT_TRUE(eventually([&] { return endless.has_been_dropped(); }));
  EXPECT_EQ(metrics_.dropped_for_bad_input, 1);
}

TEST_F(AcceptorTest, AcceptingResumesAfterDescriptorsRanOut) {
  start(/*capacity=*/100);
  // The undefined-behaviour sanitizer needs descriptors the first time that it checks a type, so nothing is new below.
  Client first = dial("127.0.0.1"), client = prepare("127.0.0.1");
  ASSERT_TRUE(is_accepted(first, "first"));
  rlimit usual;
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const int outcome = connect(*client.socket, target_.get(), target_.length);
  for (int wait = 0; wait < 30'000 && metrics_.accept_failures == 0; ++wait) usleep(1000);
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_GT(metrics_.accept_failures, 0) << outcome;
  EXPECT_TRUE(is_accepted(client, "second"));
}

}  // namespace
}  // namespace weir::accept
