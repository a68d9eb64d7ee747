#include "core/edge/warm_index/warm_backup.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/edge/warm_index/settings.h"
#include "core/tenant/credential.h"
#include "weir/event.h"

namespace weir {
namespace {

struct WarmBackupTest : testing::Test {
  static constexpr LogId kGroup{1};

  WarmBackupTest() { context.settings[setting::warm_backup_bytes] = 0; }

  template <class... Notes>
  void append(const Notes&... notes) {
    Buffer entry;
    (wire::write(entry, notes), ...);
    table.apply(++head, entry.view());
  }
  void open(SessionTable::Number session, std::uint64_t entitlement = 0) {
    append(SessionTable::SessionOpened{session, fmt::format("acme/s{}", session), 1, 1, entitlement});
  }
  void put(SessionTable::Number session, wire::SubscriptionId id, const std::string& selector) {
    append(SessionTable::FilterPut{session, id, selector});
  }
  void serve(SessionTable::Number session) {
    append(SessionTable::CurrentOffsets{{head}}, SessionTable::OffsetsReached{session});
  }
  void review(WarmBackup::Need need = WarmBackup::Need::some_day) {
    context.clock.now += 1s;
    context.clock.housekeeping = true;
    for (int turn = 0; turn < 3; ++turn) backups.keep(kGroup, table, {need});
  }
  /// The subscriptions whose filters accept an event with that `x`.
  static std::set<wire::SubscriptionId> accepting(const BackupIndex& index, const BackupIndex::Filters& filters,
                                                  std::int64_t x) {
    const std::string event(Event().set("x", x).bytes());
    const Bytes events[] = {event};
    Matches tags;
    Index::Scratch scratch;
    index.index().match(events, tags, scratch);
    std::set<wire::SubscriptionId> ids;
    for (const auto& [id, place] : filters)
      if (std::ranges::count(tags.all(), place.tag)) ids.insert(id);
    return ids;
  }

  Context context{.clock = {.now = Instant{1h}}};
  SessionTable table;
  Offset head = 0;
  WarmBackups backups{context};
};

TEST_F(WarmBackupTest, HasOnlyFiltersThatTheRecordsHaveWheneverTheTakeoverComes) {
  std::size_t whole_sessions = 0;
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    std::mt19937_64 random(seed);
    for (int step = 0; step < 300; ++step) {
      const SessionTable::Number session = 1 + random() % 5;
      const int action = random() % 100;
      if (!table.sessions().contains(session)) open(session);
      if (action < 50) put(session, random() % 8, fmt::format("x = {}", random() % 4));
      if (action >= 50 && action < 65) append(SessionTable::FilterRemoved{session, std::int64_t(random() % 8)});
      if (action >= 65 && action < 93) serve(session);
      if (action == 93) append(SessionTable::Erased{session});
      if (action > 93) review();
    }
    const std::unique_ptr<BackupIndex> index = backups.take(kGroup, table);
    ASSERT_TRUE(index) << seed;
    for (const auto& [number, record] : table.sessions()) {
      const BackupIndex::Filters filters = index->take(number);
      whole_sessions += filters.size() == record.selectors.size();
      for (std::int64_t x = 0; x < 4; ++x) {
        const std::set<wire::SubscriptionId> ids = accepting(*index, filters, x);
        for (const auto& [id, place] : filters) {
          ASSERT_TRUE(record.selectors.find(id)) << seed;
          EXPECT_EQ(ids.contains(id), *record.selectors.find(id) == fmt::format("x = {}", x)) << seed;
        }
      }
    }
  }
  EXPECT_GT(whole_sessions, 200u);
}

struct TwoStoredSessions : WarmBackupTest {
  TwoStoredSessions() {
    for (const SessionTable::Number session : {1, 2}) {
      open(session);
      put(session, 7, "x > 0");
      append(SessionTable::FilterCost{session, {.bytes = 500}});
      serve(session);
    }
    review();
  }
  std::unique_ptr<BackupIndex> serve_the_first_and_take_over() {
    serve(1);
    review();
    return backups.take(kGroup, table);
  }
};

TEST_F(TwoStoredSessions, OnlyOneThatItsPrimaryServesIsIndexed) {
  EXPECT_TRUE(table.is_warming());
  serve(1);
  review();
  EXPECT_FALSE(table.is_warming());
  EXPECT_EQ(backups.take(kGroup, table)->index().size(), 1u);
}

TEST_F(TwoStoredSessions, AFilterThatKeepsChangingIsCompiledOnlyOnceItSettlesOrIsNeeded) {
  const auto compiled = [this] { return backups.progress(0) / 2; };
  serve(1);
  review();
  ASSERT_EQ(compiled(), 1u);
  for (int bound = 1; bound <= 100; ++bound) {
    put(1, 7, fmt::format("x > {}", bound));
    review();
  }
  EXPECT_EQ(compiled(), 1u);
  for (int round = 0; round < 30; ++round) review();
  EXPECT_EQ(compiled(), 2u);

  put(1, 7, "x > 200");
  review(WarmBackup::Need::after_a_handover);
  EXPECT_EQ(compiled(), 3u);
}

TEST_F(TwoStoredSessions, OnlySoManySelectorsAreDeferredAndAHandoverWaitsForThem) {
  serve(1);
  review();
  for (int id = 100; id < 100'100; ++id) {
    put(1, id, fmt::format("x = {}", id));
    backups.keep(kGroup, table, {});
  }
  EXPECT_GT(backups.progress(0) / 2, 50'000u);
  EXPECT_TRUE(table.is_warming());
  for (int turn = 0; turn < 200; ++turn) backups.keep(kGroup, table, {WarmBackup::Need::after_a_handover});
  EXPECT_FALSE(table.is_warming());
  EXPECT_EQ(backups.take(kGroup, table)->index().size(), 100'001u);
}

/// The first session has made very many changes, while the broker's thread did nothing but work.
struct WithoutSpareTime : TwoStoredSessions, WorkClock {
  WithoutSpareTime() {
    serve(1);
    review();
    context.work_clock = this;
    context.clock.now += 10ms;
    worked = context.clock.now.time_since_epoch();
    for (int id = 100; id < 100'100; ++id) {
      put(1, id, fmt::format("x = {}", id));
      backups.keep(kGroup, table, {});
    }
  }
  Duration read() override { return worked; }

  Duration worked{};
};

TEST_F(WithoutSpareTime, NothingIsCompiledAndNothingIsLost) {
  EXPECT_EQ(backups.progress(0) / 2, 1u);
  while (!backups.hurry(kGroup, table)) continue;
  EXPECT_EQ(backups.take(kGroup, table)->index().size(), 100'001u);
}

TEST_F(WithoutSpareTime, TheBackupCatchesUpOnceThereIsSome) {
  context.clock.now += 10ms;
  for (int turn = 0; turn < 1000; ++turn) backups.keep(kGroup, table, {});
  EXPECT_GT(backups.progress(0) / 2, 50'000u);
}

TEST_F(TwoStoredSessions, OneThatHasLongBeenAwayIsForgotten) {
  serve(2);
  for (int round = 0; round < 100; ++round) {
    serve(1);
    review();
  }
  EXPECT_EQ(backups.take(kGroup, table)->index().size(), 1u);
}

TEST_F(TwoStoredSessions, OneThatHasCrashedABrokerIsNotCompiled) {
  append(SessionTable::CrashReported{1, true});
  EXPECT_FALSE(serve_the_first_and_take_over());
}

TEST_F(TwoStoredSessions, AreLeftColdIfThatIsQuickEnough) {
  context.settings[setting::warm_backup_bytes] = 2000;
  EXPECT_FALSE(serve_the_first_and_take_over());
}

TEST_F(TwoStoredSessions, AreDroppedBeforeMemoryIsShort) {
  serve(1);
  review();
  context.tenants.shedder.on_reading({.used = 75, .limit = 100}, {}, context.clock.now);
  EXPECT_FALSE(serve_the_first_and_take_over());
}

TEST_F(TwoStoredSessions, AreConfinedToTheirTenantsEntitlement) {
  context.tenants.operator_hash = hash_of("secret");
  context.tenants.accounts["acme"].entitlement = *Restriction::parse("x < 5");
  const std::unique_ptr<BackupIndex> index = serve_the_first_and_take_over();
  const BackupIndex::Filters filters = index->take(1);
  EXPECT_EQ(accepting(*index, filters, 4).size(), 1u);
  EXPECT_EQ(accepting(*index, filters, 5).size(), 0u);
}

TEST_F(TwoStoredSessions, AreOfNoUseOnceASnapshotHasReplacedTheTable) {
  serve(1);
  review();
  EXPECT_FALSE(backups.take(kGroup, SessionTable()));
}

}  // namespace
}  // namespace weir
