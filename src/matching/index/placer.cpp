#include "matching/index/placer.h"

#include <fmt/format.h>

#include <algorithm>

#include "matching/index/infixes.h"

namespace weir::match {
namespace {

/// The cache misses of this many rows are made to overlap.
constexpr std::size_t kRowsAtOnce = 32;

std::uint64_t key_of_gate(Table& table, Interval gate) {
  const std::size_t index = std::ranges::find(table.gates, gate) - table.gates.begin();
  if (index == table.gates.size()) table.gates.push_back(gate);
  return join(0, index);
}

std::uint8_t level_of(const Table& table, const Condition& condition) {
  const Cut* cut = cut_taking(table.cuts, condition);
  return cut ? cut->level : 0;
}

/// Whether the tests that have a bit name no value or bound that an event must have.
bool are_weak(const Tested& tested, unsigned which) {
  for (; which; which &= which - 1)
    if (const Condition& test = *tested[std::countr_zero(which)]; test.shape() != 0) return false;
  return true;
}

}  // namespace

void Placer::adopt(std::unique_ptr<Plan> plan) {
  const bool has_same_axes = plan->generation == plan_->generation;
  plan_ = std::move(plan);
  ++plan_number_;
  for (TableId id = 0; id < catalog_.tables().limit(); ++id)
    if (catalog_.tables().has(id) && !(has_same_axes && plan_->keeps_terms_in(catalog_.tables()[id].cuts)))
      catalog_.tables()[id].oldest_plan = plan_number_;
}

bool Placer::is_surely_as_planned(std::uint32_t handle) const {
  Record& record = records_[handle];
  if (record.bit_entry) return record.plan == plan_number_ && !has_outdated_programs(record);
  return std::ranges::all_of(
      record.rows.all(), [&](const Location& row) { return record.plan >= catalog_.tables()[row.table].oldest_plan; });
}

bool Placer::is_as_planned(std::uint32_t handle) {
  Record& record = records_[handle];
  read_filter(record.filter);
  const bool is_for_bits = belongs_in_bits();
  boost::container::static_vector<TableId, kMaxTerms> wanted;
  for (std::size_t i = 0; i < reader_.terms() && !is_for_bits; ++i) wanted.push_back(table_for(reader_.term(i)).id);
  forget_filter();
  if (is_for_bits != (record.bit_entry != 0) || has_outdated_programs(record)) return false;
  const std::span<const Location> rows = record.rows.all();
  if (!std::ranges::all_of(wanted, [&](TableId id) { return std::ranges::count(rows, id, &Location::table); }) ||
      !std::ranges::all_of(rows, [&](const Location& row) { return std::ranges::count(wanted, row.table); }))
    return false;
  record.plan = plan_number_;
  return true;
}

std::string Placer::describe(const Filter& filter) {
  read_filter(filter);
  std::set<std::string> names;
  double rows = 0;
  bool is_keyless = false;
  const bool is_for_bits = belongs_in_bits();
  for (std::size_t i = 0; i < reader_.terms() && !is_for_bits; ++i) {
    const Conditions term = reader_.term(i);
    const Plan::Offer* offer = plan_->choose(term, Plan::form_of(term, reader_.kind_of_remainder()));
    const Cuts cuts = offer ? offer->cuts : Plan::improvise(term);
    for (const Cut& cut : cuts) names.insert(attribute_text(catalog_.attributes()[cut.feature.attribute].name));
    rows += Copies::of(term, cuts).value_or(Copies()).rows;
    is_keyless |= cuts.empty();
  }
  forget_filter();
  if (is_for_bits) return bits_.describe(filter);
  if (rows == 0) return "never true, and takes no room in the index";
  if (is_keyless) return "read for every event";
  return fmt::format("looked up by {}, in {:.0f} {}", fmt::join(names, " and "), rows, rows == 1 ? "row" : "rows");
}

// Each pass reads the memory that the pass before it prefetched.
void Placer::prefetch(std::span<const std::uint32_t> handles, Intent intent) {
  records_.prefetch_next_free();
  for (const std::uint32_t handle : handles) records_.prefetch(handle);
  for (const std::uint32_t handle : handles) {
    if (!records_.is_live(handle)) continue;
    Record& record = records_[handle];
    weir::prefetch(record.rows.all().data(), std::min(record.rows.size(), kRowsAtOnce) * sizeof(Location));
    if (!intent.removes) continue;
    record.filter.prefetch_references();
    if (record.check) prefetch_check(pool_, record.check);
    if (record.bit_entry) bits_.prefetch(record.bit_entry);
  }
  prefetched_.clear();
  for (const std::uint32_t handle : handles) {
    if (!records_.is_live(handle)) continue;
    if (records_[handle].bit_entry && intent.removes) bits_.prefetch_places(records_[handle].bit_entry);
    const std::span<const Location> rows = records_[handle].rows.all();
    for (const Location& row : rows.first(std::min(kRowsAtOnce, rows.size()))) prefetched_.push_back(row);
  }
  prefetch_rows(prefetched_, intent);
  if (!intent.removes || bits_.trees().size() == 0) return;
  for (const std::uint32_t handle : handles)
    if (records_.is_live(handle) && records_[handle].bit_entry) bits_.prefetch_leaf(records_[handle].bit_entry);
}

void Placer::prefetch_rows(std::span<const Location> locations, Intent intent) const {
  for (const Location& location : locations) catalog_.tables()[location.table].keys.prefetch(location.key);
  for (const Location& location : locations) {
    const Table& table = catalog_.tables()[location.table];
    const Bucket& bucket = table.keys.find(location.key);
    if (table.has_trees()) {
      prefetch_node(pool_, location.position, table.geometry.sides, bucket.tree.capacity);
      continue;
    }
    if (intent.removes) table.pages.prefetch_row(bucket, location.position);
    if (intent.adds) table.pages.prefetch_room(bucket);
  }
  for (const Location& location : locations) {
    if (!catalog_.tables()[location.table].has_trees()) continue;
    Node& leaf = node_at(pool_, location.position);
    if (leaf.has_row(leaf.count - 1)) prefetch_line(leaf.rows() + leaf.count - 1);
    if (leaf.parent) prefetch_node(pool_, leaf.parent, leaf.sides);
  }
}

void Placer::place(std::uint32_t handle, Filter filter, std::uint32_t similar) {
  Record& record = records_[handle];
  WEIR_CHECK(similar == kNoHandle || (similar != handle && records_.is_live(similar)));
  record.filter = std::move(filter);
  record.plan = plan_number_;
  read_filter(record.filter);
  if (belongs_in_bits())
    place_in_bits(handle);
  else
    place_in_rows(handle, similar);
  forget_filter();
}

// A few filters that most events would be checked against are dear, and yet too few for a sample to have.
bool Placer::belongs_in_bits() {
  constexpr float kManyEvents = 0.05F;
  const std::uint32_t remainder = reader_.kind_of_remainder();
  if (plan_number_ == 0 || (!plan_->offers_bits() && remainder == 0)) return false;
  double saved = 0;
  float unplanned_share = 0;
  for (std::size_t i = 0; i < reader_.terms(); ++i) {
    const Conditions term = reader_.term(i);
    if (!Plan::suits_bits(term)) return false;
    const Plan::FormKey form = Plan::form_of(term, remainder);
    saved += plan_->saved_by_bits(term, form);
    float share = remainder != 0 && !plan_->has_price_for(form);
    for (const Condition* each : term)
      share *= each->feature.facet == Facet::infix ? Plan::kShareOfAnInfix : each->share;
    unplanned_share += share;
  }
  return saved > 0 || unplanned_share > kManyEvents;
}

bool Placer::has_outdated_programs(const Record& record) const {
  return record.bit_entry && record.bit_edition != bit_edition_;
}

void Placer::place_in_bits(std::uint32_t handle) {
  Record& record = records_[handle];
  plan_->count(Plan::form_of(reader_.term(0), reader_.kind_of_remainder()));
  const BitTable::Prepared prepared = bits_.prepare(record.filter);
  const Check check{.tag = record.tag, .handle = handle, .may_repeat = prepared.may_repeat};
  record.check = prepared.is_exact ? checks_.write_empty(check) : checks_.write(check, record.filter, reader_);
  record.bit_entry = bits_.add(record.check);
  record.bit_edition = bit_edition_;
}

void Placer::place_in_rows(std::uint32_t handle, std::uint32_t similar) {
  Record& record = records_[handle];
  placings_.clear();
  listed_.clear();
  for (std::size_t i = 0; i < reader_.terms(); ++i) list_rows(reader_.term(i));

  const auto prefetch_bucket = [&](std::size_t i) { placings_[i].table->keys.prefetch(placings_[i].key); };
  for (std::size_t i = 0; i < std::min(kRowsAtOnce, placings_.size()); ++i) prefetch_bucket(i);
  const bool is_decided = note_what_rows_decide() && record.tag < kUnlessTied;
  const auto can_tie = [&](const Condition& each) {
    return !each.feature.is_set && !each.axis->has_exact_words(each, placings_[0].table->geometry.unit());
  };
  const std::uint32_t target =
      is_decided ? record.tag + kUnlessTied * std::ranges::any_of(reader_.conditions(), can_tie) : kUndecided;
  const bool needs_check = target >= kUnlessTied;
  if (needs_check)
    record.check =
        checks_.write({.tag = record.tag, .handle = handle, .may_repeat = may_repeat()}, record.filter, reader_);
  record.rows.assign(placings_.size(), pool_);
  for (std::size_t i = 1; i < std::min(kRowsAtOnce, placings_.size()); ++i)
    if (const Table& table = *placings_[i].table; !table.has_trees())
      table.pages.prefetch_room(table.keys.find(placings_[i].key));
  for (std::uint32_t i = 0; i < placings_.size(); ++i) {
    if (i + kRowsAtOnce < placings_.size()) prefetch_bucket(i + kRowsAtOnce);
    placings_[i].row.link = record.check;
    if (!needs_check) placings_[i].row = Row::of_tag(target);
    insert(placings_[i], {handle, i}, target, similar);
  }
}

void Placer::read_filter(const Filter& filter) {
  reader_.read(filter);
  plan_->locate(reader_.conditions(), unplanned_axes_);
  reader_.drop_weak_alternatives();
}

void Placer::forget_filter() {
  unplanned_tables_.clear();
  unplanned_axes_.clear();
  reader_.clear();
}

// A key that is made of one value stands for that value alone.
void Placer::note_common_key() {
  const auto only_key_of = [](const Listed& listed) -> const Condition* {
    const Cuts& cuts = listed.table->cuts;
    const bool has_one = listed.table->has_only_sets && std::ranges::count_if(cuts, &Cut::is_hashed) == 1;
    return has_one ? listed.taken[std::ranges::find_if(cuts, &Cut::is_hashed) - cuts.begin()] : nullptr;
  };
  const Condition* const key = only_key_of(listed_.front());
  if (key && std::ranges::count(listed_, key, only_key_of) == std::ssize(listed_))
    reader_.conditions()[key - reader_.conditions().data()].is_implied = true;
}

bool Placer::note_what_rows_decide() {
  if (reader_.masks().size() > 1) note_common_key();
  if (reader_.masks().size() != 1) return false;
  const Table& table = *placings_.front().table;
  const Row& row = placings_.front().row;
  Condition* largest_key = nullptr;
  std::size_t boxed = 0;
  for (Condition& condition : reader_.conditions()) {
    const Cut* cut = cut_taking(table.cuts, condition);
    boxed += cut && cut->sides() > 0;
    if (cut && cut->is_hashed() && table.has_only_sets && cut->find_in(reader_.term(0)) == &condition &&
        (!largest_key || condition.size() > largest_key->size()))
      largest_key = &condition;
    for (std::size_t i = 0; i < Row::kTests && condition.is_test_exact; ++i)
      condition.is_implied |= table.columns[row.column(i)].axis == condition.axis && row.test(i) == condition.test;
  }
  if (largest_key) largest_key->is_implied = true;
  return reader_.remainder().empty() && reader_.is_complete() &&
         boxed + (largest_key != nullptr) == reader_.conditions().size();
}

// Two filters with the same keys list their rows in the same order, which is how a row finds its counterpart.
void Placer::insert(const Placing& placing, Owner owner, std::uint32_t target, std::uint32_t similar) {
  Table& table = *placing.table;
  Bucket& bucket = table.keys.find_or_add(placing.key);
  if (table.has_infix() && bucket.empty()) table.infixes->add(infix_in(placing.key));
  Location& location = records_[owner.handle].rows.all()[owner.index] = {placing.key, table.id};
  if (!table.has_trees()) {
    location.position = table.pages.add(bucket, placing.row, placing.digest);
    return;
  }
  NodeId beside = 0;
  if (similar != kNoHandle && owner.index < records_[similar].rows.size()) {
    const Location& counterpart = records_[similar].rows.all()[owner.index];
    if (counterpart.table == table.id && counterpart.key == placing.key) beside = counterpart.position;
  }
  TreeWriter(pool_, records_, kernels_, table.geometry, bucket.tree)
      .insert({placing.box, target, placing.row, owner}, beside, {similar, owner.index});
}

Table& Placer::table_for(Conditions term) {
  const Plan::FormKey form = Plan::form_of(term, reader_.kind_of_remainder());
  const Plan::Offer* offer = plan_->choose(term, form);
  plan_->count(form);
  return offer ? plan_->table_of(*offer, term)
               : unplanned_tables_.acquire(Plan::improvise(term), term, plan_->generation);
}

void Placer::list_rows(Conditions term) {
  Table* table = &table_for(term);
  const Tested tested = most_selective(table->cuts, term);
  if (table->columns.size() == sizeof(Signature) && tested[0]) table = &with_room_for(*table, term, *tested[0]);
  catalog_.widen_screens(*table, term);
  ++table->terms_seen;
  Listed listed{table, {}, tested, placings_.size()};
  for (std::size_t c = 0; c < table->cuts.size(); ++c) listed.taken[c] = table->cuts[c].find_in(term);
  const Digest digest = table->has_trees() ? 0 : digest_of(*table, term);
  for (Listed& earlier : listed_) {
    if (earlier.table != table || earlier.taken != listed.taken || !merge(earlier, listed)) continue;
    for (std::size_t i = earlier.first; i < earlier.end; ++i) placings_[i].digest &= digest | ~earlier.digest;
    earlier.digest &= digest;
    return;
  }
  listed.digest = digest;

  Row row;
  for (std::size_t i = 0; i < Row::kTests && tested[i]; ++i)
    if (const std::size_t column = Catalog::acquire_column(*table, *tested[i]->axis, level_of(*table, *tested[i])))
      row.set(i, column, tested[i]->test);

  const std::uint64_t key = table->has_gates() ? key_of_gate(*table, listed.taken[0]->interval) : 0;
  const std::size_t first = placings_.size();
  placings_.push_back({table, key, row, digest});
  for (std::size_t c = 0, side = 0; c < table->cuts.size(); ++c) {
    const Cut& cut = table->cuts[c];
    const Condition& taken = *listed.taken[c];
    if (cut.is_hashed()) multiply(first, cut, taken, tested);
    if (cut.sides() == 0) continue;
    const auto [low, high] =
        taken.axis->words_of(TwoDoubles{taken.interval.low, taken.interval.high}, table->geometry.unit());
    if (taken.has_low()) placings_[first].box[side++] = low;
    if (taken.has_high()) placings_[first].box[side++] = -high;
  }
  const std::size_t copies = placings_.size() - first;
  for (std::size_t i = 0; i < Row::kTests; ++i) table->columns[row.column(i)].uses += copies - 1;
  table->uses += copies;
  table->rows += copies;
  listed.end = placings_.size();
  listed_.push_back(listed);
}

Digest Placer::digest_of(Table& table, Conditions term) {
  note_usage(table, term);
  Digest digest = 0;
  for (std::size_t c = 1; c < table.columns.size(); ++c) {
    if (!table.digester.has_bits(c) || table.columns[c].level > 0) continue;
    for (const Condition* condition : term)
      if (condition->axis == table.columns[c].axis) digest |= table.digester.of(c, condition->test);
  }
  return digest;
}

void Placer::note_usage(Table& table, Conditions term) {
  constexpr std::size_t kTermsSeen = 128, kMostColumnsKept = 20;
  if (table.terms_seen > kTermsSeen) return;
  for (const Condition* condition : term) {
    const float share = share_within(table.cuts, *condition);
    if (share > 0.9F || table.columns.size() >= kMostColumnsKept) continue;
    const std::uint8_t level = level_of(table, *condition);
    const std::size_t column = Catalog::acquire_column(table, *condition->axis, level);
    table.usage.resize(std::max(table.usage.size(), column + 1));
    if (table.usage[column].tests > 0) catalog_.release_column(table, column);
    table.usage[column].add(level == 0 ? condition->test : Test(), share);
    table.usage[column].has_absence = level == 0;
  }
  if (table.terms_seen < kTermsSeen) return;
  table.digester.share_out_bits(table.usage);
  for (std::size_t column = 0; column < table.usage.size(); ++column)
    if (table.usage[column].tests > 0 && !table.digester.has_bits(column)) catalog_.release_column(table, column);
  table.usage.clear();
}

// Two terms that lie in the same buckets share their rows, if that lets few more events through. Behind a gate that is
// always so, and it is worth assuming for many rows if one term only asks for an absence or a negation. Otherwise they
// may differ in one range, as the halves of NOT BETWEEN do.
bool Placer::merge(Listed& earlier, const Listed& added) {
  constexpr std::size_t kManyRows = 4;
  const auto only_in = [](const Tested& one, const Tested& other) {
    unsigned tests = 0;
    for (std::size_t i = 0; i < Row::kTests; ++i) tests |= unsigned{one[i] && !std::ranges::count(other, one[i])} << i;
    return tests;
  };
  unsigned lost = only_in(earlier.tested, added.tested);
  const unsigned gained = only_in(added.tested, earlier.tested);
  const bool is_weak =
      earlier.end - earlier.first >= kManyRows && (are_weak(earlier.tested, lost) || are_weak(added.tested, gained));
  if (lost && !earlier.table->has_gates() && !is_weak) {
    if (!std::has_single_bit(lost) || !std::has_single_bit(gained)) return false;
    const std::size_t index = std::countr_zero(lost);
    const Condition &one = *earlier.tested[index], &other = *added.tested[std::countr_zero(gained)];
    if (cut_taking(added.table->cuts, one) || cut_taking(added.table->cuts, other)) return false;
    const Test held = placings_[earlier.first].row.test(index);
    if (one.axis != other.axis || one.feature.is_set || held != one.test) return false;
    retest(earlier, index, Test::of_both_ranges(held, other.test));
    return true;
  }
  for (; lost; lost &= lost - 1) retest(earlier, std::countr_zero(lost), std::nullopt);
  return true;
}

/// Replaces a test in all the rows, or removes it.
void Placer::retest(Listed& listed, std::size_t index, std::optional<Test> test) {
  if (!test) listed.tested[index] = nullptr;
  for (Placing& placing : std::span(placings_).subspan(listed.first, listed.end - listed.first)) {
    if (!test) catalog_.release_column(*placing.table, placing.row.column(index));
    placing.row.set(index, test ? placing.row.column(index) : 0, test.value_or(Test()));
  }
}

// If a table has no column left for a term's best test, the term goes in one that is also cut by that condition.
Table& Placer::with_room_for(Table& table, Conditions term, const Condition& tested) {
  const Cut cut = tested.feature.is_set ? Cut{tested.feature} : Cut::boxing(tested);
  const auto is_usable = [&](const Column& column) { return !column.axis || column.axis == tested.axis; };
  if (std::any_of(table.columns.begin() + 1, table.columns.end(), is_usable) || cut_taking(table.cuts, tested) ||
      !cut.takes(tested) || cut.copies_of(tested) > 1 || table.has_gates() ||
      table.geometry.sides + cut.sides() > kMaxSides)
    return table;
  Cuts cuts = table.cuts;
  cuts.push_back(cut);
  return unplanned_tables_.acquire(cuts, term, plan_->generation);
}

void Placer::multiply(std::size_t first, const Cut& cut, const Condition& taken, const Tested& tested) {
  const std::size_t before = placings_.size() - first, factor = cut.copies_of(taken);
  const bool is_grid = cut.kind == Cut::Kind::grid;
  const std::size_t test = std::ranges::find(tested, &taken) - tested.begin();
  const std::size_t column = is_grid && test < Row::kTests ? placings_[first].row.column(test) : 0;
  const Table& table = *placings_[first].table;
  const std::size_t digested = is_grid ? table.column_of(*taken.axis, cut.level) : 0;
  placings_.resize(first + before * factor);
  for (std::size_t copy = factor; copy-- > 0;) {
    const std::uint64_t value = is_grid ? (taken.first >> cut.level) + copy : taken.key(copy);
    const unsigned shift = is_grid ? cut.level - Cut::kBitsInACell : 0;
    const Test in_cell =
        Test::of_range(copy == 0 ? taken.first >> shift : 0, copy + 1 == factor ? taken.last >> shift : UINT8_MAX);
    const Digest digest = table.digester.of(digested, in_cell);
    for (std::size_t i = 0; i < before; ++i) {
      Placing& placing = placings_[first + copy * before + i] = placings_[first + i];
      placing.key = cut.feature.facet == Facet::infix ? join_infix(placing.key, value) : join(placing.key, value);
      placing.digest |= digest;
      if (column) placing.row.set(test, column, in_cell);
    }
  }
}

// An event has one key in a table, unless that is cut by an infix. Two rows of a term have the same one only by chance.
bool Placer::may_repeat() const {
  if (placings_.size() <= 1) return false;
  const Table& table = *placings_[0].table;
  if (listed_.size() == 1 && table.has_only_sets && std::ranges::count_if(table.cuts, &Cut::is_hashed) == 1)
    return false;
  if (listed_.size() > 1 || placings_.size() > Copies::kMost || table.has_infix()) return true;
  std::uint64_t seen[16]{};
  for (auto placing = placings_.begin(); placing != placings_.end(); ++placing) {
    const std::uint64_t key = placing->key, mark = key >> 54;
    if ((seen[mark / 64] >> mark % 64 & 1) &&
        std::any_of(placings_.begin(), placing, [&](const Placing& other) { return other.key == key; }))
      return true;
    seen[mark / 64] |= 1ull << mark % 64;
  }
  return false;
}

// The old rows pass to another handle, and stay as a guide until the new ones are in.
void Placer::replace(std::uint32_t handle, Filter filter) {
  WEIR_CHECK(records_.is_live(handle));
  const std::uint32_t outgoing = records_.acquire(records_[handle].tag);
  std::swap(records_[handle], records_[outgoing]);
  for (std::uint32_t index = 0; const Location& location : records_[outgoing].rows.all()) {
    if (catalog_.tables()[location.table].has_trees()) {
      Node& leaf = node_at(pool_, location.position);
      leaf.handles()[slot_of_owner(kernels_, leaf, {handle, index})] = outgoing;
    }
    ++index;
  }
  place(handle, std::move(filter), outgoing);
  remove(outgoing, Sparse::compact);
}

void Placer::remove(std::uint32_t handle, Sparse sparse) {
  WEIR_CHECK(records_.is_live(handle));
  const std::span<const Location> rows = records_[handle].rows.all();
  const Link check = records_[handle].check;
  if (check) prefetch_check(pool_, check);
  for (std::uint32_t index = 0; index < rows.size(); ++index) {
    if (index > 0 && index % kRowsAtOnce == 0)
      prefetch_rows(rows.subspan(index, std::min(kRowsAtOnce, rows.size() - index)), {.adds = false});
    erase({handle, index}, sparse);
  }
  if (records_[handle].bit_entry) bits_.remove(records_[handle].bit_entry);
  if (check) checks_.erase(check);
  records_.release(handle);
}

// Erasing one row can move the others, so each location is read only when its turn comes.
void Placer::erase(Owner owner, Sparse sparse) {
  Record& record = records_[owner.handle];
  const Location location = record.rows.all()[owner.index];
  Table& table = catalog_.tables()[location.table];
  Bucket& bucket = table.keys.find(location.key);
  const Row row =
      table.has_trees()
          ? TreeWriter(pool_, records_, kernels_, table.geometry, bucket.tree).erase(location.position, owner, sparse)
          : table.pages.remove(bucket, record.check ? Row{.link = record.check} : Row::of_tag(record.tag),
                               location.position, sparse);
  if (table.has_infix() && bucket.empty()) table.infixes->remove(infix_in(location.key));
  if (bucket.empty()) table.keys.erase(bucket);
  for (std::size_t i = 0; i < Row::kTests; ++i) catalog_.release_column(table, row.column(i));
  --table.rows;
  catalog_.release(table);
}

}  // namespace weir::match
