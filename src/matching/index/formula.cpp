#include "matching/index/formula.h"

#include <algorithm>
#include <cmath>

#include "base/same_bytes.h"
#include "matching/filter/like.h"
#include "matching/index/filter_reader.h"

namespace weir::match {
namespace {

using ColumnKind = BitColumn::Kind;

/// These bound the time of a change. What lies beyond them is left to the check.
constexpr std::size_t kMostTests = 2048, kMostRefused = 128, kMostStepsCompared = 32, kMostArithmetic = 32,
                      kMostNames = 64;
constexpr std::size_t kMostAffixBytes = 64;
/// Nothing is known about it, but a subscriber would hardly write it if it passed much.
constexpr float kShareOfArithmetic = 0.01F, kShareOfAnException = 1e-5F;
constexpr float kShareOfASharedBitmap = 4.0F / (BitTests::kBitmaps - BitTests::kFirstShared);

bool has(std::span<const Bytes> names, Bytes name) {
  return std::ranges::any_of(names, [&](Bytes each) { return same_bytes(each, name); });
}

/// Whether a string that fits the pattern surely meets the constraint.
bool implies(Bytes pattern, const ConstraintView& constraint) {
  if (constraint.key_count() != 1) return false;
  const Key key = load<Key>(constraint.keys.data());
  const std::optional<Bytes> part = text_of(key);
  if (!part || has_wildcard(*part) || part->size() != constraint.length) return false;
  return constraint.facet == Facet::prefix   ? pattern.starts_with(*part)
         : constraint.facet == Facet::suffix ? pattern.ends_with(*part)
                                             : pattern.find(*part) != Bytes::npos;
}

}  // namespace

Formula::Node Formula::group(Node::Kind kind, auto read_parts) {
  const std::size_t opened = open_.size();
  read_parts();
  const std::size_t first = nodes_.size();
  bool is_settled = false;
  for (const Node& part : std::span(open_).subspan(opened)) {
    const bool is_group = part.kind == Node::Kind::all || part.kind == Node::Kind::any;
    if (part.kind == kind)
      for (std::size_t i = 0; i < part.count; ++i) nodes_.push_back(Node(nodes_[part.first + i]));
    else if (is_group && part.count == 0)
      is_settled = true;
    else
      nodes_.push_back(part);
  }
  open_.resize(opened);
  const bool is_all = kind == Node::Kind::all;
  if (is_settled) return {is_all ? Node::Kind::any : Node::Kind::all, {}, is_all ? 0.0F : 1.0F};
  if (nodes_.size() == first + 1) return nodes_.back();
  float product = 1, sum = 0;
  for (const Node& part : std::span(nodes_).subspan(first)) {
    product *= part.share;
    sum += part.share * (1 - sum);
  }
  return {kind, {}, is_all ? product : sum, std::uint32_t(first), std::uint32_t(nodes_.size() - first)};
}

Formula::Node Formula::unknown() {
  is_exact_ = false;
  return {Node::Kind::all};
}

Formula::Node Formula::node_of(const std::optional<Use>& use) {
  if (!use) return unknown();
  held_.push_back(use->test);
  is_exact_ &= use->is_exact;
  const float of_others = use->bitmaps.is_one() ? 0 : kShareOfASharedBitmap;
  return {
      .kind = Node::Kind::test, .bitmaps = use->bitmaps, .share = use->share, .share_of_first = use->share + of_others};
}

BitColumn* Formula::column(Bytes attribute, BitColumn::View view) {
  const bool can_be_read = !is_expression(attribute) || view.facet == Facet::number;
  return can_be_read && held_.size() + uses_.size() < kMostTests ? tests_.column(attribute, view) : nullptr;
}

void Formula::read(const Filter& filter) {
  is_exact_ = true;
  in_arithmetic_.clear();
  required_arithmetic_.clear();
  nodes_.clear();
  steps_.clear();
  held_.clear();
  has_separate_remainder_ = filter.has_separate_remainder();
  required_.clear();
  in_ors_.clear();
  root_ = group(Node::Kind::all, [&] {
    push(read_group({.op = Op::all, .operand = filter.remainder()}, /*is_required=*/true));
    read_terms(filter.encoded_terms());
  });
  tests_.release_columns();
}

// The terms have the loosened form of the arithmetic that is required, but may not have that of an alternative's.
Formula::Node Formula::read_group(const Step& whole, bool is_required) {
  const bool is_all = whole.op == Op::all;
  is_required &= is_all;
  return group(is_all ? Node::Kind::all : Node::Kind::any, [&] {
    boost::container::small_vector<RangeTest, 4> arithmetic;
    for (Bytes rest = whole.operand; !rest.empty();) {
      // A shared program may be far larger than its filter has been charged for.
      const bool is_shared = load<StepHeader>(rest.data()).op == Op::shared;
      const Bytes from = rest;
      const Step step = Step::take(rest);
      if (step.op == Op::all || step.op == Op::any) {
        push(is_shared ? unknown() : read_group(step, is_required));
      } else if (!is_all && is_expression(step.attribute)) {
        push(read_group({.op = Op::all, .operand = from.substr(0, from.size() - rest.size())}, false));
      } else {
        push(read_test(step, is_required));
        if (open_.back().kind == Node::Kind::arithmetic && reach_of(step) != Interval{})
          arithmetic.push_back({step.attribute, reach_of(step)});
      }
    }
    if (is_required)
      required_arithmetic_.insert(required_arithmetic_.end(), arithmetic.begin(), arithmetic.end());
    else if (!arithmetic.empty())
      push(loosened({arithmetic.data(), arithmetic.size()}));
  });
}

Formula::Node Formula::loosened(std::span<const RangeTest> tests) {
  return group(Node::Kind::all, [&] {
    for (const LooseBound& bound : loosen(tests))
      push(group(Node::Kind::any, [&] {
        push(interval(bound.attribute, Facet::number, 0, bound.interval));
        if (bound.has_exception())
          push(interval(bound.exceptional_attribute, Facet::number, 0, bound.exceptional_interval));
      }));
  });
}

Formula::Node Formula::read_test(const Step& step, bool is_required) {
  if (is_required && required_.size() < 2 * kMostStepsCompared) required_.push_back(step);
  if (!is_required && in_ors_.size() < kMostStepsCompared && !has(in_ors_, step.attribute))
    in_ors_.push_back(step.attribute);

  const bool has_own_constants = is_expression(step.attribute) && !is_shared_expression(step.attribute);
  if (has_own_constants)
    for_each_name_in(ExpressionNode::root_of(step.attribute), [&](Bytes name) {
      if (in_arithmetic_.size() < kMostStepsCompared && !has(in_arithmetic_, name)) in_arithmetic_.push_back(name);
    });
  if (has_own_constants &&
      !tests_.is_worth_a_column(step.attribute,
                                /*has_no_other_index=*/ExpressionNode::root_of(step.attribute).extent().modulos > 0)) {
    if (step.negated || step.op == Op::present || step.type != Facet::number || steps_.size() == kMostArithmetic ||
        ExpressionNode::root_of(step.attribute).extent().names > kMostNames)
      return unknown();
    is_exact_ = false;
    steps_.push_back(step);
    // Arithmetic on one value loses nothing by being loosened.
    const float share = ExpressionNode::root_of(step.attribute).extent().names > 1 ? kShareOfArithmetic : 1;
    return {Node::Kind::arithmetic, {}, share, std::uint32_t(steps_.size() - 1)};
  }
  if (step.op == Op::present)
    return presence(step.attribute, is_expression(step.attribute) ? Facet::number : Facet::presence, !step.negated);
  if (step.op == Op::member) return read_members(step);
  if (step.op == Op::like) return step.type == Facet::text ? read_pattern(step) : unknown();
  if (step.negated || step.type == Facet::boolean) return unknown();
  if (step.type == Facet::text) return read_strings(step);
  const std::optional<Interval> exact = exact_interval(step);
  is_exact_ &= exact.has_value();
  return interval(step.attribute, Facet::number, 0, exact ? *exact : rounded_interval(Range::read(step)));
}

Formula::Node Formula::presence(Bytes attribute, Facet facet, bool is_wanted) {
  BitColumn* const of_presence = column(attribute, {ColumnKind::present, facet});
  const std::optional<Use> present = of_presence ? tests_.presence(*of_presence) : std::nullopt;
  const Node node = node_of(present);
  if (is_wanted || !present) return node;
  const Use every{.bitmaps = {kEveryEvent}, .share = 1};
  return node_of(tests_.combination(&every, {&*present, 1}));
}

Formula::Node Formula::one_of() {
  const bool are_exact = std::ranges::all_of(uses_, &Use::is_exact);
  const std::optional<Use> shared = uses_.size() > 1 && are_exact ? tests_.combination(nullptr, uses_) : std::nullopt;
  if (shared)
    for (const Use& use : uses_) tests_.release(use.test);
  const Node node = shared ? node_of(shared) : group(Node::Kind::any, [&] {
    for (const Use& use : uses_) push(node_of(use));
  });
  uses_.clear();
  return node;
}

// A test that passes too many events would rule out too many if it were negated, so it is left to the check.
Formula::Node Formula::none_of(Bytes attribute, Facet facet) {
  std::erase_if(uses_, [&](const Use& use) {
    if (!use.is_exact) tests_.release(use.test);
    is_exact_ &= use.is_exact;
    return !use.is_exact;
  });
  BitColumn* const of_presence = tests_.column(attribute, {ColumnKind::present, facet});
  const std::optional<Use> present = of_presence ? tests_.presence(*of_presence) : std::nullopt;
  Node node = node_of(present);
  if (present && !uses_.empty()) {
    const std::optional<Use> shared = tests_.combination(&*present, uses_);
    node = shared ? node_of(shared) : group(Node::Kind::all, [&] {
      for (const Use& use : uses_) push(node_of(tests_.combination(&*present, {&use, 1})));
    });
    tests_.release(present->test);
    held_.erase(std::ranges::find(held_.rbegin(), held_.rend(), present->test).base() - 1);
  }
  for (const Use& use : uses_) tests_.release(use.test);
  uses_.clear();
  return node;
}

Formula::Node Formula::read_members(const Step& step) {
  const Members members(step);
  if (!step.negated && members.size() > kLongestList) return unknown();
  BitColumn* const values = column(step.attribute, {ColumnKind::value, step.type});
  if (!values) return unknown();
  BitColumn* integers = nullptr;
  const std::size_t count = step.negated ? std::min(members.size(), kMostRefused) : members.size();
  is_exact_ &= count == members.size();
  for (std::size_t i = 0; i < count; ++i) {
    const Literal member = members[i];
    if (step.negated && !tests_.is_worth_negating(*values, member.key(), member.text)) {
      is_exact_ = false;
      continue;
    }
    const bool is_own = step.type == Facet::text || member.has_own_key();
    const Key integer = is_own || is_expression(step.attribute) ? kAbsentKey : own_integer_key(member);
    if (integer != kAbsentKey && !integers) integers = column(step.attribute, {ColumnKind::integer, Facet::number});
    if (integer != kAbsentKey && integers) {
      uses_.push_back(tests_.value(*integers, integer));
      continue;
    }
    uses_.push_back(step.type == Facet::text ? tests_.text(*values, member.text) : tests_.value(*values, member.key()));
    uses_.back().is_exact &= is_own;
  }
  return step.negated ? none_of(step.attribute, step.type) : one_of();
}

// A string between two bounds starts with their common prefix, and is ordered by the bytes after that.
Formula::Node Formula::read_strings(const Step& step) {
  const Range range = Range::read(step);
  const bool has_low = range.low_end != Range::End::none, has_high = range.high_end != Range::End::none;
  const Bytes low = range.low.text, high = range.high.text;
  const std::size_t common = has_low && has_high ? std::ranges::mismatch(low, high).in1 - low.begin() : 0;
  const auto skipped = static_cast<std::uint8_t>(std::min(common, kMostAffixBytes) / 4 * 4);
  Interval orders;
  if (has_low) orders.low = text_order(low, skipped);
  if (has_high) orders.high = text_order(high, skipped);
  is_exact_ = false;
  return group(Node::Kind::all, [&] {
    push(interval(step.attribute, Facet::order, skipped, orders));
    BitColumn* const prefixes = skipped ? column(step.attribute, {ColumnKind::value, Facet::prefix, skipped}) : nullptr;
    if (prefixes) push(node_of(tests_.text(*prefixes, low.substr(0, skipped))));
  });
}

void Formula::read_pieces(Bytes attribute, Bytes part, std::size_t shortest) {
  for (std::size_t from = 0, end = 0; from < part.size(); from = end + 1) {
    end = std::min(part.find_first_of(kWildcards, from), part.size());
    if (end - from < shortest) continue;
    BitColumn* const pieces = column(attribute, {ColumnKind::value, Facet::infix});
    if (!pieces) continue;
    const Bytes piece = pieces->pieces->cut_to_fit(part.substr(from, end - from));
    uses_.push_back(tests_.text(*pieces, piece));
    uses_.back().is_exact &= piece.size() == end - from;
  }
}

// See unmasked() in bitmaps.cpp. Wildcards at the inner end would only ask for a length.
void Formula::read_affix(Bytes attribute, Facet facet, Bytes part) {
  const bool is_prefix = facet == Facet::prefix;
  const auto at = [&](std::size_t place) { return part[is_prefix ? place : part.size() - 1 - place]; };
  std::size_t length = std::min(part.size(), kMostAffixBytes);
  while (length > 0 && at(length - 1) == kAnyCharacter) --length;
  if (length == 0) return;
  BitColumn::View view{ColumnKind::value, facet, std::uint8_t(length)};
  char compared[kMostAffixBytes];
  std::size_t count = 0;
  for (std::size_t place = 0; place < length; ++place) {
    view.mask |= std::uint64_t{at(place) == kAnyCharacter} << place;
    if (at(place) != kAnyCharacter) compared[count++] = at(place);
  }
  if (BitColumn* const affixes = column(attribute, view)) {
    const Bytes plain = part.substr(is_prefix ? 0 : part.size() - length, length);
    uses_.push_back(tests_.text(*affixes, view.mask ? Bytes(compared, count) : plain));
    return;
  }
  const std::size_t before = uses_.size();
  read_pieces(attribute, part, 1);
  for (Use& use : std::span(uses_).subspan(before)) use.is_exact = false;
}

// The order of the pieces is left to the check, and so are very short ones if there are others.
Formula::Node Formula::read_pattern(const Step& step) {
  constexpr std::size_t kUsefulBytes = 3;
  const Bytes pattern = step.operand;
  const std::size_t first_run = pattern.find(kAnyRun), last_run = pattern.rfind(kAnyRun);
  const std::size_t from = pattern.find_first_not_of(kAnyRun);
  const Bytes inside =
      from == Bytes::npos ? Bytes() : pattern.substr(from, pattern.find_last_not_of(kAnyRun) + 1 - from);
  const bool is_one_piece = first_run != Bytes::npos && !has_wildcard(inside) && inside.size() <= kMostAffixBytes;
  if (is_one_piece || !step.negated) {
    read_affix(step.attribute, Facet::prefix, pattern.substr(0, first_run));
    if (first_run != Bytes::npos) {
      read_affix(step.attribute, Facet::suffix, pattern.substr(last_run + 1));
      const Bytes middle = pattern.substr(first_run, last_run - first_run);
      read_pieces(step.attribute, middle, kUsefulBytes);
      if (uses_.empty()) read_pieces(step.attribute, middle, 1);
    }
  }
  is_exact_ &= is_one_piece && uses_.size() == 1;
  for (Use& use : uses_) use.is_exact &= !step.negated || tests_.is_worth_negating(use, pattern);
  if (step.negated) return is_expression(step.attribute) ? unknown() : none_of(step.attribute, Facet::text);
  if (uses_.empty()) return presence(step.attribute, Facet::text);
  const Node node = group(Node::Kind::all, [&] {
    for (const Use& use : uses_) push(node_of(use));
  });
  uses_.clear();
  return node;
}

bool Formula::is_very_narrow(Bytes attribute, Facet facet, std::uint8_t length, Interval band) {
  constexpr float kHalvings = 6, kWeightOfTheNewest = 0.1F;
  BitColumn* const notes = column(attribute, {ColumnKind::bands, facet, length});
  if (!notes) return false;
  held_.push_back(tests_.value(*notes, 0).test);
  if (const double distance = std::abs(band.low - std::exchange(notes->last_band, band.low)); std::isnormal(distance)) {
    const auto spacing = float(std::ilogb(distance));
    notes->band_spacing =
        std::isnan(notes->band_spacing) ? spacing : std::lerp(notes->band_spacing, spacing, kWeightOfTheNewest);
  }
  return std::ilogb(band.high - band.low) + kHalvings < notes->band_spacing;
}

// A band that the edges are too far apart for lies in one or two cells of a grid that is about as fine as it is.
Formula::Node Formula::cells(Bytes attribute, BitColumn::View view, Interval band) {
  constexpr int kMostLevel = 500;
  const double width = band.high - band.low;
  const int level = std::isfinite(width) ? std::ilogb(width) + 1 : kMostLevel;
  view.kind = ColumnKind::cell;
  view.level = std::int16_t(std::max(level, -kMostLevel));
  BitColumn* const grid = level < kMostLevel ? column(attribute, view) : nullptr;
  if (!grid) return unknown();
  is_exact_ = false;
  return group(Node::Kind::any, [&, cells_in_one = std::ldexp(1, -view.level)] {
    const std::int64_t last = BitColumn::cell_of(band.high, cells_in_one);
    for (std::int64_t cell = BitColumn::cell_of(band.low, cells_in_one); cell <= last; ++cell)
      push(node_of(tests_.value(*grid, cell)));
  });
}

Formula::Node Formula::interval(Bytes attribute, Facet facet, std::uint8_t length, Interval bounds) {
  if (!(bounds.low <= bounds.high)) return {Node::Kind::any, {}, 0};
  if (bounds == Interval{}) return presence(attribute, facet == Facet::order ? Facet::text : Facet::number);
  if (bounds.low == bounds.high) {
    BitColumn* const values = column(attribute, {ColumnKind::value, facet, length});
    return values ? node_of(tests_.value(*values, number_key(bounds.low))) : unknown();
  }
  BitColumn* edges = nullptr;
  bool is_on_edges = true;
  const auto bound = [&](ColumnKind kind, double edge) {
    edges = column(attribute, {kind, facet, length});
    const std::optional<Use> use = edges ? tests_.bound(*edges, edge) : std::nullopt;
    is_on_edges &= use && use->is_exact;
    Node node = node_of(use);
    node.is_bound = true;
    if (use && use->share == BitTests::kGuessedShareOfABound && is_exception(attribute, bounds))
      node.share = node.share_of_first = kShareOfAnException;
    return node;
  };
  if (bounds.low == Interval{}.low) return bound(ColumnKind::at_most, -bounds.high);
  if (bounds.high == Interval{}.high) return bound(ColumnKind::at_least, bounds.low);

  if (is_very_narrow(attribute, facet, length, bounds))
    if (const Node narrow = cells(attribute, {{}, facet, length}, bounds); narrow.kind != Node::Kind::all)
      return narrow;
  const Node above = bound(ColumnKind::at_least, bounds.low);
  const std::span<const double> lows = edges ? edges->edges.all() : std::span<const double>();
  const auto inside = std::ranges::upper_bound(lows, bounds.low);
  const bool has_few_edges = lows.end() - inside < 2 || inside[1] > bounds.high;
  const Node below = bound(ColumnKind::at_most, -bounds.high);
  if (has_few_edges && !is_on_edges)
    if (const Node narrow = cells(attribute, {{}, facet, length}, bounds); narrow.kind != Node::Kind::all)
      return narrow;
  if (above.kind != Node::Kind::test) return below;
  if (below.kind != Node::Kind::test) return above;
  // Nearly every event passes one of the two, if it has the attribute.
  constexpr float kLeastShare = 0.02F;
  const float share = std::max(above.share + below.share - 1, kLeastShare + above.share * below.share / 4);
  Node band = above.share < below.share ? above : below;
  band.bitmaps.second = (above.share < below.share ? below : above).bitmaps.first;
  band.share = std::min(share, band.share);
  return band;
}

bool Formula::may_be_loosened(Bytes attribute) const {
  return is_expression(attribute) ? !in_arithmetic_.empty() : has(in_arithmetic_, attribute);
}

bool Formula::follows_from_remainder(const ConstraintView& constraint) const {
  if (may_be_loosened(constraint.attribute)) return false;
  if (has_separate_remainder_ && has(in_ors_, constraint.attribute)) return true;
  const bool asks_for_a_type = constraint.keys.empty() && constraint.interval == Interval{};
  return std::ranges::any_of(required_, [&](const Step& step) {
    if (!same_bytes(step.attribute, constraint.attribute)) return false;
    if (has_separate_remainder_) return true;
    if (asks_for_a_type)
      return step.op != Op::present && step.type == (constraint.facet == Facet::order ? Facet::text : constraint.facet);
    return step.op == Op::like && !step.negated && constraint.facet >= Facet::prefix &&
           implies(step.operand, constraint);
  });
}

Formula::Node Formula::read_constraint(const ConstraintView& constraint, bool is_required) {
  const auto& [attribute, facet, length, keys, bounds] = constraint;
  const std::size_t count = constraint.key_count();
  const bool is_of_text = facet == Facet::text || facet >= Facet::prefix;
  const Key last = count > 0 ? load<Key>(keys.data() + keys.size() - sizeof(Key)) : 0;
  const bool is_hashed = is_of_text && !text_of(last);
  const bool is_rough = is_hashed || (facet == Facet::order && bounds != Interval{}) ||
                        (facet == Facet::number && std::abs(count > 0 ? number_of(last) : 0) >= 0x1p53);
  for (const Step& step : required_) {
    if (step.negated || !same_bytes(step.attribute, attribute)) continue;
    if (is_rough || (step.op == Op::range && (facet == Facet::number || facet == Facet::prefix))) return unknown();
  }
  if (is_required && (is_rough || count > 1) && has(in_ors_, attribute)) return unknown();

  if (count == 0) return interval(attribute, facet, length, bounds);
  if (facet == Facet::presence) return count == 1 && last <= 1 ? presence(attribute, facet, last == 1) : unknown();
  const bool is_piece = facet == Facet::infix;
  for (std::size_t i = 0; i < count && is_piece; ++i)
    if (const Key key = load<Key>(keys.data() + i * sizeof(Key));
        !text_of(key) || text_of(key)->size() != length || length == 0 || text_key(*text_of(key)) != key)
      return unknown();
  BitColumn* const values = count <= kLongestList
                                ? column(attribute, {ColumnKind::value, facet, std::uint8_t(is_piece ? 0 : length)})
                                : nullptr;
  if (!values) return unknown();
  for (std::size_t i = 0; i < count; ++i)
    uses_.push_back(tests_.value(*values, load<Key>(keys.data() + i * sizeof(Key))));
  return one_of();
}

// Terms that have no factor are divided into those that have some constraint, for which that is a factor, and the rest.
Formula::Node Formula::read_alternatives(const TermMasks& terms, std::span<const ConstraintView> constraints) {
  if (terms.size() == 1)
    return group(Node::Kind::all, [&] {
      for (TermMasks::Mask rest = *terms.begin(); rest; rest &= rest - 1)
        push(read_constraint(constraints[std::countr_zero(rest)], false));
    });
  if (const TermMasks::Mask factor = terms.in_all() ? terms.in_all() : terms.factor(); ~factor)
    return group(Node::Kind::all, [&] {
      for (const TermMasks::Mask part : {factor, ~factor})
        push(read_alternatives(terms.restricted_to(part), constraints));
    });
  std::array<TermMasks, 2> parts;
  for (const int divider = std::countr_zero(*terms.begin()); const TermMasks::Mask term : terms)
    parts[term >> divider & 1].add(term);
  return group(Node::Kind::any, [&] {
    for (const TermMasks& part : parts) push(read_alternatives(part, constraints));
  });
}

void Formula::read_terms(Bytes terms) {
  constexpr std::size_t kMostCompared = 2 * TermMasks::kBits;
  constraints_.clear();
  encoded_.clear();
  counts_.clear();
  indexes_.clear();
  ends_.clear();
  for (Reader in(terms); !in.empty(); ends_.push_back(indexes_.size())) {
    const std::size_t earlier = std::min(encoded_.size(), kMostCompared);
    for (std::uint64_t left = in.varint(); left > 0; --left) {
      const Bytes from = in.rest();
      const ConstraintView constraint = ConstraintView::read(in);
      const Bytes encoded = from.substr(0, from.size() - in.rest().size());
      std::size_t index = 0;
      while (index < earlier && !same_bytes(encoded_[index], encoded)) ++index;
      if (index == earlier) {
        index = encoded_.size();
        constraints_.push_back(constraint);
        encoded_.push_back(encoded);
        counts_.push_back(0);
      }
      ++counts_[indexes_.emplace_back(index)];
    }
  }
  if (ends_.empty()) return push({Node::Kind::any, {}, 0});

  // From here on `counts_` has each constraint's place in `optional_`. Alternatives that may have come from the
  // remainder are left out, since that has them exactly.
  constexpr std::uint32_t kInAll = UINT32_MAX;
  optional_.clear();
  bool has_lost_bounds = false;
  for (std::size_t index = 0; index < constraints_.size(); ++index) {
    const ConstraintView& constraint = constraints_[index];
    const bool is_in_all = std::exchange(counts_[index], kInAll) == ends_.size();
    if (follows_from_remainder(constraint)) continue;
    if (is_in_all) {
      push(read_constraint(constraint, true));
    } else if (may_be_loosened(constraint.attribute) || has(in_ors_, constraint.attribute)) {
      has_lost_bounds |= may_be_loosened(constraint.attribute);
      is_exact_ = false;
    } else {
      counts_[index] = optional_.size();
      optional_.push_back(constraint);
    }
  }
  if (has_lost_bounds && !required_arithmetic_.empty()) push(loosened(required_arithmetic_));
  if (optional_.empty()) return;
  const auto for_each_optional = [&](std::size_t term, auto visit) {
    for (std::size_t at = term ? ends_[term - 1] : 0; at < ends_[term]; ++at)
      if (counts_[indexes_[at]] != kInAll) visit(counts_[indexes_[at]]);
  };
  if (optional_.size() <= TermMasks::kBits) {
    TermMasks masks;
    for (std::size_t term = 0; term < ends_.size(); ++term) {
      TermMasks::Mask mask = 0;
      for_each_optional(term, [&](std::size_t place) { mask |= TermMasks::Mask{1} << place; });
      masks.add(mask);
    }
    return push(read_alternatives(masks, optional_));
  }
  push(group(Node::Kind::any, [&] {
    for (std::size_t term = 0; term < ends_.size(); ++term)
      push(group(Node::Kind::all, [&] {
        for_each_optional(term, [&](std::size_t place) { push(read_constraint(optional_[place], false)); });
      }));
  }));
}

}  // namespace weir::match
