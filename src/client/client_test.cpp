// The public API, over real sockets.

#include "weir/client.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <latch>
#include <thread>

#include "client/forks.h"
#include "protocol/client/answers.h"
#include "tests/support/client_harness.h"
#include "weir/c.h"

namespace {
std::atomic<bool> name_server_is_silent = false;
std::atomic<int> blocked_look_ups = 0;
}  // namespace

/// Stands in for the C library's. A host in "slow.test" is this machine, once its name server answers.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (!host || !std::string_view(host).ends_with("slow.test") || (hints->ai_flags & AI_NUMERICHOST))
    return real(host, port, hints, found);
  ++blocked_look_ups;
  name_server_is_silent.wait(true);
  return real("127.0.0.1", port, hints, found);
}

namespace weir {
namespace {

constexpr Bytes kBringsACheckpoint = "checkpoint";
constexpr std::size_t kLongReplyBytes = 2 * wire::kMaxClientFrameBytes + 1;

/// Stands in for a broker: it accepts every request, and hands each event to the sessions on the same connection.
class EchoBroker {
 public:
  EchoBroker() {
    sockaddr_in local{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof local;
    auto* generic = reinterpret_cast<sockaddr*>(&local);
    WEIR_CHECK(::bind(listener_, generic, size) == 0 && ::listen(listener_, 1024) == 0);
    ::getsockname(listener_, generic, &size);
    address = fmt::format("127.0.0.1:{}", ntohs(local.sin_port));
    thread_ = std::thread([this] {
      while (!stopping_) serve();
    });
  }

  ~EchoBroker() {
    stopping_ = true;
    thread_.join();
    for (const auto& [fd, peer] : peers_) ::close(fd);
    ::close(listener_);
  }

  std::string address;
  std::atomic<std::size_t> bytes_per_write = -1;
  /// How many of each it has had.
  std::atomic<int> hang_ups = 0, closes = 0, empty_publishes = 0;
  std::atomic<std::uint64_t> bookmarked = 0;  ///< The number in the latest bookmark.

 private:
  struct Peer {
    Buffer in, out;
    std::vector<client::Recipient> sessions;
  };

  void serve() {
    std::vector<pollfd> fds{{listener_, POLLIN}};
    for (const auto& [fd, peer] : peers_) fds.push_back({fd, short(POLLIN | (peer.out.empty() ? 0 : POLLOUT))});
    ::poll(fds.data(), fds.size(), 5);
    for (const pollfd& ready : fds) {
      if (!ready.revents) continue;
      if (ready.fd == listener_)
        peers_.try_emplace(::accept(listener_, nullptr, nullptr));
      else
        serve(ready.fd);
    }
  }

  void serve(int fd) {
    Peer& peer = peers_[fd];
    const ssize_t count = ::recv(fd, peer.in.room(1 << 16), 1 << 16, MSG_DONTWAIT);
    if (count == 0 || (count < 0 && errno != EAGAIN)) {
      ::close(fd);
      peers_.erase(fd);
      ++hang_ups;
      return;
    }
    peer.in.commit(std::max<ssize_t>(count, 0));
    Bytes input = peer.in.view();
    for (Bytes frame; wire::split_frame(input, frame, wire::kMaxClientFrameBytes) == wire::Split::frame;) {
      wire::dispatch<wire::Hello, wire::Open, wire::Publish, wire::Change, wire::Close, wire::AdminRequest,
                     wire::SaveBookmark>(frame, [&](const auto& message) { handle(peer, message); });
    }
    peer.in.consume(peer.in.size() - input.size());
    const std::size_t size = std::min(peer.out.size(), bytes_per_write.load());
    peer.out.consume(std::max<ssize_t>(::send(fd, peer.out.data(), size, MSG_DONTWAIT | MSG_NOSIGNAL), 0));
  }

  void handle(Peer& peer, const wire::Hello&) {
    write(peer.out, wire::Welcome{"echo", 0, 600'000, {}, wire::kClientVersions.newest});
  }
  void handle(Peer& peer, const wire::AdminRequest& ask) {
    write(peer.out, wire::Reply{ask.id, ask.json == "long" ? std::string(kLongReplyBytes, 'x') : ask.json});
  }
  void handle(Peer& peer, const wire::Change& change) {
    if (change.selector == kBringsACheckpoint) write(peer.out, wire::Checkpoint{change.number});
    write(peer.out, wire::Answered{change.channel, change.number});
  }
  void handle(Peer& peer, const wire::Close& close) {
    ++closes;
    if (close.graceful) write(peer.out, wire::Ended{close.channel, Code::closed});
  }
  void handle(Peer& peer, const wire::SaveBookmark& save) {
    bookmarked = std::stoull(std::string(save.bookmark.substr(save.bookmark.find(':') + 1)));
    write(peer.out, wire::BookmarkSaved{save.channel, save.number});
  }
  void handle(Peer& peer, const wire::Open& open) {
    if (open.erase) return write(peer.out, wire::Ended{open.channel, Code::session_deleted});
    if (open.role == wire::Role::subscriber) peer.sessions.push_back({open.channel, {1}});
    write(peer.out, wire::Opened{open.channel});
  }
  void handle(Peer& peer, const wire::Publish& publish) {
    empty_publishes += publish.events.empty();
    std::uint64_t number = publish.first;
    for (Reader in(publish.events); !in.empty(); ++number) {
      client::write_deliveries(peer.out, {std::to_string(publish.channel), number, in.sized_bytes()}, peer.sessions);
    }
    write(peer.out, wire::Answered{publish.channel, number - 1});
  }

  int listener_ = ::socket(AF_INET, SOCK_STREAM, 0);
  std::map<int, Peer> peers_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

bool comes_true(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 1min;
  while (!condition() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(1ms);
  return condition();
}

class Api : public testing::Test {
 protected:
  EchoBroker broker;
  ClientOptions options{.servers = {broker.address}};
  Loop loop;
};

TEST_F(Api, ManyThreadsPublishThroughASmallWindow) {
  constexpr std::int64_t kThreads = 4, kEach = 2000;
  std::vector<std::int64_t> next(kThreads);
  Client client(options);
  Session session = client.session({.name = "s", .on_event = [&](const Delivery& delivery) {
                                      const auto thread = std::get<std::int64_t>(*delivery.event.find("thread"));
                                      EXPECT_EQ(delivery.event.find("n"), Value(next[thread]++));
                                    }});
  Publisher publisher = client.publisher({.window_events = 64});
  std::vector<std::jthread> threads;
  for (std::int64_t thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, thread] {
      for (std::int64_t n = 0; n < kEach; ++n)
        EXPECT_EQ(publisher.publish(Event().set("thread", thread).set("n", n)), Queued::yes);
    });
  }
  threads.clear();
  EXPECT_EQ(publisher.close().code, Code::ok);
  EXPECT_EQ(session.close().code, Code::ok);
  EXPECT_EQ(next, std::vector(kThreads, kEach));
}

/// Each event of the first round is published twice more from its callback, through a small window.
TEST_F(Api, ACallbackPublishesBeyondTheWindowAndGetsNothingMoreUntilThereIsRoom) {
  constexpr std::int64_t kEvents = 300;
  constexpr std::size_t kWindow = 8;
  for (const bool is_threaded : {false, true}) {
    for (const bool is_same_client : {false, true}) {
      const auto make_client = [&] { return is_threaded ? Client(options) : Client(loop, options); };
      Client client = make_client();
      std::atomic<std::int64_t> handled = 0;
      std::uint64_t saved = 0;
      std::size_t most_unanswered = 0;
      Publisher out = (is_same_client ? client : make_client())
                          .publisher({.window_events = kWindow, .on_answer = [&](const PublishAnswer& answer) {
                                        EXPECT_EQ(answer.tag, saved++);
                                      }});
      Session in = client.session({.name = "s", .on_event = [&](const Delivery& delivery) {
                                     if (!delivery.event.find("n")) return;
                                     EXPECT_EQ(delivery.event.find("n"), Value(handled.load()));
                                     for (const int copy : {0, 1})
                                       EXPECT_EQ(out.publish(Event(), 2 * handled + copy), Queued::yes);
                                     most_unanswered = std::max(most_unanswered, out.unanswered());
                                     ++handled;
                                   }});
      Publisher source = client.publisher({.name = "source"});
      for (std::int64_t n = 0; n < kEvents; ++n) source.publish(Event().set("n", n));
      EXPECT_EQ(source.close().code, Code::ok);
      EXPECT_EQ(in.close().code, Code::ok);
      EXPECT_EQ(out.close().code, Code::ok);
      EXPECT_EQ(saved, 2 * kEvents);
      EXPECT_LE(most_unanswered, kWindow + 3);
    }
  }
}

TEST_F(Api, ACallbackChangesFiltersBeyondTheWindow) {
  constexpr SubscriptionId kChanges = 100;
  SubscriptionId answered = 0;
  Session session;
  session =
      Client(loop, options).session({.window_changes = 2, .on_answer = [&](const ChangeAnswer& answer) {
                                       EXPECT_EQ(answer.id, answered++);
                                       for (SubscriptionId id = 1; id < kChanges && answer.id == 0; ++id)
                                         session.subscribe(id, "x > 1");
                                       if (answer.id == 0) {
                                         EXPECT_EQ(session.try_change(ChangeOp::subscribe, -1, "x > 1"), Queued::full);
                                       }
                                     }});
  session.subscribe(0, "x > 1");
  EXPECT_EQ(session.flush().code, Code::ok);
  EXPECT_EQ(answered, kChanges);
}

TEST_F(Api, ClosingFailsIfACallbackHasPublishedAfterThePublishersClose) {
  Client client(loop, options);
  Publisher out = client.publisher();
  EXPECT_EQ(out.close().code, Code::ok);
  Session in = client.session({.name = "s", .on_event = [&](const Delivery&) { out.publish(Event()); }});
  Publisher source = client.publisher();
  source.publish(Event());
  EXPECT_EQ(source.close().code, Code::ok);
  EXPECT_EQ(in.close().code, Code::invalid_request);
  EXPECT_EQ(out.flush().code, Code::invalid_request);
}

TEST_F(Api, OnlyThePublisherFailsToCloseWhoseAnswerHasPublishedAfterAnothersClose) {
  Client client(loop, options);
  Session unrelated = client.session({.name = "s"});
  Publisher out = client.publisher();
  EXPECT_EQ(out.close().code, Code::ok);
  Publisher source = client.publisher({.on_answer = [&](const PublishAnswer&) { out.publish(Event()); }});
  source.publish(Event());
  EXPECT_EQ(source.close().code, Code::invalid_request);
  EXPECT_EQ(unrelated.close().code, Code::ok);
}

TEST_F(Api, ClosingFailsIfACallbacksChangeComesTooLateForASessionThatStays) {
  for (const std::string name : {"", "s"}) {
    Session session;
    session = Client(loop, options).session({.name = name, .on_answer = [&](const ChangeAnswer&) {
                                               session.unsubscribe(1);
                                             }});
    session.subscribe(1, "x > 1");
    EXPECT_EQ(session.close().code, name.empty() ? Code::ok : Code::invalid_request);
  }
}

TEST_F(Api, InCAChannelsOwnAnswersFillItsWindowAndNoMore) {
  struct Feed {
    void fill() {
      while (weir_publish(channel, nullptr, 0, {payload.data(), payload.size()}) == WEIR_QUEUED) ++queued;
      weir_channel_close(channel);
      filled.count_down();
    }
    const std::string payload = std::string(500'000, 'x');
    std::atomic<weir_channel*> channel;
    std::size_t queued = 0;
    std::latch filled{1};
  } feed;
  const weir_client_options where{.servers = {broker.address.data(), broker.address.size()}};
  const weir_channel_options given{.context = {&feed},
                                   .on_answer = [](void* data, weir_outcome, weir_bytes, std::uint64_t number) {
                                     if (number == 1) static_cast<Feed*>(data)->fill();
                                   }};
  weir_client* const client = weir_client_new(&where);
  feed.channel = weir_publisher_new(client, &given);
  ASSERT_EQ(weir_publish(feed.channel, nullptr, 0, {}), WEIR_QUEUED);
  feed.filled.wait();
  EXPECT_EQ(feed.queued, PublisherOptions().window_bytes / feed.payload.size() + 1);
  weir_channel_free(feed.channel);
  weir_client_free(client);
}

TEST_F(Api, NoThreadOfTheLibraryTakesTheProcesssSignals) {
  const auto count_open_to_sigterm = [] {
    int count = 0;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::ifstream status(task.path() / "status");
      for (std::string line; std::getline(status, line);)
        if (line.starts_with("SigBlk:")) count += !(std::stoull(line.substr(7), nullptr, 16) >> (SIGTERM - 1) & 1);
    }
    return count;
  };
  ASSERT_TRUE(Client(loop, options).ask("{}", kForever));  // The broker's thread has begun.
  const int before = count_open_to_sigterm(), look_ups = blocked_look_ups;
  name_server_is_silent = true;
  const Publisher looking_up = Client(loop, {.servers = {"other.slow.test:1"}}).publisher();
  while (blocked_look_ups == look_ups) loop.poll(1ms);
  Client client(options);
  EXPECT_TRUE(client.ask("{}", kForever));
  EXPECT_EQ(count_open_to_sigterm(), before);
  name_server_is_silent = false;
  name_server_is_silent.notify_all();
}

TEST_F(Api, OneLoopDrivesManyClients) {
  constexpr std::size_t kClients = 200;
  std::size_t answers = 0;
  std::vector<Session> sessions;
  for (std::size_t count = 0; count < kClients; ++count) {
    sessions.push_back(Client(loop, options).session({.on_answer = [&](const ChangeAnswer&) { ++answers; }}));
    sessions.back().subscribe(1, "x > 1");
  }
  while (answers < kClients) loop.poll(kForever);
  for (Session& session : sessions) EXPECT_EQ(session.close().code, Code::ok);
}

TEST_F(Api, FramesSurviveBeingSplitAnywhere) {
  Client client(loop, options);
  std::vector<std::string> sent, received;
  Session session =
      client.session({.on_event = [&](const Delivery& got) { received.emplace_back(got.event.payload()); }});
  Publisher publisher = client.publisher();
  for (const auto& [bytes_per_write, size] : {std::pair{1, 9}, {3, 40}, {1000, 700}, {1 << 30, 1 << 20}}) {
    broker.bytes_per_write = bytes_per_write;
    for (char letter = 'a'; letter < 'k'; ++letter)
      publisher.publish(Event().set_payload(sent.emplace_back(size, letter)));
    ASSERT_EQ(publisher.flush().code, Code::ok);
  }
  EXPECT_TRUE(received == sent);
}

TEST_F(Api, AReplyMayBeLongerThanAFrame) {
  const Result<std::string> reply = Client(loop, options).ask("long", kForever);
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_TRUE(*reply == std::string(kLongReplyBytes, 'x'));
}

TEST_F(Api, FlushReportsTheFirstRefusalOnce) {
  Publisher publisher = Client(loop, options).publisher();
  publisher.publish(Event().set("x", std::nan("")));
  publisher.publish(Event().set("x", 1.0));
  EXPECT_EQ(publisher.flush().code, Code::invalid_event);
  EXPECT_EQ(publisher.flush().code, Code::ok);
}

TEST_F(Api, SkipsServersThatCannotBeReached) {
  Client client(loop, {.servers = {"no port", "127.0.0.1:1", broker.address}});
  EXPECT_EQ(*client.ask("{}", kForever), "{}");
  EXPECT_EQ(client.delete_session("s").code, Code::ok);
  EXPECT_EQ(Client(loop, {.servers = {"127.0.0.1:1"}}).ask("{}", kForever).error().code, Code::unavailable);
}

TEST_F(Api, ReceivesNothingWhileReadingIsPaused) {
  Client client(loop, options);
  Session session = client.session({});
  client.pause_reading(true);
  session.subscribe(1, "x > 1");
  EXPECT_EQ(session.flush(100ms).code, Code::unavailable);
  client.pause_reading(false);
  EXPECT_EQ(session.flush().code, Code::ok);
}

TEST_F(Api, ACallbackMayDestroyItsOwnClientButCannotWait) {
  std::optional<Session> session;
  session = Client(loop, options).session({.on_answer = [&](const ChangeAnswer&) {
    session->unsubscribe(1);
    EXPECT_EQ(session->flush().code, Code::unavailable);
    session.reset();
  }});
  session->subscribe(1, "x > 1");
  while (session) loop.poll(kForever);
}

TEST_F(Api, ALookUpOfAHostsNameHoldsUpNoOtherClient) {
  name_server_is_silent = true;
  const int before = blocked_look_ups;
  Publisher named =
      Client(loop, {.servers = {"slow.test" + broker.address.substr(broker.address.find(':'))}}).publisher();
  named.publish(Event());
  while (blocked_look_ups == before) loop.poll(1ms);
  EXPECT_EQ(*Client(loop, options).ask("{}", kForever), "{}");
  name_server_is_silent = false;
  name_server_is_silent.notify_all();
  EXPECT_EQ(named.flush().code, Code::ok);
}

TEST_F(Api, OtherThreadsCallAndTimeOutWhileACallbackRuns) {
  std::latch entered(1), may_return(1);
  bool has_returned = false;
  Session session = Client(options).session({.on_answer = [&](const ChangeAnswer& answer) {
    if (answer.id != 1) return;
    entered.count_down();
    may_return.wait();
    has_returned = true;
  }});
  session.subscribe(1, "x > 1");
  entered.wait();
  EXPECT_EQ(session.flush(1ms).code, Code::unavailable) << "a request is unanswered until its callback returns";
  EXPECT_EQ(session.subscribe(2, "x > 1"), Queued::yes);
  EXPECT_EQ(session.unanswered(), 2u);
  may_return.count_down();
  EXPECT_EQ(session.flush().code, Code::ok);
  EXPECT_TRUE(has_returned);
}

TEST_F(Api, DestroyingASessionWaitsForItsCallback) {
  std::latch entered(1);
  std::atomic<bool> has_returned = false;
  Client client(options);
  std::optional<Session> session = client.session({.on_answer = [&](const ChangeAnswer&) {
    entered.count_down();
    std::this_thread::sleep_for(20ms);
    has_returned = true;
  }});
  session->subscribe(1, "x > 1");
  entered.wait();
  session.reset();
  EXPECT_TRUE(has_returned);
}

TEST_F(Api, DestroyingAClientWaitsForItsCallbackAndNoneFollowsThoughASessionLives) {
  std::latch entered(1);
  std::atomic<int> returned = 0;
  options.on_checkpoint = [&](Checkpoint) {
    if (returned == 0) entered.count_down();
    std::this_thread::sleep_for(20ms);
    ++returned;
  };
  std::optional<Client> client(options);
  Session session = client->session({});
  session.subscribe(1, kBringsACheckpoint);
  entered.wait();
  client.reset();
  EXPECT_EQ(returned, 1);
  session.subscribe(2, kBringsACheckpoint);
  EXPECT_EQ(session.close().code, Code::ok);
  EXPECT_EQ(returned, 1);
}

TEST_F(Api, ABlockedCallbackHoldsUpNeitherSignsOfLifeNorProgressNorAbandoning) {
  // The client's thread outlives this test.
  const auto blocked_at = std::make_shared<std::atomic<std::uint64_t>>(0);
  Client client(options);
  Session session = client.session({.name = "s", .on_event = [blocked_at](const Delivery& delivery) {
                                      *blocked_at = delivery.number;
                                      while (*blocked_at == delivery.number) std::this_thread::sleep_for(1ms);
                                    }});
  Publisher publisher = client.publisher({.name = "p", .sequence = "n"});
  for (const std::int64_t n : {1, 2, 3}) publisher.publish(Event().set("n", n));
  for (const std::uint64_t number : {1, 2}) {
    EXPECT_TRUE(comes_true([&] { return *blocked_at == number; }));
    EXPECT_TRUE(comes_true([&, before = broker.empty_publishes.load()] { return broker.empty_publishes > before; }));
    *blocked_at = 0;
  }
  EXPECT_TRUE(comes_true([&] { return broker.bookmarked >= 2 && *blocked_at == 3; }));
  session.abandon();
  publisher.abandon();
  client.abandon();
  EXPECT_TRUE(comes_true([&] { return broker.closes >= 2; }));
  *blocked_at = 0;
  EXPECT_TRUE(comes_true([&] { return broker.hang_ups == 1; }));
  EXPECT_EQ(broker.bookmarked, 2u);
}

TEST_F(Api, SlowCallbacksGoOnSavingProgressWithinOneTurn) {
  for (const bool is_threaded : {false, true}) {
    EchoBroker own_broker;  // An earlier client's last bookmark may follow its Close.
    options.servers = {own_broker.address};
    Client client = is_threaded ? Client(options) : Client(loop, options);
    std::uint64_t saved_meanwhile = 0;
    Session session = client.session({.name = "s", .on_event = [&](const Delivery& delivery) {
                                        if (saved_meanwhile < 35) std::this_thread::sleep_for(20ms);
                                        saved_meanwhile = own_broker.bookmarked;
                                        EXPECT_LT(saved_meanwhile, delivery.number);
                                      }});
    Publisher publisher = client.publisher();
    client.pause_reading(true);  // So that all the events go in one frame.
    for (int count = 0; count < 3000; ++count) publisher.publish(Event());
    client.pause_reading(false);
    EXPECT_EQ(publisher.close().code, Code::ok);
    EXPECT_GE(saved_meanwhile, 35u);
    session.close();
  }
}

TEST_F(Api, AForkedChildDoesNotKeepItsDeadParentsConnectionOpen) {
  int ends[2];
  ASSERT_EQ(::pipe(ends), 0);
  const int fd = client::open_unshared_socket(AF_INET);
  const sockaddr_in target{
      AF_INET, htons(std::stoi(broker.address.substr(broker.address.find(':') + 1))), {htonl(INADDR_LOOPBACK)}};
  std::ignore = ::connect(fd, reinterpret_cast<const sockaddr*>(&target), sizeof target);
  pollfd connected{fd, POLLOUT};
  ASSERT_EQ(::poll(&connected, 1, -1), 1);
  const pid_t child = ::fork();
  if (child == 0) {
    ::close(ends[1]);
    char nothing = 0;
    ::_exit(::read(ends[0], &nothing, 1));
  }
  client::close_unshared_socket(fd);  // As at a death, there is no shutdown().
  EXPECT_TRUE(comes_true([&] { return broker.hang_ups == 1; }));
  for (const int end : ends) ::close(end);
  ::waitpid(child, nullptr, 0);
}

TEST(Forks, WaitForWhoeverHoldsALockOfTheProcess) {
  std::atomic<bool> is_locked = false;
  std::latch entered(1), forked(1);
  const std::jthread holder([&] {
    {
      const client::ForkGuard guard;
      is_locked = true;
      entered.count_down();
      std::this_thread::sleep_for(50ms);
      is_locked = false;
    }
    forked.wait();
  });
  entered.wait();
  const pid_t child = ::fork();
  if (child == 0) ::_exit(is_locked);
  forked.count_down();
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_F(Api, SpacesAroundAnAddressMeanNothing) {
  EXPECT_TRUE(Client(loop, {.servers = {" " + broker.address + " "}}).ask("{}", 1min));
}

TEST_F(Api, InCAListingNeedsNoCallback) {
  const weir_client_options where{.servers = {broker.address.data(), broker.address.size()}};
  const weir_channel_options defaults{};
  weir_client* const client = weir_client_new(&where);
  weir_channel* const session = weir_session_new(client, &defaults);
  std::atomic<bool> is_released = false;
  weir_subscriptions(session, {&is_released, [](void* flag) { *static_cast<std::atomic<bool>*>(flag) = true; }},
                     nullptr);
  weir_channel_close(session);
  EXPECT_TRUE(comes_true([&] { return is_released.load(); }));
  weir_channel_free(session);
  weir_client_free(client);
}

TEST_F(Api, TheCallbacksOfTwoClientsMayCallAndDestroyEachOthersPublishers) {
  std::latch both_inside(2), both_have_called(2), both_done(2);
  std::array<Client, 2> clients{Client(options), Client(options)};
  std::array<std::optional<Publisher>, 2> spares{clients[0].publisher(), clients[1].publisher()};
  std::array<Publisher, 2> triggers;
  for (const int side : {0, 1}) {
    triggers[side] = clients[side].publisher({.on_answer = [&, side](const PublishAnswer&) {
      std::optional<Publisher>& other = spares[1 - side];
      both_inside.arrive_and_wait();
      EXPECT_EQ(other->try_publish(Event()), Queued::yes);
      EXPECT_EQ(other->flush().code, Code::unavailable);
      both_have_called.arrive_and_wait();
      other.reset();
      both_done.count_down();
    }});
    triggers[side].publish(Event());
  }
  both_done.wait();
}

TEST_F(Api, AForkedChildThatDestroysAClientLeavesItsParentsAlone) {
  std::optional<Publisher> polled = Client(loop, options).publisher(), threaded = Client(options).publisher();
  const auto round_trips = [&] {
    for (Publisher* publisher : {&*polled, &*threaded}) {
      publisher->publish(Event());
      ASSERT_EQ(publisher->flush(1min).code, Code::ok);
    }
  };
  round_trips();
  const pid_t child = ::fork();
  if (child == 0) {
    ::alarm(60);
    polled.reset();
    threaded.reset();
    ::_exit(0);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  round_trips();
}

/// A daemon closes every descriptor, and the application's next file then takes the number.
TEST(Descriptors, NoneOutlivesTheLastClient) {
  const auto count_open = [] { return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")); };
  // On a new thread, nothing that is local to a thread is left from another test.
  std::thread([&] {
    const auto before = count_open();
    {
      Loop loop;
      const Client client(loop, {.servers = {"127.0.0.1:1"}});
    }
    EXPECT_LE(count_open(), before);
  }).join();
}

}  // namespace
}  // namespace weir
