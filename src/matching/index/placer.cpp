#include "matching/index/placer.h"

#include <algorithm>

namespace weir::match {
namespace {

/// The cache misses of this many rows are made to overlap.
constexpr std::size_t kRowsAtOnce = 32;

const Cut* cut_taking(const Table& table, const Condition& condition) {
  for (const Cut& cut : table.cuts)
    if (cut.takes(condition)) return &cut;
  return nullptr;
}

/// Of the events that reach a row in the table, about what share would pass its test of the condition.
float share_within(const Table& table, const Condition& condition) {
  const Cut* cut = cut_taking(table, condition);
  if (!cut) return condition.share;
  if (cut->kind == Cut::Kind::set) return 1;
  if (cut->kind == Cut::Kind::gate) return std::max(condition.share, 0.4F);
  const auto steps = std::int64_t((condition.last - condition.first) >> (cut->level - Cut::kBitsInACell));
  return float(steps + 1) / float(std::int64_t(cut->copies_of(condition) << Cut::kBitsInACell));
}

/// The conditions that rule out most of the events that reach the term's rows, the best first.
std::array<const Condition*, Row::kTests> most_selective(const Table& table, Conditions term) {
  // Positive floats sort as integers do. The lowest byte says which condition it is.
  constexpr auto kUseless = std::bit_cast<std::uint32_t>(0.97F);
  std::array<std::uint32_t, Row::kTests> best{kUseless, kUseless, kUseless, kUseless};
  for (std::uint32_t index = 0; index < term.size(); ++index) {
    std::uint32_t rank = (std::bit_cast<std::uint32_t>(share_within(table, *term[index])) & ~0xffu) | index;
#pragma GCC unroll 4
    for (std::uint32_t& held : best) rank = std::max(rank, std::exchange(held, std::min(held, rank)));
  }
  std::array<const Condition*, Row::kTests> conditions{};
  for (std::size_t i = 0; i < Row::kTests && best[i] < kUseless; ++i) conditions[i] = term[best[i] & 0xff];
  return conditions;
}

std::uint8_t level_of(const Table& table, const Condition& condition) {
  const Cut* cut = cut_taking(table, condition);
  return cut ? cut->level : 0;
}

}  // namespace

// Each pass reads the memory that the pass before it prefetched.
void Placer::prefetch(std::span<const std::uint32_t> handles) {
  records_.prefetch_next_free();
  for (const std::uint32_t handle : handles) records_.prefetch(handle);
  for (const std::uint32_t handle : handles) {
    if (!records_.is_live(handle)) continue;
    Record& record = records_[handle];
    weir::prefetch(record.rows.all().data(), std::min(record.rows.size(), kRowsAtOnce) * sizeof(Location));
    record.filter.prefetch();
    prefetch_check(pool_, record.check);
  }
  prefetched_.clear();
  for (const std::uint32_t handle : handles) {
    if (!records_.is_live(handle)) continue;
    const std::span<const Location> rows = records_[handle].rows.all();
    for (const Location& row : rows.first(std::min(kRowsAtOnce, rows.size()))) prefetched_.push_back(row);
  }
  prefetch_rows(prefetched_);
}

void Placer::prefetch_rows(std::span<const Location> locations) const {
  for (const Location& location : locations) catalog_.tables()[location.table].keys.prefetch(location.key);
  for (const Location& location : locations) {
    const Table& table = catalog_.tables()[location.table];
    table.buckets.prefetch(table.keys.find(location.key), location.position);
  }
}

void Placer::place(std::uint32_t handle, Filter filter) {
  Record& record = records_[handle];
  record.filter = std::move(filter);
  record.plan = plan_number_;
  reader_.read(record.filter);
  plan_->locate(reader_.conditions(), unplanned_axes_);
  placings_.clear();
  for (std::size_t i = 0; i < reader_.terms(); ++i) list_rows(reader_.term(i));

  const auto prefetch_bucket = [&](std::size_t i) { placings_[i].table->keys.prefetch(key_of_hash(placings_[i].hash)); };
  for (std::size_t i = 0; i < std::min(kRowsAtOnce, placings_.size()); ++i) prefetch_bucket(i);
  record.check = checks_.write({.tag = record.tag, .handle = handle, .may_repeat = may_repeat()}, record.filter, reader_);
  record.rows.assign(placings_.size(), pool_);
  const std::span<Location> locations = record.rows.all();
  for (std::size_t i = 0; i < locations.size(); ++i) {
    if (i + kRowsAtOnce < locations.size()) prefetch_bucket(i + kRowsAtOnce);
    auto& [table, hash, row] = placings_[i];
    row.link = record.check;
    locations[i] = {table->id, key_of_hash(hash), table->buckets.add(table->keys.find_or_add(key_of_hash(hash)), row)};
  }
  unplanned_tables_.clear();
  unplanned_axes_.clear();
  reader_.clear();
}

void Placer::list_rows(Conditions term) {
  const Plan::Offer* offer = plan_->choose(term);
  Table* table = offer ? &plan_->table_of(*offer, term) : &unplanned_tables_.acquire(plan_->improvise(term), term);
  // Behind gates that no event passes, one row without tests will do for all of a filter's terms.
  if (offer && offer->is_unread && table->cuts.back().kind == Cut::Kind::gate) {
    if (const auto earlier = std::ranges::find(placings_, table, &Placing::table); earlier != placings_.end()) {
      for (std::size_t i = 0; i < Row::kTests; ++i) catalog_.release_column(*table, earlier->row.column(i));
      earlier->row = {};
      return;
    }
  }

  const Tested tested = most_selective(*table, term);
  if (table->columns.size() == sizeof(Signature) && tested[0]) table = &with_room_for(*table, term, *tested[0]);
  Row row;
  for (std::size_t i = 0; i < Row::kTests && tested[i]; ++i)
    if (const std::size_t column = Catalog::acquire_column(*table, *tested[i]->axis, level_of(*table, *tested[i])))
      row.set(i, column, tested[i]->test);

  const std::size_t first = placings_.size();
  placings_.push_back({table, 0, row});
  for (const Cut& cut : table->cuts)
    if (cut.kind != Cut::Kind::gate) multiply(first, cut, *cut.find_in(term), tested);
  const std::size_t copies = placings_.size() - first;
  for (std::size_t i = 0; i < Row::kTests; ++i) table->columns[row.column(i)].uses += copies - 1;
  table->uses += copies;
  table->rows += copies;
}

// If a table has no column left for a term's best test, the term goes in one that is also cut by that condition.
Table& Placer::with_room_for(Table& table, Conditions term, const Condition& tested) {
  const Cut cut{tested.feature, tested.feature.is_set ? Cut::Kind::set : Cut::Kind::gate};
  const auto is_usable = [&](const Column& column) { return !column.axis || column.axis == tested.axis; };
  if (std::any_of(table.columns.begin() + 1, table.columns.end(), is_usable) || cut_taking(table, tested) ||
      !cut.takes(tested) || cut.copies_of(tested) > 1)
    return table;
  Cuts cuts = table.cuts;
  cuts.push_back(cut);
  return unplanned_tables_.acquire(cuts, term);
}

void Placer::multiply(std::size_t first, const Cut& cut, const Condition& taken, const Tested& tested) {
  const std::size_t before = placings_.size() - first, factor = cut.copies_of(taken);
  const bool is_grid = cut.kind == Cut::Kind::grid;
  const std::size_t test = std::ranges::find(tested, &taken) - tested.begin();
  const std::size_t column = is_grid && test < Row::kTests ? placings_[first].row.column(test) : 0;
  placings_.resize(first + before * factor);
  for (std::size_t copy = factor; copy-- > 0;) {
    const std::uint64_t value = is_grid ? (taken.first >> cut.level) + copy : taken.key(copy);
    for (std::size_t i = 0; i < before; ++i) {
      Placing& placing = placings_[first + copy * before + i] = placings_[first + i];
      placing.hash = join(placing.hash, value);
      if (column == 0) continue;
      const unsigned shift = cut.level - Cut::kBitsInACell;
      placing.row.set(test, column,
                      Test::of_range(copy == 0 ? taken.first >> shift : 0, copy + 1 == factor ? taken.last >> shift : UINT8_MAX));
    }
  }
}

// An event has one key in a table, unless that is cut by an infix. Two rows of a term have the same one only by chance.
bool Placer::may_repeat() const {
  if (placings_.size() <= 1) return false;
  if (reader_.terms() > 1 || placings_.size() > Copies::kMost || placings_[0].table->cuts.back().feature.facet == Facet::infix)
    return true;
  std::uint64_t seen[16]{};
  for (auto placing = placings_.begin(); placing != placings_.end(); ++placing) {
    const std::uint32_t key = key_of_hash(placing->hash), mark = key >> 22;
    if ((seen[mark / 64] >> mark % 64 & 1) &&
        std::any_of(placings_.begin(), placing, [&](const Placing& other) { return key_of_hash(other.hash) == key; }))
      return true;
    seen[mark / 64] |= 1ull << mark % 64;
  }
  return false;
}

// The old rows stay until the new ones are in, so that their buckets and names are not freed and made again.
void Placer::replace(std::uint32_t handle, Filter filter) {
  WEIR_CHECK(records_.is_live(handle));
  const Locations rows = std::exchange(records_[handle].rows, {});
  const Link check = records_[handle].check;
  place(handle, std::move(filter));
  erase_rows_and_check(rows, check);
}

void Placer::remove(std::uint32_t handle) {
  WEIR_CHECK(records_.is_live(handle));
  erase_rows_and_check(std::exchange(records_[handle].rows, {}), records_[handle].check);
  records_.release(handle);
}

void Placer::erase_rows_and_check(Locations rows, Link check) {
  prefetch_check(pool_, check);
  for (std::size_t first = 0; first < rows.size(); first += kRowsAtOnce) {
    const std::span<const Location> some = rows.all().subspan(first, std::min(kRowsAtOnce, rows.size() - first));
    if (rows.size() > kRowsAtOnce) prefetch_rows(some);
    for (const auto [id, key, position] : some) {
      Table& table = catalog_.tables()[id];
      Bucket& bucket = table.keys.find(key);
      const Row row = table.buckets.remove(bucket, check, position);
      if (bucket.empty()) table.keys.erase(bucket);
      for (std::size_t i = 0; i < Row::kTests; ++i) catalog_.release_column(table, row.column(i));
      --table.rows;
      catalog_.release(table);
    }
  }
  rows.drop(pool_);
  checks_.erase(check);
}

}  // namespace weir::match
