#include "core/edge/sessions/session_table.h"

#include <gtest/gtest.h>

#include <random>

namespace weir {
namespace {

template <class... Notes>
std::string entry(const Notes&... notes) {
  Buffer out;
  (wire::write(out, notes), ...);
  return std::string(out.view());
}

TEST(SessionTable, ShowsEveryEntryToWhoeverLooks) {
  SessionTable session_table;
  session_table.apply(1, entry(SessionTable::SessionOpened{1, "a", 7}, SessionTable::FilterPut{1, 5, "x = 1"}));
  ASSERT_TRUE(session_table.find("a"));
  session_table.apply(2, entry(SessionTable::CurrentOffsets{{3, 4}}, SessionTable::OffsetsReached{1}));
  EXPECT_EQ(*session_table.at(1).cursor, (Offsets{3, 4}));
  session_table.apply(3, entry(SessionTable::FilterPut{1, 5, "x = 2"}));
  Buffer snapshot;
  StateMachine::Cursor cursor;
  ASSERT_TRUE(session_table.write_snapshot_part(snapshot, cursor));
  session_table.apply(4, entry(SessionTable::Erased{1}));
  EXPECT_TRUE(session_table.sessions().empty());

  SessionTable restored;
  restored.read_snapshot(snapshot.view());
  EXPECT_EQ(restored.unused_number(), 2u);
  EXPECT_EQ(restored.at(1).selectors.find(5), "x = 2");
}

TEST(SessionTable, CanBeCompactedByAWorker) {
  SessionTable table;
  table.apply(1, entry(SessionTable::SessionOpened{1, "a", 7}, SessionTable::FilterPut{1, 5, std::string(999, 'x')}));
  table.apply(2, entry(SessionTable::FilterPut{1, 5, "x = 1"}));
  table.compact(InlineWorkers::without_a_clock());
  EXPECT_EQ(table.bytes_queued(), 0u);
  EXPECT_LT(table.at(1).selectors.bytes_held(), 999u);
  EXPECT_EQ(table.at(1).selectors.find(5), "x = 1");
}

/// The broker asks for the history in every turn.
TEST(SessionTable, ShowsItsOutlineWithoutApplyingChangesOrProgress) {
  SessionTable table;
  table.apply(1, entry(SessionTable::SessionOpened{1, "a", 7}, SessionTable::SessionOpened{2, "b", 7}));
  EXPECT_EQ(table.size(), 2u);
  const std::string change = entry(SessionTable::CurrentOffsets{{3, 4}}, SessionTable::OffsetsReached{1},
                                   SessionTable::FilterPut{1, 5, "x = 1"}, SessionTable::RequestsTaken{1, 1, 0});
  table.apply(2, change);
  EXPECT_EQ(table.history().timeline(), 0u);
  EXPECT_EQ(table.turnover(), 2u);
  EXPECT_EQ(table.size(), 2u);
  EXPECT_TRUE(table.knows_streams_at_break());
  EXPECT_EQ(table.bytes_queued(), change.size());

  table.apply(3, change + entry(SessionTable::TimelineEntered{9}));
  EXPECT_EQ(table.history().timeline(), 9u);
  table.apply(4, table.entry_for_start({.id = 12}));
  EXPECT_EQ(table.history().latest_id(), 12u);
  table.apply(5, entry(SessionTable::Ended{1, Code::session_expired}));
  EXPECT_EQ(table.turnover(), 3u);
  table.apply(6, entry(SessionTable::Erased{2}));
  EXPECT_EQ(table.size(), 1u);
  table.apply(7, entry(SessionTable::StreamsAtBreak{5}));
  EXPECT_FALSE(table.knows_streams_at_break());
}

TEST(SessionTable, TellsAnEntryThatMakesASessionFromOneThatReopensIt) {
  SessionTable table;
  const std::string made = entry(SessionTable::SessionOpened{1, "a", 7, 20});
  EXPECT_TRUE(table.adds_a_name(made));
  table.apply(1, made);
  EXPECT_FALSE(table.adds_a_name(entry(SessionTable::SessionOpened{1, "a", 8}, SessionTable::FilterPut{1, 5, "x"})));
  EXPECT_TRUE(table.adds_a_name(entry(SessionTable::Erased{1}, SessionTable::SessionOpened{1, "a", 8, 21})));
}

/// Otherwise a full disk leaves it unlogged, and the next process trusts a limit that this one has since passed.
TEST(SessionTable, IsChangedByTheReturnOfAConflatingProcessThatHadLeft) {
  SessionTable table;
  const SessionTable::SessionOpened opened{1, "a", 7};
  table.apply(1, entry(opened, SessionTable::SentThrough{1, {3, 4}, /*has_holder_left=*/true}));
  EXPECT_TRUE(SessionTable::would_change(table.at(1), opened));
  table.apply(2, entry(opened));
  EXPECT_FALSE(SessionTable::would_change(table.at(1), opened));
}

TEST(SessionTable, ReadsOneLargeSessionFromASnapshotALittleAtATime) {
  SessionTable source, copy;
  source.apply(1, entry(SessionTable::SessionOpened{1, "a", 7}));
  for (int id = 0; id < 100'000; ++id) source.apply(2 + id, entry(SessionTable::FilterPut{1, id, "x = 1"}));
  source.apply(200'000, entry(SessionTable::CurrentOffsets{{3, 4}}, SessionTable::OffsetsReached{1}));
  Buffer snapshot;
  StateMachine::Cursor cursor;
  for (bool is_whole = false; !is_whole;) is_whole = source.write_snapshot_part(snapshot, cursor);

  for (std::size_t bytes = 0; !snapshot.empty(); snapshot.consume(bytes)) {
    bytes = source.divide_snapshot(snapshot.view(), 100);
    ASSERT_LT(bytes, (64u << 10) + 150);
    copy.read_snapshot(snapshot.view().substr(0, bytes));
  }
  EXPECT_EQ(copy.at(1).selectors.size(), 100'000u);
  EXPECT_EQ(*copy.at(1).cursor, (Offsets{3, 4}));
}

TEST(SessionTable, ALargeSessionIsWrittenInPartsWhileItChanges) {
  const auto filters_of = [](const SessionTable& session_table) {
    std::map<std::pair<SessionTable::Number, wire::SubscriptionId>, std::string> filters;
    for (const auto& [number, session] : session_table.sessions())
      for (const auto& [id, selector] : session.selectors) filters[{number, id}] = selector;
    return filters;
  };
  for (const bool is_erased_midway : {false, true}) {
    SessionTable source, copy;
    Buffer entry, snapshot;
    for (const SessionTable::Number number : {1, 2}) {
      wire::write(entry, SessionTable::SessionOpened{number, number == 1 ? "one" : "two", 7});
      for (int id = -500; id < 500; ++id)
        wire::write(entry, SessionTable::FilterPut{number, id, std::string(2000, 'a')});
    }
    source.apply(1, entry.view());

    std::mt19937 random(1);
    const auto any_id = [&] { return static_cast<int>(random() % 1200) - 600; };
    StateMachine::Cursor cursor;
    int parts = 1;
    for (; !source.write_snapshot_part(snapshot, cursor); ++parts) {
      entry.clear();
      for (int change = 0; change < 20; ++change) {
        wire::write(entry, SessionTable::FilterPut{1 + change % 2u, any_id(), std::to_string(random())});
        wire::write(entry, SessionTable::FilterRemoved{1 + change % 2u, any_id()});
      }
      if (is_erased_midway && parts == 3) wire::write(entry, SessionTable::Erased{1});
      source.apply(1 + parts, entry.view());
      source.write_snapshot_entry(snapshot, 1 + parts, entry.view());
    }
    copy.read_snapshot(snapshot.view());
    EXPECT_GT(parts, 8);
    EXPECT_TRUE(filters_of(copy) == filters_of(source));
  }
}

TEST(SessionTable, ThePartsOfASnapshotAreSmallHoweverLargeASessionIs) {
  SessionTable source, copy;
  source.apply(1, entry(SessionTable::SessionOpened{1, "a", 7}));
  const std::string selector(4000, 'a');
  for (int id = 0; id < 2000; ++id)
    source.apply(2 + id, entry(SessionTable::FilterPut{1, id * 7 % 2000 - 1000, selector}));
  StateMachine::Cursor cursor;
  for (bool is_whole = false; !is_whole;) {
    Buffer part;
    is_whole = source.write_snapshot_part(part, cursor);
    ASSERT_LT(part.size(), 300'000u);
    copy.read_snapshot(part.view());
  }
  EXPECT_EQ(copy.at(1).selectors.size(), 2000u);
}

TEST(SessionTable, UsesNumbersAgainOnceTheyHaveRunOut) {
  Buffer notes;
  wire::write(notes, SessionTable::SessionOpened{1, "first", 7});
  wire::write(notes, SessionTable::SessionOpened{0xffffffff, "last", 7});
  SessionTable table;
  table.apply(1, notes.view());
  EXPECT_EQ(table.unused_number(), 2u);
}

TEST(SessionTable, ASnapshotKeepsTheLatestRefusalsOfReplays) {
  SessionTable source, copy;
  for (std::uint64_t instance = 1; instance <= 1000; ++instance)
    source.apply(instance, entry(SessionTable::ReplayRefused{instance, Code::quota_exceeded}));
  Buffer snapshot;
  StateMachine::Cursor cursor;
  ASSERT_TRUE(source.write_snapshot_part(snapshot, cursor));
  copy.read_snapshot(snapshot.view());
  EXPECT_EQ(copy.refusal_of_replay(1), std::nullopt);
  EXPECT_EQ(copy.refusal_of_replay(900), Code::quota_exceeded);
}

TEST(SessionTable, ASnapshotKeepsASessionsCostAndFailedLoads) {
  Buffer notes, snapshot;
  wire::write(notes, SessionTable::SessionOpened{1, "s", 7});
  wire::write(notes, SessionTable::FilterCost{1, {640, 3}});
  wire::write(notes, SessionTable::LoadAttempts{1, {{BrokerId{0}, 5}, {BrokerId{1}, 6}}});
  wire::write(notes, SessionTable::CrashReported{1, true, {BrokerId{2}, 7}});
  SessionTable first, second;
  first.apply(1, notes.view());
  StateMachine::Cursor cursor;
  ASSERT_TRUE(first.write_snapshot_part(snapshot, cursor));
  second.read_snapshot(snapshot.view());
  EXPECT_EQ(second.at(1).cost, (Cost{640, 3}));
  EXPECT_EQ(second.at(1).unfinished_loads, (std::vector<Incarnation>{{BrokerId{0}, 5}, {BrokerId{1}, 6}}));
  EXPECT_EQ(second.at(1).reported_by, (Incarnation{BrokerId{2}, 7}));
}

}  // namespace
}  // namespace weir
