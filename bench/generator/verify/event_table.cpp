#include "bench/generator/verify/event_table.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace weir::bench {
namespace {

constexpr int kScansBeforeSorting = 4;

}  // namespace

EventTable::EventTable(std::size_t columns, std::size_t rows, std::vector<Datum> values)
    : columns_(columns), values_(std::move(values)), groupings_(columns) {
  everything_.rows.resize(rows);
  std::iota(everything_.rows.begin(), everything_.rows.end(), 0);
}

void EventTable::search(const Predicate& filter, std::vector<std::uint32_t>& rows) const {
  rows.clear();
  const Prefilters prefilters = filter.prefilters();
  for (const Prefilter& prefilter : prefilters)
    for (Group* group : groups_for(prefilter))
      for (const std::uint32_t index : candidates(*group, prefilter))
        if (filter.accepts(row(index))) rows.push_back(index);
  if (prefilters.size() == 1) return;
  std::ranges::sort(rows);
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
}

/// Those of whichever key leaves the fewest rows.
EventTable::Groups EventTable::groups_for(const Prefilter& prefilter) const {
  Groups best{&everything_};
  std::size_t fewest = everything_.rows.size();
  for (const Prefilter::Key& key : prefilter.keys) {
    const auto& all = grouping(key.column).groups;
    Groups groups;
    std::size_t rows = 0;
    for (const std::uint64_t hash : key.hashes)
      if (const auto found = all.find(hash); found != all.end()) {
        groups.push_back(found->second.get());
        rows += found->second->rows.size();
      }
    if (rows < fewest) {
      best = std::move(groups);
      fewest = rows;
    }
  }
  return best;
}

/// Those within whichever range leaves the fewest.
std::span<const std::uint32_t> EventTable::candidates(Group& group, const Prefilter& prefilter) const {
  std::span<const std::uint32_t> best = group.rows;
  if (group.scans.load(std::memory_order_relaxed) < kScansBeforeSorting) {
    ++group.scans;
    return best;
  }
  for (const Prefilter::Range& range : prefilter.ranges) {
    if (best.empty()) break;
    const Sorted& column = sorted(group, range.column);
    const auto from = std::ranges::lower_bound(column.numbers, range.least);
    const std::size_t count = std::upper_bound(from, column.numbers.end(), range.most) - from;
    if (count < best.size()) best = std::span(column.rows).subspan(from - column.numbers.begin(), count);
  }
  return best;
}

const EventTable::Grouping& EventTable::grouping(Column column) const {
  Grouping& grouping = groupings_[column];
  std::call_once(grouping.built, [&] {
    for (const std::uint32_t index : everything_.rows) {
      const Datum& value = row(index)[column];
      if (value.kind != Datum::Kind::text) continue;
      auto& group = grouping.groups[value.bits];
      if (!group) group = std::make_unique<Group>();
      group->rows.push_back(index);
    }
  });
  return grouping;
}

const EventTable::Sorted& EventTable::sorted(Group& group, Column column) const {
  std::call_once(group.prepared, [&] { group.by_column = std::make_unique<Sorted[]>(columns_); });
  Sorted& sorted = group.by_column[column];
  std::call_once(sorted.built, [&] {
    std::vector<std::pair<double, std::uint32_t>> pairs;
    for (const std::uint32_t index : group.rows)
      if (const Datum& value = row(index)[column]; value.is_number() && !std::isnan(value.rounded()))
        pairs.emplace_back(value.rounded(), index);
    std::ranges::sort(pairs, {}, &std::pair<double, std::uint32_t>::first);
    for (const auto& [number, index] : pairs) {
      sorted.numbers.push_back(number);
      sorted.rows.push_back(index);
    }
  });
  return sorted;
}

}  // namespace weir::bench
