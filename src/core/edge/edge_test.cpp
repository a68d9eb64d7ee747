#include "core/edge/edge.h"

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::ElementsAre;

/// The parts have their own tests. These check that they are connected, and that a turn takes them in a working order.
struct EdgeTest : EdgeEnvironment {
  EdgeTest() {
    auto owned = std::make_unique<FakeGroupLog>();
    log = owned.get();
    edge.lead(std::move(owned));
    open({kClient, 1}, {.name = "s", .instance = 1});
    run();
    edge.change({kClient, 1}, {.channel = 1, .number = 1, .id = 7, .selector = "x > 0"});
    run();
  }

  /// Quotes the name's present claim.
  void open(ChannelKey key, wire::Open request) {
    const SessionTable::Session* record = log->table.find(request.name);
    request.claim = record ? record->holder().claim() : wire::kUnclaimed;
    edge.open(FakeGroupLog::kId, key, request, {});
  }

  /// Runs some turns, in which the log and the stream's primary answer promptly.
  void run() {
    for (int turn = 0; turn < 8; ++turn) {
      context.clock.now += 10ms;
      edge.work();
      edge.end_turn();
      log->save();
      answer_fences();
    }
  }

  Edge edge{flows, clients, [](const std::string&, std::uint64_t) {}};
  FakeGroupLog* log;
};

TEST_F(EdgeTest, ASessionIsOpenedSubscribesGetsItsEventsAndCloses) {
  for (const int x : {1, 0}) publish(x);
  edge.close({kClient, 1}, {.graceful = true});
  run();
  edge.confirm(kClient, 1);
  run();
  EXPECT_THAT(clients.read(kClient),
              ElementsAre("opened after 0", "answered 1", "event 101 to 1:7", "checkpoint 1", "ended closed"));
  EXPECT_THAT(*log->table.find("s")->cursor, ElementsAre(102));
}

TEST_F(EdgeTest, AConfirmedChangeAndAFenceLeaveBeforeTheRound) {
  struct : StateLock {
    void unlock() override {
      if (in_the_round) std::exchange(in_the_round, nullptr)();
    }
    void lock() override {}
    std::function<void()> in_the_round;
  } lock;
  publish(1);
  edge.change({kClient, 1}, {.channel = 1, .number = 2, .id = 8, .selector = "x > 1"});
  run();
  edge.confirm(kClient, 1);
  const flow::FenceNumber fence = edge.request_fence();
  publish(1);
  lock.in_the_round = [&] {
    EXPECT_EQ(log->table.find("s")->selectors.size(), 2u);
    EXPECT_EQ(edge.upstream().last_sent(), fence);
  };
  context.turn = Turn::shard;
  context.lock = &lock;
  run();
  context.lock = nullptr;
  EXPECT_FALSE(lock.in_the_round);
}

TEST_F(EdgeTest, ADisconnectionLeavesOnlyTheRecord) {
  clients.unread[kClient] = 500;
  publish(1);
  run();
  ASSERT_EQ(edge.backlog_bytes(), 500u);
  edge.disconnect(kClient);
  run();
  EXPECT_FALSE(edge.has_sessions(kClient));
  EXPECT_EQ(edge.backlog_bytes(), 0u);
  EXPECT_EQ(edge.filters(), 0u);
  EXPECT_EQ(log->table.find("s")->selectors.size(), 1u);
}

TEST_F(EdgeTest, ABookmarkClosesASessionWithoutConfirmingAndIsKeptUntilItsNextChange) {
  const ChannelKey key{kClient, 2};
  const auto reopen = [&](std::uint64_t instance) {
    edge.disconnect(kClient);
    open(key, {.name = "s", .instance = instance, .rank = instance});
    run();
  };
  reopen(5);
  const Offsets confirmed = *log->table.find("s")->cursor;
  publish(1);
  run();
  edge.close(key, {.graceful = true});
  run();
  edge.close(key, {.graceful = true, .bookmark = "mark"});
  run();
  EXPECT_EQ(clients.read(kClient).back(), "ended closed");
  EXPECT_EQ(*log->table.find("s")->cursor, confirmed);

  reopen(6);
  Buffer snapshot;
  for (StateMachine::Cursor cursor; !log->table.write_snapshot_part(snapshot, cursor);) continue;
  SessionTable copy;
  copy.read_snapshot(snapshot.view());
  EXPECT_EQ(copy.find("s")->bookmark, "mark");

  Buffer change;
  wire::write(change, SessionTable::RequestsTaken{copy.find("s")->number, 1, 0});
  copy.apply(1, change.view());
  EXPECT_EQ(copy.find("s")->bookmark, "");
}

TEST_F(EdgeTest, AChangeKeepsABookmarkThatWasSavedWhileItWaited) {
  const ChannelKey key{kClient, 1};
  publish(1);
  edge.change(key, {.channel = 1, .number = 2, .id = 8, .selector = "x > 1"});
  run();
  publish(1);
  edge.save_bookmark(key, {1, 1, "both events"});
  run();
  ASSERT_EQ(log->table.find("s")->selectors.size(), 1u);
  edge.confirm(kClient, 1);
  run();
  ASSERT_EQ(log->table.find("s")->selectors.size(), 2u);
  ASSERT_THAT(*log->table.find("s")->cursor, ElementsAre(101));
  EXPECT_EQ(log->table.find("s")->bookmark, "both events");
}

TEST_F(EdgeTest, AnySessionMaySaveABookmarkAndIsAnsweredOnceTheLogHasIt) {
  const ChannelKey key{kClient, 1};
  clients.read(kClient);
  edge.save_bookmark(key, {1, 8, "first"});
  edge.work();
  edge.end_turn();
  EXPECT_THAT(clients.read(kClient), ElementsAre());
  run();
  EXPECT_THAT(clients.read(kClient), ElementsAre("saved 8 ok"));

  log->exhausted = true;
  edge.save_bookmark(key, {1, 9, "second"});
  run();
  EXPECT_THAT(clients.read(kClient), ElementsAre("saved 9 disk_full"));
  EXPECT_EQ(log->table.find("s")->bookmark, "first");

  log->exhausted = false;
  edge.close(key, {.graceful = true, .bookmark = "third"});
  run();
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended closed"));
  EXPECT_EQ(log->table.find("s")->bookmark, "third");
}

TEST_F(EdgeTest, ASessionIsNotToldClosedIfItsDiskHasNoRoomForItsBookmark) {
  const ChannelKey key{kClient, 2};
  edge.disconnect(kClient);
  open(key, {.name = "s", .instance = 5, .rank = 5});
  run();
  log->exhausted = true;
  edge.close(key, {.graceful = true, .bookmark = "mark"});
  run();
  EXPECT_EQ(clients.read(kClient).back(), "ended disk_full");
  EXPECT_EQ(log->table.find("s")->ended, Code::ok);
}

constexpr std::size_t kBookmarkBytes = 16 << 10;

TEST_F(EdgeTest, BookmarksTakeTurnsAtTheReserveOfAFullDiskAndNoneIsDropped) {
  constexpr int kFirst = 2, kCount = 8;
  context.settings[setting::disk_reserve_bytes] = 64 * kBookmarkBytes;
  for (wire::Channel channel = kFirst; channel < kFirst + kCount; ++channel) {
    const std::string name = std::to_string(channel);
    open({kClient, channel}, {.name = name, .instance = 1, .rank = 1});
    run();
    edge.change({kClient, channel}, {.channel = channel, .number = 1, .id = 7, .selector = "x > 0"});
    run();
  }
  const auto kept = [this] {
    return std::ranges::count_if(log->table.sessions(), [](const auto& one) { return !one.second.bookmark.empty(); });
  };
  const auto do_housekeeping = [this] {
    context.clock.housekeeping = true;
    context.clock.now += 10ms;
    edge.work();
    edge.end_turn();
    context.clock.housekeeping = false;
    run();
  };
  log->nearly_full = true;
  do_housekeeping();
  const std::string bookmark(kBookmarkBytes, 'x');
  for (wire::Channel channel = kFirst; channel < kFirst + kCount; ++channel)
    edge.close({kClient, channel}, {.graceful = true, .bookmark = bookmark});
  run();
  EXPECT_EQ(kept(), 1);
  EXPECT_EQ(std::ranges::count(clients.read(kClient), "ended closed"), 1);

  edge.close({kClient, kFirst + 1}, {});  // This one's gateway gives up.
  for (int round = 0; round < 2 * kCount; ++round) do_housekeeping();
  EXPECT_EQ(kept(), kCount - 1);
  EXPECT_EQ(std::ranges::count(clients.read(kClient), "ended closed"), kCount - 2);
}

TEST_F(EdgeTest, ABookmarkIsNotKeptBeyondItsTenantsShareOfThePoolForRecords) {
  context.settings[setting::memory_limit] = 1 << 20;
  context.tenants.accounts["t"].tenant.quotas.most.filter_bytes = 1 << 20;
  std::vector<std::string> names;
  for (wire::Channel channel = 2; channel < 34; ++channel) {
    names.push_back("t/" + std::to_string(channel));
    open({kClient, channel}, {.name = names.back(), .instance = 1, .rank = 1});
    run();
    edge.change({kClient, channel}, {.channel = channel, .number = 1, .id = 7, .selector = "x > 0"});
    run();
  }
  const std::string bookmark(kBookmarkBytes, 'x');
  for (wire::Channel channel = 2; channel < 34; ++channel)
    edge.close({kClient, channel}, {.graceful = true, .bookmark = bookmark});
  run();
  std::size_t kept = 0;
  for (const std::string& name : names) kept += log->table.find(name)->bookmark.size();
  EXPECT_GT(kept, 0u);
  EXPECT_LE(kept, StoredBytes::pool(context.settings[setting::memory_limit]) / 2 + bookmark.size());
  const auto answers = clients.read(kClient);
  const std::ptrdiff_t saved = kept / bookmark.size();
  EXPECT_EQ(std::ranges::count(answers, "ended closed"), saved);
  EXPECT_EQ(std::ranges::count(answers, "ended quota_exceeded"), 32 - saved);
}

}  // namespace
}  // namespace weir
