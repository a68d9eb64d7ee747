#include "matching/index/bit_tests.h"

#include <algorithm>

namespace weir::match {
namespace {

using Kind = BitColumn::Kind;

/// Each costs every event that has the attribute a lookup, and each expression has to be computed.
constexpr std::size_t kMostColumnsOfAnAttribute = 96, kFewExpressions = 32, kMostExpressions = 512;
/// Once few bitmaps are left, they are kept for columns that have few.
constexpr std::size_t kMostOwnBitmaps = 24 << 10, kScarceBitmaps = 12 << 10, kFewOwnBitmaps = 32;
constexpr std::size_t kMostEdges = 1024, kFewEdges = 12;
/// Each is worked out for every group.
constexpr std::size_t kFewCombinations = 1024;
constexpr float kEventsRemembered = 2048;

/// Each edge takes time for every group, and spares checks in proportion to the column's bounds. A column that has
/// 1,000 bounds gets about 40 edges, and one that has 10,000 or more about 100.
std::size_t most_rounded(std::size_t bounds) {
  constexpr std::size_t kFewBounds = 12, kUsualEdges = 48;
  return bounds < kFewBounds ? 0 : std::max<std::size_t>(2 * std::sqrt(bounds), bounds / kUsualEdges);
}

}  // namespace

BitColumn* BitTests::column(Bytes name, BitColumn::View view) {
  const Attribute* known = catalog_.attributes().find(name);
  const auto columns = known ? columns_of(known->id) : columns_of(0);
  const auto found = std::ranges::find(columns, view, &BitColumn::view);
  BitColumn* column = found == columns.end() ? nullptr : found->get();
  if (!column) {
    if (columns.size() >= kMostColumnsOfAnAttribute) return nullptr;
    if (!known && is_expression(name) && catalog_.expressions().size() >= kMostExpressions) return nullptr;
    Attribute& attribute = catalog_.acquire(name);
    if (attribute.id >= columns_.size()) columns_.resize(attribute.id + 1);
    column = columns_[attribute.id].emplace_back(new BitColumn{&attribute, view}).get();
    if (view.facet == Facet::infix) column->pieces = std::make_unique<PieceDictionary>();
    ++column_count_;
  }
  ++held_columns_.emplace_back(column)->uses;
  return column;
}

void BitTests::release_columns() {
  for (BitColumn* column : held_columns_) release(*column);
  held_columns_.clear();
}

bool BitTests::is_worth_negating(const BitColumn& column, Key key, Bytes text) {
  if (combinations_.size() < kFewCombinations) return true;
  if (text.size() > kMaxPlainKeyBytes ? column.by_long_text.contains(LongText(text)) : column.by_key.contains(key))
    return true;
  const std::array<Key, 2> name{column.attribute->id, key};
  return is_common({reinterpret_cast<const char*>(name.data()), sizeof name});
}

bool BitTests::is_worth_negating(const Use& piece, Bytes pattern) {
  constexpr float kCommon = 0.002F;
  return combinations_.size() < kFewCombinations || piece.share > kCommon || is_common(pattern);
}

bool BitTests::is_worth_a_column(Bytes expression, bool has_no_other_index) {
  const Attribute* known = catalog_.attributes().find(expression);
  if (known && (known->is_popular || !columns_of(known->id).empty())) return true;
  return has_no_other_index && (catalog_.expressions().size() < kFewExpressions || is_common(expression));
}

void BitTests::release(BitColumn& column) {
  if (--column.uses > 0) return;
  Attribute& attribute = *column.attribute;
  std::erase_if(columns_[attribute.id], [&](const auto& each) { return each.get() == &column; });
  --column_count_;
  catalog_.release(attribute);
}

bool BitTests::are_bitmaps_scarce() const {
  return tallies_.size() - free_bitmaps_.size() + kScarceBitmaps >= kFirstShared;
}

std::optional<Bitmap> BitTests::take_bitmap() {
  if (free_bitmaps_.empty()) {
    if (tallies_.size() == kFirstShared) return std::nullopt;
    tallies_.emplace_back();
    return tallies_.size() - 1;
  }
  const Bitmap bitmap = free_bitmaps_.back();
  free_bitmaps_.pop_back();
  tallies_[bitmap] = {};
  return bitmap;
}

void BitTests::keep_text(Test& test, Bytes text) {
  test.text = std::make_unique_for_overwrite<char[]>(text.size());
  store_bytes(test.text.get(), text);
  text_bytes_ += test.text_bytes = text.size();
}

BitColumn::Found BitTests::add_value(BitColumn& column, Key key, Bytes long_text) {
  const bool may_have_own = column.own_bitmaps < (are_bitmaps_scarce() ? kFewOwnBitmaps : kMostOwnBitmaps);
  const std::optional<Bitmap> own = may_have_own ? take_bitmap() : std::nullopt;
  const auto some_shared = [&] { return Bitmap(kFirstShared + sharing_.next() % (kBitmaps - kFirstShared)); };
  const BitPair bitmaps = own ? BitPair{*own} : BitPair{some_shared(), some_shared()};
  ++(own ? column.own_bitmaps : sharing_tests_);

  const BitColumn::Found found{tests_.insert({.column = &column, .key = key, .bitmaps = bitmaps}), bitmaps};
  Test& test = tests_[found.test];
  if (long_text.empty()) {
    column.by_key.emplace(key, found);
  } else {
    keep_text(test, long_text);
    column.by_long_text.emplace(LongText(test.name()), found);
  }
  if (column.pieces)
    column.pieces->add(long_text.empty() ? *text_of(key) : long_text, std::bit_cast<std::uint32_t>(bitmaps));
  column.hashed_keys += column.view.has_texts() && !text_of(key);
  return found;
}

// Until events have been seen, a value is taken to be as popular among them as it is among filters.
BitTests::Use BitTests::use(BitColumn::Found found, BitColumn& column, bool is_exact) {
  constexpr float kPiecesInAText = 8;
  const float popularity = float(++tests_[found.test].uses) / float(++column.uses);
  const float guess = column.view.kind == Kind::present    ? 1
                      : column.view.kind >= Kind::at_least ? kGuessedShareOfABound
                      : column.pieces                      ? std::min(kPiecesInAText * popularity, 0.5F)
                                                           : popularity;
  return {found.test, found.bitmaps, share_of(found.bitmaps, guess), is_exact && found.bitmaps.is_one()};
}

// The guess counts for a few events, and for more if the sample is too small to show so rare a test.
float BitTests::share_of(BitPair bitmaps, float guess) const {
  if (!bitmaps.is_one()) return guess;
  const auto [events, passed] = tallies_[bitmaps.first];
  const float weight = std::max(0.5F / guess, 2.0F);
  return (passed + guess * weight) / (events + weight);
}

std::optional<BitTests::Use> BitTests::presence(BitColumn& column) {
  const Use present = value(column, 0);
  if (present.is_exact) return present;
  release(present.test);
  return std::nullopt;
}

BitTests::Use BitTests::value(BitColumn& column, Key key) {
  const auto known = column.by_key.find(key);
  return use(known == column.by_key.end() ? add_value(column, key, {}) : known->second, column, true);
}

BitTests::Use BitTests::text(BitColumn& column, Bytes text) {
  if (text.size() <= kMaxPlainKeyBytes) return value(column, text_key(text));
  const auto known = column.by_long_text.find(LongText(text));
  return use(known == column.by_long_text.end() ? add_value(column, 0, text) : known->second, column, true);
}

// A bound becomes an edge if too many have been rounded to the edge below it. Edges therefore lie where bounds do, and
// follow them as they drift.
std::optional<BitTests::Use> BitTests::bound(BitColumn& column, double bound) {
  const std::span<const double> edges = column.edges.all();
  const std::size_t above = std::ranges::upper_bound(edges, bound) - edges.begin();
  if (above > 0 && edges[above - 1] == bound) return use(column.by_edge[above - 1], column, true);
  std::uint32_t& rounded = above > 0 ? tests_[column.by_edge[above - 1].test].rounded : column.rounded_to_nothing;
  const bool is_due =
      rounded >= most_rounded(column.uses) && edges.size() < (are_bitmaps_scarce() ? kFewEdges : kMostEdges);
  const std::optional<Bitmap> bitmap = is_due ? take_bitmap() : std::nullopt;
  if (!bitmap) {
    ++rounded;
    return above > 0 ? std::optional(use(column.by_edge[above - 1], column, false)) : std::nullopt;
  }
  rounded = 0;
  if (above > 0) tallies_[*bitmap] = tallies_[column.by_edge[above - 1].bitmaps.first];
  const BitColumn::Found found{tests_.insert({.column = &column, .key = number_key(bound), .bitmaps = {*bitmap}}),
                               {*bitmap}};
  column.edges.insert(above, bound);
  column.by_edge.insert(column.by_edge.begin() + above, found);
  ++column.own_bitmaps;
  return use(found, column, true);
}

bool BitTests::is_common(Bytes name) {
  constexpr std::size_t kCounters = 1 << 16, kSightingsRemembered = kCounters / 8, kOften = 4;
  if (sightings_counted_++ % kSightingsRemembered == 0) sightings_.assign(kCounters, 0);
  std::uint8_t& count = sightings_[hashed_key(name) % kCounters];
  count += count < kOften;
  return count == kOften;
}

std::optional<BitTests::Use> BitTests::combination(const Use* base, std::span<const Use> parts) {
  name_.assign(1, base ? base->bitmaps.first : kNoEvents);
  float in_parts = 0;
  for (const Use& part : parts) {
    name_.push_back(part.bitmaps.first);
    in_parts += part.share;
  }
  const Bytes name(reinterpret_cast<const char*>(name_.data()), name_.size() * sizeof(Bitmap));
  auto known = combinations_by_name_.find(name);
  if (known == combinations_by_name_.end()) {
    const std::optional<Bitmap> bitmap =
        parts.size() == 1 || (!are_bitmaps_scarce() && is_common(name)) ? take_bitmap() : std::nullopt;
    if (!bitmap) return std::nullopt;
    const std::uint32_t id = tests_.insert({.key = combinations_.size(), .bitmaps = {*bitmap}});
    keep_text(tests_[id], name);
    known = combinations_by_name_.emplace(tests_[id].name(), id).first;
    Combination& added =
        combinations_.emplace_back(Combination{*bitmap, name_[0], id, {name_.begin() + 1, name_.end()}});
    for (const Use& part : parts) added.tests.push_back(part.test);
    if (base && base->bitmaps.first != kEveryEvent) added.tests.push_back(base->test);
    for (const std::uint32_t test : added.tests) {
      ++tests_[test].uses;
      ++tests_[test].column->uses;
    }
  }
  Test& test = tests_[known->second];
  ++test.uses;
  constexpr float kLeastGuess = 0.1F;
  const float guess = base ? std::max(base->share - in_parts, kLeastGuess * base->share) : std::min(in_parts, 1.0F);
  return Use{known->second, test.bitmaps, share_of(test.bitmaps, guess), true};
}

void BitTests::release(std::uint32_t id) {
  Test& test = tests_[id];
  BitColumn* const column = test.column;
  test.rounded -= test.rounded > 0;
  if (--test.uses == 0) {
    const Test gone = std::move(test);
    tests_.erase(id);
    text_bytes_ -= gone.text_bytes;
    if (gone.bitmaps.is_one()) free_bitmaps_.push_back(gone.bitmaps.first);
    if (column)
      forget_in_column(gone);
    else
      forget_combination(gone);
  }
  if (column) release(*column);
}

void BitTests::forget_in_column(const Test& test) {
  BitColumn& column = *test.column;
  --(test.bitmaps.is_one() ? column.own_bitmaps : sharing_tests_);
  if (column.view.kind >= Kind::at_least) {
    const std::size_t at =
        std::ranges::lower_bound(column.edges.all(), number_of(test.key)) - column.edges.all().begin();
    column.edges.erase(at);
    column.by_edge.erase(column.by_edge.begin() + at);
    return;
  }
  if (test.text)
    column.by_long_text.erase(LongText(test.name()));
  else
    column.by_key.erase(test.key);
  if (column.pieces) column.pieces->remove(test.text ? test.name() : *text_of(test.key));
  column.hashed_keys -= column.view.has_texts() && !text_of(test.key);
}

void BitTests::forget_combination(const Test& test) {
  combinations_by_name_.erase(test.name());
  std::swap(combinations_[test.key], combinations_.back());
  const Combination gone = std::move(combinations_.back());
  combinations_.pop_back();
  if (test.key < combinations_.size()) tests_[combinations_[test.key].test].key = test.key;
  for (const std::uint32_t part : gone.tests) release(part);
}

void BitTests::learn(std::size_t events, std::span<const std::uint16_t> passed) {
  for (std::size_t bitmap = 0; bitmap < tallies_.size(); ++bitmap) {
    Tally& tally = tallies_[bitmap];
    const float kept = tally.events < kEventsRemembered ? 1 : 1 - events / tally.events;
    tally = {kept * tally.events + events, kept * tally.passed + passed[bitmap]};
  }
}

std::size_t BitTests::memory_bytes() const {
  constexpr std::size_t kBytesInAMap = 40;
  return tests_.size() * (sizeof(Test) + kBytesInAMap) + 3 * text_bytes_ + column_count_ * sizeof(BitColumn);
}

}  // namespace weir::match
