#include <gtest/gtest.h>

#include <random>

#include "core/transit/stream/publisher_table.h"

namespace weir {
namespace {

constexpr std::uint64_t kNames = 5000;

std::string name_of(std::uint64_t number) { return "publisher-" + std::to_string(number); }

template <class Note>
std::string entry_with(const Note& note) {
  Buffer notes;
  wire::write(notes, note);
  return encoded(notes.view()) + "its events";
}

std::string random_entry(std::mt19937_64& random) {
  const std::uint64_t number = random() % (2 * kNames), request = random() % 100;
  const std::string name = name_of(number);
  switch (random() % 3) {
    case 0:
      return entry_with(PublisherTable::PublisherOpened{name, 1 + random() % 2, 0, number % 2 ? "odd" : "even"});
    case 1:
      return entry_with(PublisherTable::RequestsTaken{name, request, request / 2});
    default:
      return entry_with(PublisherTable::Refused{name, {request, request, Code::disk_full, "full"}});
  }
}

TEST(PublisherTable, ANameThatHasMovedAwayComesBackAsANewOne) {
  PublisherTable table;
  const std::string opened = entry_with(PublisherTable::PublisherOpened{"feed", 7, 0});
  EXPECT_FALSE(table.adds_a_name({}));
  EXPECT_TRUE(table.adds_a_name(opened));
  table.apply(offset_at(1, 1), opened);
  EXPECT_FALSE(table.adds_a_name(opened));
  table.apply(offset_at(1, 2), entry_with(PublisherTable::PublisherOpened{"feed", 0, 0}));
  EXPECT_TRUE(table.adds_a_name(opened));
  table.apply(offset_at(1, 3), entry_with(PublisherTable::PublisherOpened{"feed", 8, 1000}));
  EXPECT_EQ(table.find("feed")->id_base, 1000u);
}

TEST(PublisherTableSnapshot, KeepsTheLatestTakeoverOfEachGroup) {
  PublisherTable source, copy;
  const PublisherTable::Takeover takeovers[] = {{LogId{3}, 12}, {LogId{4}, 7}, {LogId{3}, 10}};
  source.apply(offset_at(1, 1), PublisherTable::entry_for(takeovers));
  Buffer part;
  StateMachine::Cursor cursor;
  source.write_snapshot_part(part, cursor);
  copy.read_snapshot(part.view());
  EXPECT_EQ(copy.takeovers(), (std::map<LogId, std::uint64_t>{{LogId{3}, 12}, {LogId{4}, 7}}));
}

TEST(PublisherTableSnapshot, AnEntryAheadOfItsNamesRecordIsNoSignOfTheFirstRelease) {
  PublisherTable source, copy;
  source.apply(offset_at(1, 1),
               entry_with(PublisherTable::PublisherOpened{.name = "feed", .instance = 1, .edition = 1}));
  Buffer parts;
  source.write_snapshot_entry(parts, offset_at(1, 2), entry_with(PublisherTable::RequestsTaken{"feed", 1, 0}));
  StateMachine::Cursor cursor;
  source.write_snapshot_part(parts, cursor);
  copy.read_snapshot(parts.view());
  EXPECT_FALSE(copy.may_have_untimed_names());
}

TEST(PublisherTableSnapshot, WrittenInPartsAmongEntriesGivesTheStateAtItsEnd) {
  std::mt19937_64 random(1);
  PublisherTable source, copy;
  for (std::uint64_t number = 0; number < kNames; ++number)
    source.apply(offset_at(1, 1),
                 entry_with(PublisherTable::PublisherOpened{name_of(number), 1, 0, number % 2 ? "odd" : "even"}));

  StateMachine::Cursor cursor;
  std::uint64_t parts = 0;
  for (bool is_whole = false; !is_whole; ++parts) {
    Buffer bytes;
    is_whole = source.write_snapshot_part(bytes, cursor);
    EXPECT_LT(bytes.size(), 40u << 10);
    Buffer term;
    encode_term(term, Term{});
    for (int count = 0; count < 2000 && !is_whole; ++count) {
      const std::string entry = count == 0 ? entry_with(PublisherTable::Advertised{term.view()}) : random_entry(random);
      source.apply(offset_at(2 + parts, 1), entry);
      source.write_snapshot_entry(bytes, offset_at(2 + parts, 1), entry);
    }
    copy.read_snapshot(bytes.view());
  }

  EXPECT_GT(parts, 3u);
  EXPECT_EQ(copy.advertisement(), source.advertisement());
  ASSERT_EQ(copy.size(), source.size());
  for (std::uint64_t number = 0; number < 2 * kNames; ++number) {
    const PublisherTable::Publisher* expected = source.find(name_of(number));
    if (!expected) continue;
    ASSERT_EQ(proto::encoded(*copy.find(name_of(number))), proto::encoded(*expected)) << number;
  }
  for (const char* tenant : {"odd", "even"})
    EXPECT_EQ(encoded(copy.usage_of(tenant)), encoded(source.usage_of(tenant)));
}

}  // namespace
}  // namespace weir
