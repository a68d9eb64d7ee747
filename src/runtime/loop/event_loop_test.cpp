#include "runtime/loop/event_loop.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <random>
#include <set>
#include <thread>

#include "base/shared_bytes.h"
#include "protocol/frame.h"
#include "runtime/tls/certificates.h"
#include "runtime/workers/pool.h"
#include "runtime/workers/thread_work_clock.h"
#include "tests/support/no_new_threads.h"

namespace weir::loop {
namespace {

std::string framed(Bytes body) {
  Buffer out;
  out.append_fixed(static_cast<std::uint32_t>(body.size()));
  out.append(body);
  return std::string(out.view());
}

/// Makes contexts for a loop that is both the TLS client and the TLS server.
net::TlsContexts make_tls() {
  const tls::Identity authority = tls::make_authority("test"), own = *tls::issue(authority, "a1", {"127.0.0.1"});
  const std::string stem = testing::TempDir() + "weir-loop-" + std::to_string(getpid());
  const tls::Files files{stem + ".ca", stem + ".pem", stem + ".key"};
  std::ofstream(files.authority) << authority.certificate;
  std::ofstream(files.certificate) << own.certificate;
  std::ofstream(files.key) << own.key;
  const net::TlsContexts made{.for_clients = *tls::Context::load(tls::Context::Side::server, files),
                              .as_client = *tls::Context::load(tls::Context::Side::client, files)};
  for (const auto& file : {files.authority, files.certificate, files.key}) std::filesystem::remove(file);
  return made;
}

enum class Io { on_the_loop, on_threads, moving };

/// One loop that connects to itself and records everything that it receives.
class EventLoopTest : public testing::TestWithParam<Io>, public Protocol {
 protected:
  void start(net::TcpNetwork::Options options = {}) {
    options.share_of_io = GetParam() == Io::moving ? 20us : 0us;
    loop.emplace(options);
    pool.emplace(workers::Pool::Options{.threads = GetParam() == Io::on_the_loop ? 0u : 3u,
                                        .wake_loop = [this](Workers::Priority) { loop->notify(); }});
    network().use_workers(&*pool);
    auto listener = os::listen_on({"127.0.0.1", 0});
    address = os::local_address(*listener);
    std::vector<accept::Listener> listeners;
    listeners.push_back(network().listener(std::move(*listener), Port::client));
    if (!needs_first_frame) listeners[0].check_first_message = [](Bytes) { return accept::FirstMessage::complete; };
    acceptor.emplace(std::move(listeners), accept::Acceptor::Options{[] { return 1000; }, timeout}, metrics);
  }

  ~EventLoopTest() override {
    if (loop) network().use_workers(nullptr);
  }

  net::TcpNetwork& network() { return loop->network(); }
  void turn() { loop->turn(*this, Instant::clock::now() + 1ms); }
  void settle() {
    for (int n = 0; n < 20; ++n) turn();
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    for (const Instant end = Instant::clock::now() + 30s; !condition() && Instant::clock::now() < end;) turn();
    return condition();
  }

  /// Returns the dialling end and the accepted one.
  std::pair<ConnectionId, ConnectionId> connect() {
    const std::size_t before = accepted.size();
    const ConnectionId dialled = network().dial(address.text());
    WEIR_CHECK(run_until([&] { return accepted.size() > before; }));
    return {dialled, accepted.back()};
  }

  void begin_turn(Turn, Instant) override {}
  Instant end_turn() override {
    if (turn_hook) turn_hook();
    return kNever;
  }
  void on_accepted(ConnectionId id, Port) override { accepted.push_back(id); }
  void on_closed(ConnectionId id) override { EXPECT_TRUE(closed.insert(id).second); }
  void on_frame(ConnectionId id, Bytes frame) override {
    if (frame_hook) frame_hook(id, frame);
    frames[id].emplace_back(frame);
  }

  bool needs_first_frame = false;
  Duration timeout = 10s;
  std::optional<EventLoop> loop;
  std::optional<workers::Pool> pool;
  accept::Metrics metrics;
  std::optional<accept::Acceptor> acceptor;
  os::Address address;
  std::function<void(ConnectionId, Bytes)> frame_hook;
  std::function<void()> turn_hook;
  std::vector<ConnectionId> accepted;
  std::set<ConnectionId> closed;
  std::map<ConnectionId, std::vector<std::string>> frames;
};

INSTANTIATE_TEST_SUITE_P(, EventLoopTest, testing::Values(Io::on_the_loop, Io::on_threads, Io::moving));

/// On a slow link, one record can take longer to arrive than a peer may be silent.
TEST_P(EventLoopTest, PartOfATlsRecordFromAPeerCountsAsPartOfAFrame) {
  const net::TlsContexts contexts = make_tls();
  start({.tls = contexts});
  const auto listener = os::listen_on({"127.0.0.1", 0});
  const ConnectionId dialled = network().dial(os::local_address(*listener).text());
  os::Descriptor socket;
  ASSERT_TRUE(run_until([&] {
    if (!socket) socket = os::Descriptor(accept4(**listener, nullptr, nullptr, SOCK_NONBLOCK));
    return static_cast<bool>(socket);
  }));
  tls::Stream peer(contexts.for_clients);
  Buffer received, unsent;
  unsent.append(framed("first"));
  ASSERT_TRUE(run_until([&] {
    peer.receive(*socket, received, 1 << 16);
    peer.send(*socket, unsent);
    return frames[dialled].size() == 1;
  }));

  unsent.append(framed(std::string(9000, 'x')));
  peer.encrypt(unsent, unsent.size());
  for (const std::size_t arrived : {3000, 6000}) {
    ASSERT_EQ(send(*socket, peer.outgoing().data(), 3000, MSG_NOSIGNAL), 3000);
    peer.outgoing().consume(3000);
    ASSERT_TRUE(run_until([&] { return network().partial_bytes(dialled) == arrived; }));
  }
  peer.send(*socket, unsent);
  ASSERT_TRUE(run_until([&] { return frames[dialled].size() == 2; }));
  EXPECT_EQ(network().partial_bytes(dialled), 0u);
}

TEST_P(EventLoopTest, OrderIsKeptWhenSocketsFillAndClose) {
  start();
  std::vector<std::pair<ConnectionId, ConnectionId>> pairs;
  for (int n = 0; n < 4; ++n) pairs.push_back(connect());
  std::mt19937 random(1);
  std::vector<std::string> sent;
  for (int round = 0; round < 300; ++round) {
    sent.emplace_back(1 + random() % 200'000, 'a' + round % 26);
    for (const auto& [reader, writer] : pairs) network().output(writer).append(framed(sent.back()));
    network().pause_input(pairs[0].first, round % 100 < 80);
    if (round == 150) network().close(pairs[3].second);
    if (round == 200) network().close(pairs[2].first);
    turn();
  }
  for (const int kept : {0, 1}) {
    ASSERT_TRUE(run_until([&] { return frames[pairs[kept].first].size() == sent.size(); }));
    EXPECT_TRUE(frames[pairs[kept].first] == sent);
  }
  EXPECT_TRUE(run_until([&] { return closed.contains(pairs[3].first) && closed.contains(pairs[2].second); }));
}

TEST_P(EventLoopTest, OrderIsKeptForPeersToo) {
  start();
  const auto [kept, kept_reader] = connect();
  const auto [ended, ended_reader] = connect();
  std::vector<std::string> sent;
  for (int round = 0; round < 300; ++round) {
    sent.emplace_back(1 + round * 997 % 200'000, 'a' + round % 26);
    for (const ConnectionId peer : {kept, ended}) network().output(peer).append(framed(sent.back()));
    network().pause_input(kept_reader, round % 100 < 80);
    if (round == 150) network().close(ended);
    turn();
  }
  ASSERT_TRUE(run_until([&, kept_reader = kept_reader, ended_reader = ended_reader] {
    return frames[kept_reader].size() == sent.size() && closed.contains(ended_reader);
  }));
  EXPECT_TRUE(frames[kept_reader] == sent);
  EXPECT_TRUE(std::ranges::equal(frames[ended_reader], std::span(sent).first(frames[ended_reader].size())));
}

TEST_P(EventLoopTest, SharedFramesKeepTheirPlaceAndAreLetGoEvenIfNobodyReads) {
  start({.tls = make_tls()});
  const auto [reader, writer] = connect();
  network().pause_input(reader, true);
  std::mt19937 random(1);
  std::vector<std::string> sent;
  std::vector<std::weak_ptr<const std::string>> owners;
  for (int n = 0; n < 3000; ++n) {
    sent.emplace_back(1 + random() % (2 << random() % 17), 'a' + n % 26);
    const auto frame = std::make_shared<const std::string>(framed(sent.back()));
    const std::size_t before = network().backlog(writer);
    if (random() % 3 == 0) {
      network().output(writer).append(*frame);
    } else {
      network().share(writer, *frame, frame);
    }
    ASSERT_EQ(network().backlog(writer), before + frame->size());
    owners.push_back(frame);
    if (random() % 20 == 0) turn();
  }
  ASSERT_TRUE(run_until([&] { return std::ranges::all_of(owners, [](auto& owner) { return owner.expired(); }); }));
  EXPECT_GT(network().backlog(writer), 0);
  network().pause_input(reader, false);
  ASSERT_TRUE(run_until([&, id = reader] { return frames[id].size() == sent.size(); }));
  EXPECT_TRUE(frames[reader] == sent);
}

TEST_P(EventLoopTest, SharedFramesAwaitAWriteOnlyUntilTheyAreOfferedEvenIfNobodyReads) {
  start();
  const auto [reader, writer] = connect();
  network().pause_input(reader, true);
  const auto frame = std::make_shared<const std::string>(framed(std::string(1 << 20, 'a')));
  for (int n = 0; n < 32; ++n) {
    network().share(writer, *frame, frame);
    ASSERT_EQ(network().awaiting_write(Port::client), frame->size());
    ASSERT_TRUE(run_until([&] { return network().awaiting_write(Port::client) == 0; }));
  }
  EXPECT_GT(network().backlog(writer), 0);
  network().share(writer, *frame, frame);
  network().close(writer);
  turn();
  EXPECT_EQ(network().awaiting_write(Port::client), 0);
}

TEST_P(EventLoopTest, RetainedInputOutlivesItsTurnThoughReadingIsPaused) {
  start();
  const auto [writer, reader] = connect();
  std::vector<SharedBytes> kept;
  std::size_t uncopied = 0;
  frame_hook = [&](ConnectionId id, Bytes frame) {
    const SharedBytes retained(frame, network().retain(frame));
    EXPECT_EQ(network().retain(std::string(frame)), nullptr);
    uncopied += retained.owner != nullptr;
    kept.push_back(retained.owned());
    if (kept.size() % 7 == 0) network().pause_input(id, true);
  };
  turn_hook = [&, id = reader] { network().pause_input(id, false); };
  std::mt19937 random(1);
  std::vector<std::string> sent;
  for (int n = 0; n < 1000; ++n) {
    network().output(writer).append(framed(sent.emplace_back(1 + random() % (2 << random() % 17), 'a' + n % 26)));
    if (random() % 20 == 0) turn();
  }
  ASSERT_TRUE(run_until([&] { return kept.size() == sent.size(); }));
  EXPECT_TRUE(std::ranges::equal(kept, sent, std::equal_to<Bytes>()));
  EXPECT_GT(uncopied, 100);
}

TEST_P(EventLoopTest, AnIdlePortSendsAtOnceAndABusyOneWhenItIsFullOrAtItsDeadline) {
  start();
  const ConnectionId client = connect().second;
  const net::TcpNetwork::Counters& counters = network().counters();
  network().set_pace(/*slowdown=*/1, /*linger=*/1ms);
  const Instant now = Instant::clock::now() + 1h;
  const auto end_turn = [&](Instant at) {
    network().hand_over_output(Turn::shard, at);
    network().write_sockets(Turn::shard);
  };
  const auto send = [&](std::size_t bytes) {
    network().output(client).append(framed(std::string(bytes, 'x')));
    end_turn(now);
  };
  for (int n = 0; n < 20; ++n) send(10);
  EXPECT_EQ(counters.sent_at_once, 1);
  send(100'000);
  EXPECT_EQ(counters.sent_when_full, 1);
  send(10);
  end_turn(now + 999us);
  EXPECT_EQ(counters.sent_at_deadline, 0);
  end_turn(now + 1ms);
  EXPECT_EQ(counters.sent_at_deadline, 1);
}

TEST_P(EventLoopTest, APausedConnectionIsReadOnlyALittleAhead) {
  start();
  const auto [out, in] = connect();
  settle();
  network().pause_input(in, true);
  network().output(out).append(framed(std::string(4'000'000, 'x')));
  for (int n = 0; n < 5; ++n) settle();
  EXPECT_LE(network().partial_bytes(in), 300u << 10);
  network().pause_input(in, false);
  EXPECT_TRUE(run_until([&, id = in] { return frames[id].size() == 1; }));
}

TEST_P(EventLoopTest, OrderIsKeptUnderTlsInBothDirections) {
  start({.tls = make_tls()});
  std::vector<std::pair<ConnectionId, ConnectionId>> pairs;
  for (int n = 0; n < 4; ++n) pairs.push_back(connect());
  std::mt19937 random(1);
  std::vector<std::string> sent;
  for (int round = 0; round < 300; ++round) {
    sent.emplace_back(round == 0 ? 1 : 1 + random() % 200'000, 'a' + round % 26);
    for (const auto& [client, server] : pairs) {
      network().output(server).append(framed(sent.back()));
      network().output(client).append(framed(std::to_string(round)));
    }
    network().pause_input(pairs[0].first, round > 10 && round % 100 < 80);
    if (round == 150) network().close(pairs[3].second);
    if (round == 200) network().close(pairs[2].first);
    turn();
  }
  for (const int kept : {0, 1}) {
    ASSERT_TRUE(run_until([&] {
      return frames[pairs[kept].first].size() == sent.size() && frames[pairs[kept].second].size() == sent.size();
    }));
    EXPECT_TRUE(frames[pairs[kept].first] == sent);
  }
  EXPECT_TRUE(run_until([&] { return closed.contains(pairs[3].first) && closed.contains(pairs[2].second); }));
}

TEST_P(EventLoopTest, FramesOfAnySizeArriveWholeAndInOrderThroughPauses) {
  start();
  const ConnectionId out = network().dial(address.text());
  std::mt19937 random(1);
  std::vector<std::string> sent;
  for (int n = 0; n < 600; ++n) {
    sent.emplace_back(1 + random() % (2 << random() % 21), 'a' + n % 26);
    network().output(out).append(framed(sent.back()));
  }
  frame_hook = [&](ConnectionId id, Bytes) { network().pause_input(id, random() % 4 == 0); };
  ASSERT_TRUE(run_until([&] {
    if (!accepted.empty()) network().pause_input(accepted[0], false);
    return !accepted.empty() && frames[accepted[0]].size() == sent.size();
  }));
  EXPECT_TRUE(frames[accepted[0]] == sent);
  EXPECT_TRUE(run_until([&] { return network().backlog(out) == 0; }));
}

TEST_P(EventLoopTest, AFewBytesOfInputDoNotKeepALargeBuffer) {
  start();
  const auto [sender, receiver] = connect();
  network().output(sender).append(framed(std::string(4'000'000, 'x')) + '\2');
  ASSERT_TRUE(run_until([&, id = receiver] { return frames[id].size() == 1 && network().partial_bytes(id) == 1; }));
  EXPECT_LE(network().bytes_held(receiver), 64u << 10);
}

TEST_P(EventLoopTest, OutputIsCountedByCapacityAndShrinksAsItIsSent) {
  start();
  const auto [reader, writer] = connect();
  for (int count = 0; count < 400; ++count) network().output(writer).append(framed(std::string(100'000, 'x')));
  EXPECT_EQ(network().bytes_held(writer), network().output(writer).capacity());
  ASSERT_TRUE(run_until([&, id = writer] {
    EXPECT_LE(network().bytes_held(id), 4 * network().backlog(id) + (64 << 10));
    return network().backlog(id) == 0;
  }));
}

TEST_P(EventLoopTest, WritesAndDialsFailNoWorseThanAConnectionWhenNoThreadCanBeStarted) {
  start();
  const NoNewThreads no_new_threads;
  if (!no_new_threads.is_in_force()) GTEST_SKIP() << "a sanitizer starts threads in its own way";
  const auto [reader, writer] = connect();
  network().output(writer).append(framed("hello"));
  EXPECT_TRUE(run_until([&, id = reader] { return frames[id].size() == 1; }));
  const ConnectionId by_name = network().dial("localhost:" + std::to_string(address.port));
  EXPECT_TRUE(run_until([&] { return closed.contains(by_name); }));
}

TEST_P(EventLoopTest, FramesGetThroughWhileEveryWorkerIsBusy) {
  start();
  const auto [reader, writer] = connect();
  std::atomic<std::size_t> busy = 0;
  std::atomic<bool> is_released = false;
  const auto job = pool->start(Workers::Priority::live, pool->count() - 1, [&](std::size_t, Worker) {
    ++busy;
    is_released.wait(false);
  });
  EXPECT_TRUE(run_until([&] { return busy == pool->count() - 1; }));
  network().output(writer).append(framed(std::string(100'000, 'x')));
  EXPECT_TRUE(run_until([&, id = reader] { return frames[id].size() == 1; }));
  is_released = true;
  is_released.notify_all();
}

TEST_P(EventLoopTest, APauseHoldsBackTheVeryNextFrameAndPushesBack) {
  start();
  ConnectionId out, in;
  std::tie(out, in) = connect();
  frame_hook = [&](ConnectionId id, Bytes) { network().pause_input(id, true); };
  for (int n = 0; n < 64'000; ++n) network().output(out).append(framed(std::string(1000, 'x')));
  ASSERT_TRUE(run_until([&] { return !frames[in].empty(); }));
  settle();
  EXPECT_EQ(frames[in].size(), 1);
  EXPECT_GT(network().backlog(out), 0);
  EXPECT_GT(network().due(Turn::whole), Instant::clock::now());  // It does not spin meanwhile.
}

TEST_P(EventLoopTest, PendingOutputArrivesBeforeTheCloseOfWhichOnlyTheOtherSideIsTold) {
  start();
  const auto [out, in] = connect();
  network().output(out).append(framed("goodbye"));
  network().close(out);
  network().output(out).append(framed("too late"));
  ASSERT_TRUE(run_until([&] { return !closed.empty(); }));
  EXPECT_EQ(frames[in], std::vector<std::string>{"goodbye"});
  EXPECT_EQ(closed, std::set{in});
  EXPECT_TRUE(run_until([&] { return network().connections() == 0; }));
  EXPECT_NE(connect().first, out);
}

TEST_P(EventLoopTest, NothingIsReportedAfterClosingFromWithinAFrame) {
  start();
  ConnectionId out, in;
  std::tie(out, in) = connect();
  frame_hook = [&](ConnectionId id, Bytes) { network().close(id); };
  network().output(out).append(framed("one") + framed("two"));
  ASSERT_TRUE(run_until([&] { return closed.contains(out); }));
  EXPECT_EQ(frames[in], std::vector<std::string>{"one"});
  EXPECT_FALSE(closed.contains(in));
}

TEST_P(EventLoopTest, AFailedDialIsReportedLaterAsAClose) {
  start();
  for (const char* text : {"127.0.0.1:1", "nonsense", "bad..name:80"}) {
    const ConnectionId id = network().dial(text);
    network().output(id).append(framed("hello"));
    EXPECT_FALSE(closed.contains(id));
    EXPECT_TRUE(run_until([&] { return closed.contains(id); })) << text;
  }
}

TEST_P(EventLoopTest, DialsAHostByNameFromItsOwnAddress) {
  start({.source = os::Endpoint::numeric({"127.9.9.9", 0})});
  const auto listener = os::listen_on({"127.0.0.1", 0});
  network().dial("localhost:" + std::to_string(os::local_address(*listener).port));
  os::Endpoint client{.length = sizeof client.storage};
  os::Descriptor socket;
  ASSERT_TRUE(run_until([&] {
    if (!socket) socket = os::Descriptor(::accept(**listener, reinterpret_cast<sockaddr*>(&client), &client.length));
    return bool(socket);
  }));
  EXPECT_EQ(client.address().host, "127.9.9.9");
}

TEST_P(EventLoopTest, GarbageAndSilenceAreDroppedButAnIdleClientIsNot) {
  needs_first_frame = true;
  timeout = 1s;
  start();
  const auto dial_and_send = [&](Bytes bytes) {
    const ConnectionId id = network().dial(address.text());
    network().output(id).append(bytes);
    return id;
  };
  const ConnectionId valid = dial_and_send(framed("hello")), garbage = dial_and_send("GET / HTTP/1.1\r\n\r\n"),
                     late_garbage = dial_and_send(framed("hello") + "GET / HTTP/1.1\r\n\r\n"),
                     silent = dial_and_send("");
  ASSERT_TRUE(
      run_until([&] { return closed.contains(garbage) && closed.contains(late_garbage) && closed.contains(silent); }));
  EXPECT_FALSE(closed.contains(valid));
  EXPECT_EQ(accepted.size(), 2);
  EXPECT_EQ(metrics.dropped_for_bad_input, 1);
  EXPECT_EQ(network().counters().dropped_for_bad_input, 1);
  EXPECT_EQ(metrics.dropped_for_timeout, 1);
}

TEST_P(EventLoopTest, AFloodingClientDoesNotStarveAnother) {
  start({.client_read_budget = 0us});
  ConnectionId flood, flood_in;
  std::tie(flood, flood_in) = connect();
  ConnectionId modest, modest_in;
  std::tie(modest, modest_in) = connect();
  for (int n = 0; n < 20'000; ++n) network().output(flood).append(framed(std::string(1000, 'x')));
  ASSERT_TRUE(run_until([&] { return !frames[flood_in].empty(); }));
  network().output(modest).append(framed("me too"));
  ASSERT_TRUE(run_until([&] { return !frames[modest_in].empty(); }));
  EXPECT_LT(frames[flood_in].size(), 10'000);
}

TEST_P(EventLoopTest, AGroupWithManyConnectionsDoesNotMakeAnotherWaitForAllOfThem) {
  constexpr int kCrowd = 40;
  start({.client_read_budget = 0us});
  std::vector<std::pair<ConnectionId, ConnectionId>> crowd;
  for (int n = 0; n < kCrowd; ++n) crowd.push_back(connect());
  ConnectionId modest, modest_in;
  std::tie(modest, modest_in) = connect();
  for (const auto& [out, in] : crowd) {
    network().set_input_group(in, 1);
    network().pause_input(in, true);
    network().output(out).append(framed("flood"));
  }
  network().set_input_group(modest_in, 2);
  network().pause_input(modest_in, true);
  network().output(modest).append(framed("me too"));
  ASSERT_TRUE(run_until([&] { return network().backlog(modest) == 0; }));
  for (int n = 0; n < 10; ++n) settle();

  for (const auto& [out, in] : crowd) network().pause_input(in, false);
  network().pause_input(modest_in, false);
  EXPECT_GT(network().input_delay(modest_in), 0s);
  int ahead = 0;
  frame_hook = [&](ConnectionId id, Bytes) { ahead += id != modest_in; };
  ASSERT_TRUE(run_until([&] { return !frames[modest_in].empty(); }));
  EXPECT_LT(ahead, kCrowd / 2);
}

TEST_P(EventLoopTest, FramesThatAReadHadNoTimeForComeInLaterTurnsAndBeforeTheClose) {
  start({.longest_client_read = 0us});
  ConnectionId out, in;
  std::tie(out, in) = connect();
  network().output(out).append(framed("a") + framed("b") + framed("c"));
  network().close(out);
  ASSERT_TRUE(run_until([&] { return !frames[in].empty(); }));
  EXPECT_LT(frames[in].size(), 3);
  ASSERT_TRUE(run_until([&] { return closed.contains(in); }));
  EXPECT_EQ(frames[in], (std::vector<std::string>{"a", "b", "c"}));
}

TEST_P(EventLoopTest, ClientsBeyondTheLimitAreRefused) {
  start({.most_connections = 2});
  connect();
  const ConnectionId extra = network().dial(address.text());
  ASSERT_TRUE(run_until([&] { return closed.contains(extra); }));
  EXPECT_EQ(accepted.size(), 1);
}

TEST_P(EventLoopTest, RunsEveryTaskThatOtherThreadsPost) {
  start();
  int done = 0;
  const auto post_many = [&] {
    for (int n = 0; n < 20'000; ++n)
      loop->post([&] {
        ++done;
        if (done == 40'000) loop->stop();
      });
  };
  const std::jthread one(post_many), other(post_many);
  loop->run(*this);
  EXPECT_EQ(done, 40'000);
}

TEST(ThreadWorkClock, RunsOnlyWhileItsThreadDoes) {
  workers::ThreadWorkClock clock;
  const Duration before = clock.read();
  std::this_thread::sleep_for(200ms);
  const Duration after = clock.read();
  EXPECT_LT(after - before, 100ms);
  while (clock.read() - after < 1ms) continue;
}

}  // namespace
}  // namespace weir::loop
