#include "matching/filter/cost.h"

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>

#include "base/keyed_hash.h"
#include "matching/filter/constraint_view.h"
#include "matching/filter/expression.h"
#include "matching/filter/like.h"
#include "matching/filter/loosening.h"
#include "matching/filter/program.h"

namespace weir {
namespace {

/// A subscription's records in the session, the index and the summary.
constexpr std::uint64_t kBytesOfASubscription = 192;
/// The text is kept in memory and on disk, by a primary and by a backup.
constexpr std::uint64_t kCopiesOfTheText = 4;
/// The index and the summaries file a term under each value of one of its sets.
constexpr std::uint64_t kBytesOfAKey = 160;
/// The index also multiplies a term's small sets out, into at most kMaxRows rows.
constexpr std::uint64_t kBytesOfARow = 48, kMaxRows = 64;
constexpr std::uint64_t kBytesOfAConstraint = 32;
/// A test with constants of its own is a point in a tree, with a dimension for each name.
constexpr std::uint64_t kBytesOfAPoint = 128, kBytesOfADimension = 48;
/// The bit table keeps a test for each piece of a pattern, and for each member of a list that the terms may lack.
constexpr std::uint64_t kBytesOfAPiece = 128, kBytesOfAMember = 64;
constexpr std::size_t kMostMembersWithBitmaps = 512;
/// Compiling takes a nanosecond or two for each key or constraint that it handles. Each one beyond this many counts as
/// a byte.
constexpr std::size_t kOrdinarilyHandled = 2048;
/// Sizes are rounded up to this, so that most modifies leave a session's total as it was, and it need not be logged.
constexpr std::uint64_t kSizeGranularity = 64;

/// Starting to run a filter mostly consists of cache misses.
constexpr Work kWorkToStartACheck = 80;
constexpr Work kWorkOfAConstraint = 5, kWorkOfAStep = 15, kWorkToPrepareASearch = 200;

/// Few events reach any one selective filter, so its quota counts only a fraction of an ordinary amount of work. If a
/// tenant's filters are not as selective as they look, the edge notices as it matches them.
constexpr Work kOrdinaryWork = 1024, kSelectiveDiscount = 64;
/// Simple negations are decided for hundreds of events at once, so this much of their work counts only an eighth.
constexpr Work kWorkOfNegations = 16'384;

/// Each name in an expression is looked up by itself, and the remainder of two doubles can take hundreds of steps.
Work work_of_node(ExpressionNode node) {
  constexpr Work kWorkOfAModulo = 100;
  const ExpressionNode::Extent extent = node.extent();
  return kWorkOfAStep * extent.names + extent.constants + kWorkOfAModulo * extent.modulos +
         kWorkOfAConstraint * (extent.nodes - extent.names - extent.constants - extent.modulos);
}

bool rules_events_out(const ConstraintView& constraint) {
  if (constraint.facet == Facet::presence || constraint.facet == Facet::boolean) return false;
  return !constraint.keys.empty() || constraint.interval != Interval{};
}

/// What the bit table and the trees of constants make of some steps.
struct InBitTable {
  std::uint64_t bytes = 0;
  bool needs_a_tree = false;        ///< Every event that passes has passed a test that is in a tree.
  bool has_only_negations = false;  ///< And bitmaps decide them all.
};

bool is_simple_negation(const Step& test) {
  constexpr std::size_t kMostMembers = 128, kMostBytes = 64;
  if (!test.negated || is_expression(test.attribute)) return false;
  if (test.op != Op::like) return test.op == Op::member && Members(test).size() <= kMostMembers;
  Bytes piece = test.operand;
  if (piece.starts_with(kAnyRun)) piece.remove_prefix(1);
  if (piece.ends_with(kAnyRun)) piece.remove_suffix(1);
  return !has_wildcard(piece) && piece.size() <= kMostBytes;
}

InBitTable in_bit_table(const Step& test, bool is_alternative) {
  if (is_expression(test.attribute) && reach_of(test) != Interval{} && !is_shared_expression(test.attribute))
    return {kBytesOfAPoint + kBytesOfADimension * ExpressionNode::root_of(test.attribute).extent().names, true};
  if (test.op == Op::like)
    return {kBytesOfAPiece * (std::max<std::size_t>(std::ranges::count(test.operand, kAnyRun), 1) - 1)};
  const bool has_bitmaps = test.op == Op::member && is_alternative && !test.negated;
  return {has_bitmaps ? kBytesOfAMember * std::min(Members(test).size(), kMostMembersWithBitmaps) : 0};
}

/// A shared program is left to the check.
InBitTable in_bit_table(Op all_or_any, Bytes steps, bool is_alternative) {
  std::size_t bytes = 0, count = 0, in_trees = 0, negations = 0;
  for (; !steps.empty(); ++count) {
    const bool is_shared = load<StepHeader>(steps.data()).op == Op::shared;
    const Step step = Step::take(steps);
    if (is_shared) continue;
    is_alternative |= all_or_any == Op::any && !steps.empty();
    const bool is_test = step.op != Op::all && step.op != Op::any;
    const InBitTable part =
        is_test ? in_bit_table(step, is_alternative) : in_bit_table(step.op, step.operand, is_alternative);
    bytes += part.bytes;
    in_trees += part.needs_a_tree;
    negations += is_test ? is_simple_negation(step) : part.has_only_negations;
  }
  return {bytes, in_trees > 0 && (all_or_any == Op::all || in_trees == count), count > 0 && negations == count};
}

}  // namespace

Cost cost_of_text(std::size_t text_bytes) { return {.bytes = kBytesOfASubscription + kCopiesOfTheText * text_bytes}; }

Form form_of(Bytes encoded_terms, std::uint64_t seed, std::vector<std::uint64_t>* keys) {
  Form form{.hash = keyed_hash(seed)};
  boost::container::small_vector<Bytes, 16> sets;
  for (Reader in(encoded_terms); !in.empty(); ++form.terms) {
    // These are sums, so that no hash has to wait for the one before.
    std::uint64_t term = seed, bounds = 0;
    sets.clear();
    for (std::uint64_t left = in.varint(); left > 0; --left) {
      const ConstraintView constraint = ConstraintView::read(in);
      const auto [low, high] = constraint.interval;
      const std::uint64_t kind = constraint.length << 16 | static_cast<int>(constraint.facet) << 8 |
                                 constraint.keys.empty() << 2 | (low == Interval{}.low) << 1 |
                                 (high == Interval{}.high);
      const Bytes name = constraint.attribute;
      const std::uint64_t test = keyed_hash(name.size() <= kMaxPlainKeyBytes ? text_key(name) : keyed_hash(name), kind);
      term += test;
      if (constraint.keys.empty())
        bounds += keyed_hash(test ^ std::bit_cast<std::uint64_t>(low), std::bit_cast<std::uint64_t>(high));
      else
        sets.push_back(constraint.keys);
    }
    form.hash = keyed_hash(form.hash, term);
    if (!keys) continue;
    if (sets.empty()) keys->push_back(keyed_hash(bounds, term));
    // Any of the sets may be the one under which a summary files the term.
    for (const Bytes set : sets) {
      term = keyed_hash(term);
      for (std::size_t at = 0; at < set.size(); at += sizeof(Key))
        keys->push_back(keyed_hash(load<Key>(set.data() + at), term));
    }
  }
  form.hash += form.hash == 0;
  return form;
}

std::vector<std::uint64_t> expressions_in(Bytes encoded_terms) {
  std::vector<std::uint64_t> hashes;
  for (Reader in(encoded_terms); !in.empty();)
    for (std::uint64_t left = in.varint(); left > 0; --left)
      if (const Bytes attribute = ConstraintView::read(in).attribute; is_expression(attribute))
        hashes.push_back(keyed_hash(attribute));
  std::ranges::sort(hashes);
  hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  return hashes;
}

Footprint::Footprint(Bytes encoded_terms, Bytes remainder, std::size_t handled)
    : bytes_(encoded_terms.size() + remainder.size()), check_work_(kWorkToStartACheck), is_exact_(remainder.empty()) {
  for (Reader in(encoded_terms); !in.empty();) add_term(in);
  add_steps(remainder);
  const InBitTable held = in_bit_table(Op::all, remainder, /*is_alternative=*/false);
  bytes_ += held.bytes;
  is_selective_ |= held.needs_a_tree;
  has_only_negations_ = held.has_only_negations;
  bytes_ += handled - std::min(handled, kOrdinarilyHandled);
}

[[gnu::always_inline]] inline void Footprint::add_term(Reader& in) {
  std::uint64_t max_keys = 1, rows = 1;
  bool is_selective = false;
  for (std::uint64_t count = in.varint(); count > 0; --count) {
    const ConstraintView constraint = ConstraintView::read(in);
    const std::uint64_t keys = std::max<std::size_t>(constraint.keys.size() / sizeof(Key), 1);
    max_keys = std::max(max_keys, keys);
    rows = std::min(rows * keys, kMaxRows);
    is_selective |= rules_events_out(constraint);
    bytes_ += kBytesOfAConstraint;
    if (is_expression(constraint.attribute)) add_expression(constraint.attribute);
    check_work_ += kWorkOfAConstraint * std::bit_width(keys);
    if (constraint.facet == Facet::infix) scans_ += std::bit_width(keys);
  }
  bytes_ += kBytesOfAKey * max_keys + kBytesOfARow * (std::max(rows, max_keys) - max_keys);
  is_selective_ &= is_selective;
  ++terms_;
}

void Footprint::add_steps(Bytes steps) {
  constexpr std::size_t kBytesComparedInANanosecond = 16;
  while (!steps.empty()) {
    const Step step = Step::take(steps);
    if (step.op == Op::all || step.op == Op::any) {
      check_work_ += kWorkOfAConstraint;
      add_steps(step.operand);
      continue;
    }
    check_work_ += kWorkOfAStep;
    if (is_expression(step.attribute)) add_expression(step.attribute);
    if (step.op == Op::like) {
      add_pattern(step.operand);
    } else if (step.op == Op::member) {
      const std::size_t members = Members(step).size();
      const Work to_compare = kWorkOfAConstraint + step.operand.size() / members / kBytesComparedInANanosecond;
      check_work_ += to_compare * std::bit_width(members);
    } else {
      check_work_ += step.operand.size() / kBytesComparedInANanosecond;
    }
  }
}

void Footprint::add_expression(Bytes expression) { check_work_ += work_of_node(ExpressionNode::root_of(expression)); }

void Footprint::add_pattern(Bytes pattern) {
  check_work_ += pattern.size();
  const std::size_t last = pattern.rfind(kAnyRun);
  for (std::size_t at = pattern.find(kAnyRun); at < last;) {
    const std::size_t next = pattern.find(kAnyRun, at + 1);
    const Bytes piece = pattern.substr(at + 1, next - at - 1);
    at = next;
    check_work_ += kWorkOfAStep;
    if (piece.find(kAnyCharacter) != Bytes::npos) check_work_ += kWorkToPrepareASearch * search_words(piece);
  }
  scans_ += scans_for(pattern);
}

Cost Footprint::cost(std::size_t text_bytes) const {
  Work work = kWorkOfAMatch * terms_;
  if (!is_exact_) work += work_to_check(kAssumedStringBytes);
  if (has_only_negations_) work -= std::min(work_to_check(kAssumedStringBytes), kWorkOfNegations) / 8 * 7;
  if (is_selective_) {
    const Work ordinary = std::min(work, kOrdinaryWork);
    work = work - ordinary + (ordinary + kSelectiveDiscount - 1) / kSelectiveDiscount;
  }
  const std::uint64_t bytes = cost_of_text(text_bytes).bytes + bytes_;
  return {(bytes + kSizeGranularity - 1) / kSizeGranularity * kSizeGranularity, work};
}

}  // namespace weir
