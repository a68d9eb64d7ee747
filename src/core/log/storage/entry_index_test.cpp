#include "core/log/storage/entry_index.h"

#include <gtest/gtest.h>

#include <random>
#include <span>

namespace weir {
namespace {

using Entry = EntryIndex::Entry;

auto fields_of(const Entry& entry) {
  return std::tuple(entry.previous, entry.offset, entry.location.segment, entry.location.byte_offset,
                    entry.location.length);
}

/// A history with changes of epoch, whose segments are in no order.
std::vector<Entry> draw_history(std::mt19937& random) {
  std::vector<Entry> history;
  Offset previous = 0;
  std::uint64_t segment = 1;
  for (std::uint32_t i = 0; i < 200; ++i) {
    const bool is_new_epoch = i == 0 || random() % 10 == 0;
    const Offset offset = offset_at(epoch_of(previous) + is_new_epoch, count_of(previous) + 1);
    if (random() % 8 == 0) segment = 1 + random() % 20;
    history.push_back({previous, offset, {segment, 100 * i, 1 + i}});
    previous = offset;
  }
  return history;
}

void expect_holds(const EntryIndex& index, std::span<const Entry> entries) {
  ASSERT_EQ(index.end() - index.begin(), std::ssize(entries));
  std::map<std::uint64_t, std::pair<std::uint64_t, std::uint64_t>> expected, reported;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const Entry& entry = entries[i];
    ASSERT_EQ(fields_of(index.begin()[i]), fields_of(entry));
    ASSERT_EQ(index.after(entry.previous) - index.begin(), i);
    ASSERT_EQ(index.after(entry.offset - 1) - index.begin(), i);
    ASSERT_EQ(index.after(entry.offset) - index.begin(), i + 1);
    ASSERT_TRUE(index.contains(entry.offset));
    ASSERT_EQ(index.contains(entry.offset - 1), i > 0 && entry.previous == entry.offset - 1);
    ++expected[entry.location.segment].first;
    expected[entry.location.segment].second += entry.location.length;
  }
  index.for_each_segment([&](std::uint64_t segment, std::uint64_t count, std::uint64_t bytes) {
    reported[segment].first += count;
    reported[segment].second += bytes;
  });
  ASSERT_EQ(reported, expected);
  std::uint64_t oldest_bytes = 0;
  for (const Entry& entry : entries) {
    ASSERT_EQ(index.end_of_oldest(oldest_bytes + 1), entry.offset);
    oldest_bytes += entry.location.length;
    ASSERT_EQ(index.end_of_oldest(oldest_bytes), entry.offset);
  }
  ASSERT_EQ(index.first_segment_after(0), expected.empty() ? std::nullopt : std::optional(expected.begin()->first));
  for (std::uint64_t segment = 0; segment <= 20; ++segment) {
    std::uint64_t bytes = 0;
    for (const Entry& entry : entries)
      if (entry.location.segment <= segment) bytes += entry.location.length;
    ASSERT_EQ(index.bytes_within(segment), bytes);
  }
}

TEST(EntryIndex, AgreesWithAPlainListAsItGrowsAndShrinksAtBothEnds) {
  std::mt19937 random(1);
  for (int run = 0; run < 50; ++run) {
    const std::vector<Entry> history = draw_history(random);
    EntryIndex index;
    std::size_t from = 100, to = 100;
    for (int step = 0; step < 300; ++step) {
      const auto draw = random() % 6;
      if (draw < 2 && to < history.size()) {
        index.push_back(history[to++]);
      } else if (draw < 4 && from > 0) {
        index.push_front(history[--from]);
      } else if (draw == 4 && from < to) {
        index.pop_back();
        --to;
      } else if (from < to) {
        index.pop_front();
        ++from;
      }
      ASSERT_NO_FATAL_FAILURE(expect_holds(index, std::span(history).subspan(from, to - from)));
    }
  }
}

TEST(EntryIndex, RelocatesEveryEntryOfSomeSegments) {
  std::mt19937 random(3);
  const std::vector<std::uint64_t> emptied{2, 3, 5, 7, 11, 13};
  for (int run = 0; run < 20; ++run) {
    std::vector<Entry> history = draw_history(random);
    EntryIndex index;
    for (const Entry& entry : history) index.push_back(entry);
    Offset passed = 0;
    for (Entry& entry : history) {
      if (!std::ranges::binary_search(emptied, entry.location.segment)) continue;
      ASSERT_EQ(fields_of(index.first_range_in(emptied, passed).value()), fields_of(entry));
      entry.location = {19 + random() % 2, entry.location.byte_offset + 1, entry.location.length + 1};
      index.relocate(passed = entry.offset, entry.location);
      ASSERT_NO_FATAL_FAILURE(expect_holds(index, history));
    }
    EXPECT_FALSE(index.first_range_in(emptied, 0));
  }
}

TEST(EntryIndex, JoinsOnOlderEntriesWhicheverPartIsLarger) {
  std::mt19937 random(2);
  const std::vector<Entry> history = draw_history(random);
  for (std::size_t cut = 0; cut <= history.size(); ++cut) {
    EntryIndex older, newer;
    for (std::size_t i = 0; i < history.size(); ++i) (i < cut ? older : newer).push_back(history[i]);
    newer.join(std::move(older));
    ASSERT_NO_FATAL_FAILURE(expect_holds(newer, history));
  }
}

}  // namespace
}  // namespace weir
