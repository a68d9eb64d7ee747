#include "bench/generator/verify/event_table.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "bench/generator/workload/parallel.h"

namespace weir::bench {
namespace {

constexpr int kScansBeforeSorting = 4;
/// A tile of rows stays in the cache while every filter scans it, which makes a row about this much cheaper to try.
constexpr std::size_t kTileBytes = 256 << 10, kGainFromScanning = 6;

}  // namespace

EventTable::EventTable(std::size_t columns, std::size_t rows, std::vector<Datum> values)
    : columns_(columns), values_(std::move(values)), groupings_(columns) {
  everything_.rows.resize(rows);
  std::iota(everything_.rows.begin(), everything_.rows.end(), 0);
}

std::vector<EventTable::Rows> EventTable::search(std::span<const Predicate> filters, unsigned threads) const {
  std::vector<Rows> found(filters.size());
  std::vector<std::size_t> to_scan;
  std::mutex adding;
  in_parallel(filters.size(), threads, [&](std::size_t f) {
    if (look_up(filters[f], found[f])) return;
    const std::lock_guard lock(adding);
    to_scan.push_back(f);
  });

  const std::size_t rows = everything_.rows.size(), tile_rows = 1 + kTileBytes / (1 + columns_ * sizeof(Datum));
  in_parallel(to_scan.empty() ? 0 : 1 + rows / tile_rows, threads, [&](std::size_t tile) {
    const std::size_t end = std::min(rows, (tile + 1) * tile_rows);
    std::vector<std::pair<std::size_t, std::uint32_t>> matches;
    for (const std::size_t f : to_scan)
      for (std::uint32_t index = tile * tile_rows; index < end; ++index)
        if (filters[f].accepts(row(index))) matches.emplace_back(f, index);
    const std::lock_guard lock(adding);
    for (const auto& [f, index] : matches) found[f].push_back(index);
  });
  return found;
}

bool EventTable::look_up(const Predicate& filter, Rows& rows) const {
  const Prefilters prefilters = filter.prefilters();
  boost::container::small_vector<std::span<const std::uint32_t>, 8> to_try;
  std::size_t count = 0;
  for (const Prefilter& prefilter : prefilters)
    for (Group* group : groups_for(prefilter)) count += to_try.emplace_back(candidates(*group, prefilter)).size();
  if (count * kGainFromScanning > everything_.rows.size()) return false;
  for (const std::span<const std::uint32_t> some : to_try)
    for (const std::uint32_t index : some)
      if (filter.accepts(row(index))) rows.push_back(index);
  if (prefilters.size() == 1) return true;
  std::ranges::sort(rows);
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  return true;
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
