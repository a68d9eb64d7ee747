// These run against real etcd processes.

#include "runtime/etcd/etcd_store.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <lzma.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <condition_variable>
#include <csignal>
#include <fstream>
#include <future>
#include <random>

#include "runtime/etcd/transaction_sender.h"
#include "runtime/http/server.h"
#include "tests/support/scratch_folder.h"

namespace {
std::function<void()> before_compressing;
}

// The linker puts the second in place of liblzma's function, and gives that the first name.
extern "C" decltype(lzma_stream_buffer_encode) real_encode __asm__("__real_lzma_stream_buffer_encode");
extern "C" decltype(lzma_stream_buffer_encode) watched_encode __asm__("__wrap_lzma_stream_buffer_encode");

lzma_ret watched_encode(lzma_filter* filters, lzma_check check, const lzma_allocator* allocator, const std::uint8_t* in,
                        std::size_t in_size, std::uint8_t* out, std::size_t* written, std::size_t out_size) noexcept {
  if (before_compressing) before_compressing();
  return real_encode(filters, check, allocator, in, in_size, out, written, out_size);
}

namespace weir::etcd {
namespace {

using Answer = Store::Answer;

class EtcdStoreTest : public testing::Test {
 protected:
  ~EtcdStoreTest() override {
    store.reset();
    before_compressing = nullptr;
    stop_members();
  }

  void stop_members() {
    for (const pid_t pid : std::exchange(pids, {})) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
  }

  void start(int count) {
    for (int n = 0; n < count; ++n) {
      // Hosts made from the process id keep runs on one machine apart.
      members.push_back({fmt::format("127.{}.{}.{}", 100 + getpid() / 256 % 100, getpid() % 256, n + 1), 23790});
      initial_cluster += fmt::format("{}m{}=http://{}:23800", n ? "," : "", n, members[n].host);
    }
    start_members();
    connect();
    write("started", "yes");
  }

  void start_members() {
    for (std::size_t n = 0; n < members.size(); ++n) {
      spawn(fmt::format(
          "exec etcd --name m{0} --data-dir '{1}/m{0}' --initial-cluster {2} --pre-vote --heartbeat-interval 50 "
          "--election-timeout 400 --listen-client-urls http://{3} --advertise-client-urls http://{3} "
          "--listen-peer-urls http://{4}:23800 --initial-advertise-peer-urls http://{4}:23800 2>/dev/null",
          n, folder.path().string(), initial_cluster, members[n].text(), members[n].host));
    }
  }

  void spawn(const std::string& command) {
    pids.push_back(fork());
    if (pids.back() != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execlp("sh", "sh", "-c", command.c_str(), nullptr);
    _exit(127);
  }

  void connect(std::uint64_t writer = 1) {
    const auto post = [this](std::function<void()> task) {
      const std::lock_guard lock(mutex);
      tasks.push_back(std::move(task));
      posted.notify_one();
    };
    store.emplace(EtcdStore::Options{members, "/test/", std::nullopt, post, [](auto, auto) {}, {}, writer});
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    for (const Instant end = Instant::clock::now() + 60s; !condition();) {
      std::unique_lock lock(mutex);
      if (!posted.wait_until(lock, end, [&] { return !tasks.empty(); }) || Instant::clock::now() > end) return false;
      const auto taken = std::exchange(tasks, {});
      lock.unlock();
      for (const auto& task : taken) task();
    }
    return true;
  }

  /// Does an operation again until etcd is reached, as callers do.
  Answer retry_until_reached(const std::function<void(Store::Done)>& operation) {
    Answer last;
    const Store::Done done = [&](const Answer& answer) {
      last = answer;
      if (!answer.reached) operation(done);
    };
    operation(done);
    if (!run_until([&] { return last.reached; })) throw std::runtime_error("etcd was not reached; is it installed?");
    return last;
  }

  Answer get(const std::string& key) {
    return retry_until_reached([&](auto done) { store->get(key, required, done); });
  }
  Answer swap(const std::string& key, Store::Revision expected, const std::string& bytes) {
    return retry_until_reached([&](auto done) { store->swap(key, expected, bytes, required, done); });
  }
  void write(const std::string& key, const std::string& bytes) {
    EXPECT_EQ(swap(key, get(key).value.revision, bytes).value.bytes, bytes);
  }

  void watch(const std::string& prefix) {
    store->watch(prefix, [this](const std::string& key, const Store::Value& value) { seen[key] = value.bytes; });
  }

  os::ScratchFolder folder;
  std::vector<os::Address> members;
  std::string initial_cluster;  ///< The members, as --initial-cluster lists them.
  std::vector<pid_t> pids;
  std::mutex mutex;
  std::condition_variable posted;
  std::vector<std::function<void()>> tasks;
  std::map<std::string, std::string> seen;
  Store::Writes required;
  std::optional<EtcdStore> store;
};

TEST_F(EtcdStoreTest, APlacementDoesNotWaitForABurstOfNameBindings) {
  constexpr int kNames = 20'000;
  start(1);
  int names_answered = 0;
  for (int n = 0; n < kNames; ++n)
    store->swap(fmt::format("{}sessions/{}", n % 2 ? "" : "generation-12/", n), 0, "x", {},
                [&](const Answer&) { ++names_answered; });
  swap("streams/0", 0, "a1");
  EXPECT_LT(names_answered, kNames / 4);
}

TEST_F(EtcdStoreTest, SwapsOnlyTheExpectedRevisionAndAlwaysTellsTheValue) {
  start(1);
  const std::string binary("\0\xff\"\n", 4);
  EXPECT_EQ(get("k").value.revision, 0);
  EXPECT_FALSE(swap("k", 7, "no").swapped);

  const Answer made = swap("k", 0, binary);
  EXPECT_EQ(made.value.bytes, binary);
  EXPECT_EQ(made.value.revision, get("k").value.revision);

  const Answer lost = swap("k", 0, "rival");
  EXPECT_FALSE(lost.swapped);
  EXPECT_EQ(lost.value.bytes, binary);
  EXPECT_EQ(lost.value.revision, made.value.revision);

  EXPECT_EQ(swap("k", made.value.revision, "").value.revision, 0);
  EXPECT_EQ(get("k").value.revision, 0);
}

TEST_F(EtcdStoreTest, ManyOperationsShareTransactionsAndKeepTheirOrderOnEachKey) {
  start(1);
  constexpr int kKeys = 300;
  const Store::Revision before = get("started").value.revision;
  int answered = 0, reached = 0, swapped = 0;
  for (int n = 0; n < kKeys; ++n) {
    const std::string key = "name/" + std::to_string(n);
    const auto first_was_sent = std::make_shared<bool>(false);
    store->swap(key, 0, "first", {}, [&, first_was_sent](const Answer& answer) {
      *first_was_sent = answer.reached;
      ++answered;
      reached += answer.reached;
      swapped += answer.swapped;
    });
    const auto expect_first = [&, first_was_sent](const Answer& answer) {
      ++answered;
      EXPECT_TRUE(!answer.reached || !*first_was_sent || (!answer.swapped && answer.value.bytes == "first"));
    };
    store->swap(key, 0, "second", {}, expect_first);
    store->get(key, {}, expect_first);
  }
  ASSERT_TRUE(run_until([&] { return answered == 3 * kKeys; }));
  EXPECT_GT(swapped, 0);
  EXPECT_LT(swap("ended", 0, "yes").value.revision - before, reached / 4);
}

TEST_F(EtcdStoreTest, AWatchReportsWhatIsThereAndWhatComesUnderItsPrefixOnly) {
  start(1);
  write("log/1", "old");
  watch("log/");
  ASSERT_TRUE(run_until([&] { return seen.contains("log/1"); }));
  write("log0", "outside");
  write("log/1", "");
  write("log/2", std::string(100'000, 'n'));
  ASSERT_TRUE(run_until([&] { return seen.contains("log/2"); }));
  EXPECT_TRUE(seen == (std::map<std::string, std::string>{{"log/1", "old"}, {"log/2", std::string(100'000, 'n')}}));
}

TEST_F(EtcdStoreTest, WatchesThatEtcdHasConfirmedAreNotRestarted) {
  start(1);
  for (const std::string prefix : {"a/", "b/", "c/", "d/"}) watch(prefix);
  const std::uint64_t before = get("started").interruptions;
  std::this_thread::sleep_for(Watch::kConfirmationTimeout + 1s);
  EXPECT_EQ(get("started").interruptions, before);
}

TEST_F(EtcdStoreTest, EtcdReadsEveryWatchOfARequestThoughItAnswersTheFirstAtOnce) {
  start(1);
  const std::vector<std::string> prefixes(1000, "log/");
  std::promise<void> all_confirmed;
  const std::future<void> outcome = all_confirmed.get_future();
  std::size_t confirmed = 0;
  const auto count = [&](std::string_view line) {
    const std::optional<Changes> changes = read_watch_line(line);
    if (changes && changes->confirms_watch && ++confirmed == prefixes.size()) all_confirmed.set_value();
  };
  http::Client http(std::nullopt, {}, false);
  http.run([&] {
    http.send({.server = members[0], .target = "/v3/watch", .body = watch_request(prefixes, 0), .on_line = count},
              [](int, std::string_view) {});
  });
  EXPECT_EQ(outcome.wait_for(60s), std::future_status::ready);
}

TEST_F(EtcdStoreTest, WatchesThatHaveEndedLeaveRoomForOthers) {
  start(1);
  for (int generation = 0; generation < 200; ++generation) {
    watch(fmt::format("generation-{}/", generation));
    store->unwatch(fmt::format("generation-{}/", generation));
  }
  watch("log/");
  write("log/1", "written");
  EXPECT_TRUE(run_until([&] { return seen.contains("log/1"); }));
}

TEST_F(EtcdStoreTest, AWriteThatEtcdsWatchDropsInSilenceIsReportedAllTheSame) {
  members = {{fmt::format("127.{}.{}.9", 100 + getpid() / 256 % 100, getpid() % 256), 23790}};
  // This member confirms a watch and sends nothing more, although its later readings have a new key.
  const std::filesystem::path script = folder.path() / "member.py";
  std::ofstream(script) << R"(
import http.server, json, sys, threading
keys = []
class Member(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\n")
        if self.path == "/v3/watch":
            keys.append({"key": "L3Rlc3QvbG9nLzE=", "value": "eA==", "mod_revision": "2"})
            line = b'{"result": {"created": true}}\n'
            self.wfile.write(b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n" % (len(line), line))
            threading.Event().wait()
        body = json.dumps({"header": {"revision": str(1 + len(keys))}, "leader": "7",
                           "responses": [{"response_range": {"kvs": keys}}]}).encode()
        self.wfile.write(b"Content-Length: %d\r\n\r\n%s" % (len(body), body))
http.server.ThreadingHTTPServer((sys.argv[1], 23790), Member).serve_forever()
)";
  spawn(fmt::format("exec python3 '{}' {}", script.string(), members[0].host));
  connect();
  watch("log/");
  EXPECT_TRUE(run_until([&] { return seen.contains("log/1"); }));
}

TEST_F(EtcdStoreTest, CarriesOnWhileEachMemberInTurnIsFrozenAndThenOneIsKilled) {
  start(3);
  watch("log/");
  for (const auto& [victim, signal] : {std::pair(0, SIGSTOP), {1, SIGSTOP}, {2, SIGSTOP}, {0, SIGKILL}}) {
    const std::string key = fmt::format("log/{}-{}", victim, signal);
    kill(pids[victim], signal);
    write(key, "written");
    EXPECT_TRUE(run_until([&] { return seen.contains(key); })) << key;
    kill(pids[victim], SIGCONT);
  }
}

TEST_F(EtcdStoreTest, AWatchLeavesAMemberThatNamesALeaderButAppliesNothing) {
  start(1);
  // As one whose disk hangs, it reports a leader and serves nothing.
  http::Server hung([](const http::Server::Request& request, const http::Server::Respond& respond) {
    if (request.path != "/v3/maintenance/status") return respond({503, ""});
    respond({200, R"({"header": {"revision": "1"}, "leader": "7"})"});
  });
  auto socket = os::listen_on({"127.0.0.1", 0});
  members.insert(members.begin(), os::local_address(*socket));
  std::vector<accept::Listener> listeners;
  listeners.push_back(hung.listener(std::move(*socket), {}));
  accept::Metrics metrics;
  const accept::Acceptor acceptor(std::move(listeners), {.capacity = [] { return std::size_t{128}; }}, metrics);

  connect(1000);
  watch("log/");
  write("log/1", "written");
  EXPECT_TRUE(run_until([&] { return seen.contains("log/1"); }));
}

TEST_F(EtcdStoreTest, ListsARangeOfKeysInPages) {
  start(1);
  int written = 0;
  const std::function<void(int)> put = [&](int n) {
    store->swap(fmt::format("sessions/{}", n), 0, "x", {}, [&, n](const Answer& answer) {
      if (!answer.reached) return put(n);
      ++written;
    });
  };
  for (int n = 1000; n < 3500; ++n) put(n);
  ASSERT_TRUE(run_until([&] { return written == 2500; }));
  std::vector<std::string> keys{"sessions/1000"};
  for (bool has_more = true; has_more;) {
    std::optional<Store::Page> page;
    store->list(keys.back(), "sessions/3499", [&](const Store::Page& answer) { page = answer; });
    ASSERT_TRUE(run_until([&] { return page.has_value(); }));
    for (const auto& [key, value] : page->values) keys.push_back(key);
    has_more = page->has_more || !page->reached;
  }
  EXPECT_EQ(keys.size(), 2499);
  EXPECT_EQ(keys.back(), "sessions/3498");
}

TEST_F(EtcdStoreTest, AWatchMissesNothingThatWasCompactedWhileItsMemberWasFrozen) {
  start(3);
  watch("log/");
  write("log/1", "before");
  ASSERT_TRUE(run_until([&] { return seen.contains("log/1"); }));
  kill(pids[0], SIGSTOP);
  write("log/1", "after");
  const auto revision = swap("other", 0, "x").value.revision;
  std::promise<int> compacted;
  http::Client http;
  http.run([&] {
    http.send({members[1], "/v3/kv/compaction", fmt::format(R"({{"revision":{}}})", revision)},
              [&](int status, auto) { compacted.set_value(status); });
  });
  EXPECT_EQ(compacted.get_future().get(), 200);
  EXPECT_TRUE(run_until([&] { return seen["log/1"] == "after"; }));
}

TEST_F(EtcdStoreTest, EveryOperationIsAnsweredOnceWhenThereIsNoEtcd) {
  const auto silent = os::listen_on({"127.0.0.1", 0});
  members = {{"127.0.0.1", 1}, os::local_address(*silent)};
  connect();
  int unreached = 0;
  for (int n = 0; n < 5000; ++n) {
    store->swap(std::to_string(n % 1000), 0, "x", {}, [&](const Answer& answer) { unreached += !answer.reached; });
  }
  EXPECT_TRUE(run_until([&] { return unreached == 5000; }));
}

TEST_F(EtcdStoreTest, AnswersNameTheNewestWriteAndAMissingOneStopsTheOperation) {
  start(1);
  const std::uint64_t writer = get("started").newest.writer;
  const Answer written = swap("k", 0, "first");
  EXPECT_EQ(written.newest, (Store::WriteId{written.value.revision, writer}));
  connect(1000);
  required = {written.newest};
  EXPECT_EQ(get("other").newest, written.newest);

  // Another writer takes etcd past this revision, as one does that has not noticed a loss. The first never wrote at it.
  const Store::WriteId lost{swap("other", 0, "x").value.revision, writer};
  write("other", "y");
  required = {get("other").newest, lost};
  EXPECT_TRUE(get("k").lacks_required);
  EXPECT_TRUE(swap("k", written.value.revision, "second").lacks_required);
  required = {};
  EXPECT_EQ(get("k").value.bytes, "first");
}

TEST_F(EtcdStoreTest, AnEtcdThatStartsAgainFromNothingCountsAsAnInterruptionAndIsWatchedAfresh) {
  start(1);
  watch("log/");
  for (int n = 0; n < 5; ++n) write("log/1", std::to_string(n));
  ASSERT_TRUE(run_until([&] { return seen["log/1"] == "4"; }));
  const Answer before = get("log/1");

  stop_members();
  std::filesystem::remove_all(folder.path() / "m0");
  start_members();  // It elects itself in the same Raft term as the first time.
  EXPECT_GT(get("log/1").interruptions, before.interruptions);
  write("log/2", "at a low revision");
  EXPECT_TRUE(run_until([&] { return seen.contains("log/2"); }));
  required = {before.newest};
  EXPECT_TRUE(get("log/1").lacks_required);
}

TEST_F(EtcdStoreTest, AWriterNeverMakesALostWriteOfItsOwnSeemPresent) {
  start(1);
  const Store::WriteId first = swap("k", 0, "x").newest;
  const Store::WriteId lost = swap("other", 0, "x").newest;
  EXPECT_EQ(lost.writer, first.writer) << "each ID leaves a key in etcd, so they must be used again";

  stop_members();
  std::filesystem::remove_all(folder.path() / "m0");
  start_members();
  for (int n = 0; n < 10; ++n) write("k", std::to_string(n));
  ASSERT_GT(get("k").newest.revision, lost.revision);
  required = {lost};
  EXPECT_TRUE(get("k").lacks_required);
}

TEST_F(EtcdStoreTest, TheCopiesOfATransactionExcludeEachOtherAndAreDifferentWrites) {
  start(1);
  const std::vector<Operation> operations{{.key = "/test/k", .is_swap = true, .bytes = "x"}};
  http::Client client;
  const auto send = [&](const Writer& writer) {
    std::promise<std::string> response;
    client.run([&] {
      client.send({members[0], "/v3/kv/txn", transaction_request(writer, operations)},
                  [&](int, auto body) { response.set_value(std::string(body)); });
    });
    return read_transaction(response.get_future().get(), writer, operations).value();
  };
  EXPECT_EQ(send({"/test/", 100}).answers[0].newest.writer, 100);
  EXPECT_TRUE(send({.prefix = "/test/", .id = 100, .successor = 101}).is_writer_stale);

  const Store::WriteId resent = send({.prefix = "/test/", .id = 200, .successor = 201}).answers[0].newest;
  EXPECT_TRUE(send({"/test/", 200}).is_writer_stale);
  required = {resent};
  EXPECT_FALSE(get("k").lacks_required);
  required = {{resent.revision, 200}};  // The first copy, as another branch may have carried it out.
  EXPECT_TRUE(get("k").lacks_required);
}

TEST_F(EtcdStoreTest, OperationsThatRequireManyWritersDoNotOverfillATransaction) {
  start(1);
  int refused = 0;
  for (std::uint64_t n = 0; n < 20; ++n) {
    Store::Writes writes;
    while (writes.size() < Store::kMostRequired) writes.push_back({5, 1000 * n + writes.size()});
    store->get(std::to_string(n), writes, [&](const Answer& answer) { refused += answer.lacks_required; });
  }
  EXPECT_TRUE(run_until([&] { return refused == 20; }));
}

TEST_F(EtcdStoreTest, ARequestThatIsRefusedForGoodSaysWhyAndFailsNoOther) {
  start(1);
  std::string incompressible(1'800'000, 0);
  std::ranges::generate(incompressible,
                        [random = std::mt19937(std::random_device()())]() mutable { return char(random()); });
  std::vector<Answer> small;
  std::optional<Answer> large;
  for (int n = 0; n < 10; ++n)
    store->swap(std::to_string(n), 0, "small", {}, [&](const Answer& answer) { small.push_back(answer); });
  store->swap("large", 0, std::move(incompressible), {}, [&](const Answer& answer) { large = answer; });
  ASSERT_TRUE(run_until([&] { return large && small.size() == 10; }));
  EXPECT_TRUE(std::ranges::all_of(small, &Answer::reached));
  EXPECT_FALSE(large->reached);
  EXPECT_EQ(large->refusal, "etcdserver: request is too large");
}

TEST_F(EtcdStoreTest, AValueIsCompressedOnceAndMeanwhileOtherRequestsAreAnswered) {
  const auto compressions = std::make_shared<std::atomic<int>>();
  std::promise<void> began, may_end;
  const std::future<void> has_begun = began.get_future();
  before_compressing = [&began, compressions, end = may_end.get_future().share()] {
    if (++*compressions == 1) began.set_value();
    end.wait();
  };
  // This member fails the first transaction and answers the probe, so it is sent again.
  std::atomic<int> transactions = 0;
  http::Server member([&](const http::Server::Request& request, const http::Server::Respond& respond) {
    if (request.path != "/v3/kv/txn") return respond({200, R"({"header": {"revision": "1"}, "leader": "7"})"});
    if (++transactions == 1) return respond({503, ""});
    respond({400, R"({"message": "refused"})"});
  });
  auto socket = os::listen_on({"127.0.0.1", 0});
  members = {os::local_address(*socket)};
  std::vector<accept::Listener> listeners;
  listeners.push_back(member.listener(std::move(*socket), {}));
  accept::Metrics metrics;
  const accept::Acceptor acceptor(std::move(listeners), {.capacity = [] { return std::size_t{128}; }}, metrics);
  connect();

  bool is_listed = false, is_answered = false;
  store->swap("large", 0, std::string(5000, 'x'), {}, [&](const Answer&) { is_answered = true; });
  has_begun.wait();
  store->list("a", "b", [&](const Store::Page&) { is_listed = true; });
  EXPECT_TRUE(run_until([&] { return is_listed; }));
  may_end.set_value();
  EXPECT_TRUE(run_until([&] { return is_answered; }));
  EXPECT_EQ(*compressions, 1);
}

TEST(TransactionSender, GivesAMemberTimeToReadALargeRequestBeforeItSendsThatAgain) {
  const auto reading = os::listen_on({"127.0.0.1", 0});
  http::Server other([](const http::Server::Request&, const http::Server::Respond& respond) { respond({200, "{}"}); });
  auto socket = os::listen_on({"127.0.0.1", 0});
  const std::vector addresses{os::local_address(*reading), os::local_address(*socket)};
  std::vector<accept::Listener> listeners;
  listeners.push_back(other.listener(std::move(*socket), {}));
  accept::Metrics metrics;
  const accept::Acceptor acceptor(std::move(listeners), {.capacity = [] { return std::size_t{128}; }}, metrics);

  http::Client client;
  Members members(
      client, addresses, [](auto, auto) {}, [] {});
  std::promise<Instant> resent;
  int requests = 0;
  const auto make_request = [&](bool) {
    if (++requests == 2) resent.set_value(Instant::clock::now());
    return std::string(1 << 20, ' ');
  };
  const auto sender = std::make_shared<TransactionSender>(client, members, make_request, [](auto...) { return false; });
  std::future<Instant> resent_at = resent.get_future();
  const Instant began = Instant::clock::now();
  client.run([sender] { sender->send(0); });
  EXPECT_GT(resent_at.get() - began, 1s);
  client.stop();
}

TEST(Interruptions, AreElectionsFailuresAndChangesOfMember) {
  Interruptions interruptions;
  const std::uint64_t first = interruptions.note_answer(0, 2);
  interruptions.note_failure(1);  // A member that we were not using is dead.
  EXPECT_EQ(interruptions.note_answer(0, 2), first);
  EXPECT_EQ(interruptions.note_answer(2, 2), first + 1);
  EXPECT_EQ(interruptions.note_answer(0, 2), first + 1);
  interruptions.note_failure(2);
  EXPECT_EQ(interruptions.note_answer(0, 2), first + 2);
  EXPECT_EQ(interruptions.note_answer(0, 3), first + 3);
}

TEST(Messages, AWatchEndsOnCompactionAnErrorOrNonsense) {
  EXPECT_TRUE(read_watch_line(R"({"result":{"header":{"revision":"9"},"created":true}})"));
  EXPECT_FALSE(read_watch_line(R"({"result":{"header":{},"canceled":true,"compact_revision":"7"}})"));
  EXPECT_FALSE(read_watch_line(R"({"error":{"grpc_code":14,"message":"transport is closing"}})"));
  EXPECT_FALSE(read_watch_line("<html>"));
}

}  // namespace
}  // namespace weir::etcd
