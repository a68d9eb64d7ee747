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

/// Says only as much as the test lets it.
struct Caller {
  os::Descriptor socket;
  std::unique_ptr<tls::Stream> tls;

  void say(Bytes words = {}) {
    Buffer plain;
    plain.append(words);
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

/// One TLS port, whose opening message is a line.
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
    as_caller_ = *tls::Context::load(tls::Context::Side::client, files);
    for (const auto& file : {files.authority, files.certificate, files.key}) std::filesystem::remove(file);
  }

  void start(std::size_t room, std::size_t most_handshakes = 1000, Duration grace = 1h) {
    std::vector<Listener> listeners(1);
    listeners[0] = {.socket = std::move(*os::listen_on({"127.0.0.1", 0})), .tls = as_server_};
    listeners[0].judge = [](Bytes bytes) { return bytes.ends_with('\n') ? Opening::complete : Opening::incomplete; };
    listeners[0].on_arrival = [this](std::shared_ptr<Arrival> arrival) {
      const std::lock_guard lock(mutex_);
      heard_ += arrival->bytes;
    };
    target_ = *os::Endpoint::numeric(os::local_address(listeners[0].socket));
    acceptor_.emplace(std::move(listeners), Acceptor::Options{[room] { return room; }, 1h, most_handshakes, grace},
                      metrics_);
  }

  Caller prepare(const std::string& from) {
    return {os::socket_toward(target_, os::Endpoint::numeric({from, 0})),
            std::make_unique<tls::Stream>(as_caller_, "127.0.0.1")};
  }
  Caller call(Caller caller) {
    WEIR_CHECK(connect(*caller.socket, target_.get(), target_.length) == 0 || errno == EINPROGRESS);
    return caller;
  }
  Caller call(const std::string& from) { return call(prepare(from)); }
  Caller begin_handshake(const std::string& from) {
    Caller caller = call(from);
    caller.say();
    WEIR_CHECK(eventually([&] { return caller.has_been_answered(); }));
    return caller;
  }

  bool gets_in(Caller& caller, const std::string& name) {
    caller.say();
    if (!eventually([&] { return caller.has_been_answered(); })) return false;
    caller.say(name + '\n');
    return eventually([&] {
      const std::lock_guard lock(mutex_);
      return heard_.ends_with(name + '\n');
    });
  }

  tls::Context as_server_, as_caller_;
  os::Endpoint target_;
  std::mutex mutex_;
  std::string heard_;
  Metrics metrics_;
  std::optional<Acceptor> acceptor_;
};

TEST_F(AcceptorTest, IdleSocketsEvictEachOtherAndNotAnOlderCallerFromElsewhere) {
  start(/*room=*/10);
  Caller slow = begin_handshake("127.0.0.1");
  std::vector<Caller> idle;
  for (int n = 1; n <= 100; ++n) idle.push_back(call("127.9.0." + std::to_string(n)));
  ASSERT_TRUE(eventually([&] { return metrics_.evicted == 91; }));
  EXPECT_TRUE(eventually([&] { return idle.front().has_been_dropped(); }));
  EXPECT_TRUE(gets_in(slow, "slow"));
  Caller neighbour = call("127.9.0.100");
  EXPECT_TRUE(gets_in(neighbour, "neighbour"));
}

TEST_F(AcceptorTest, UnfinishedHandshakesGiveWayToAnotherSourceButNotToTheirOwn) {
  start(/*room=*/100, /*most_handshakes=*/3);
  std::vector<Caller> crowd;
  for (int n = 0; n < 3; ++n) crowd.push_back(begin_handshake("127.9.0.1"));
  Caller fourth = call("127.9.0.1");
  fourth.say();
  Caller other = begin_handshake("127.0.0.1");
  EXPECT_TRUE(eventually([&] { return crowd[0].has_been_dropped(); }));
  EXPECT_FALSE(fourth.has_been_answered());
  EXPECT_TRUE(gets_in(crowd[1], "second"));
  EXPECT_TRUE(gets_in(fourth, "fourth"));
  EXPECT_TRUE(gets_in(other, "other"));
  EXPECT_EQ(metrics_.evicted, 1);
}

TEST_F(AcceptorTest, AfterTheGraceTheyGiveWayToAnyone) {
  start(/*room=*/100, /*most_handshakes=*/1, /*grace=*/50ms);
  Caller stalled = begin_handshake("127.0.0.1"), next = call("127.0.0.1");
  EXPECT_TRUE(gets_in(next, "next"));
  EXPECT_TRUE(eventually([&] { return stalled.has_been_dropped(); }));
}

TEST_F(AcceptorTest, AnOpeningMessageThatNeverEndsIsCutShort) {
  start(/*room=*/100);
  Caller talker = begin_handshake("127.0.0.1");
  talker.say(std::string(100'000, 'x'));
  EXPECT_TRUE(eventually([&] { return talker.has_been_dropped(); }));
  EXPECT_EQ(metrics_.dropped_for_garbage, 1);
}

TEST_F(AcceptorTest, AcceptingResumesAfterDescriptorsRanOut) {
  start(/*room=*/100);
  // The undefined-behaviour sanitizer needs descriptors the first time that it checks a type, so nothing is new below.
  Caller first = call("127.0.0.1"), caller = prepare("127.0.0.1");
  ASSERT_TRUE(gets_in(first, "first"));
  rlimit usual;
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const int outcome = connect(*caller.socket, target_.get(), target_.length);
  for (int wait = 0; wait < 30'000 && metrics_.accept_failures == 0; ++wait) usleep(1000);
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_GT(metrics_.accept_failures, 0) << outcome;
  EXPECT_TRUE(gets_in(caller, "second"));
}

}  // namespace
}  // namespace weir::accept
