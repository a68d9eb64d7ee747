#include "matching/filter/implication.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "matching/filter/like.h"
#include "matching/filter/program.h"

namespace weir {

/// A step, with nested steps of one kind made into one, and each set or range as a list of spans.
struct Conclusion::Node {
  /// A large literal is its double to most values, but its digits to a whole number that came as text. So those
  /// numbers have a stretch of their own, after all other values.
  enum class Stretch { below_all, values, between, long_numbers, above_all };
  /// A place between values: just before one, just after one, or beyond them all.
  struct Edge {
    Stretch stretch = Stretch::values;
    Literal value;
    bool is_after = false;

    friend std::partial_ordering operator<=>(const Edge& a, const Edge& b) {
      if (a.stretch != b.stretch) return a.stretch <=> b.stretch;
      const auto order = a.stretch == Stretch::long_numbers ? compare_by_digits(a.value, b.value) : a.value <=> b.value;
      return order != 0 ? order : a.is_after <=> b.is_after;
    }
  };
  struct Span {
    Edge from, to;
  };

  Step step;  ///< Op::range stands for sets too.
  std::vector<Node> parts;
  std::vector<Span> spans;  ///< Ascending. None is empty, and no two touch.
};

namespace {

using Node = Conclusion::Node;
using Spans = std::vector<Node::Span>;
using enum Node::Stretch;

constexpr Node::Edge kBelowAll{below_all}, kBetween{between}, kAboveAll{above_all};

Node::Edge edge_at(Node::Stretch stretch, const Literal& value, bool is_after) {
  if (stretch == values) return {values, value.without_digits(), is_after};
  if (value.is_large() && value.residual == 0) return {long_numbers, value, is_after};
  return {long_numbers, {Facet::number}};  // No long number lies between two smaller ones.
}

Node::Span span_of(const Literal& value, Node::Stretch stretch = values) {
  return {edge_at(stretch, value, false), edge_at(stretch, value, true)};
}

void sort_and_join(Spans& spans) {
  const auto by_start = [](const Node::Span& a, const Node::Span& b) { return a.from < b.from; };
  if (!std::ranges::is_sorted(spans, by_start)) std::ranges::sort(spans, by_start);
  std::size_t kept = 0;
  for (const Node::Span& span : spans) {
    if (span.from >= span.to) continue;
    if (kept > 0 && span.from <= spans[kept - 1].to)
      spans[kept - 1].to = std::max(spans[kept - 1].to, span.to);
    else
      spans[kept++] = span;
  }
  spans.resize(kept);
}

Spans gaps_between(const Spans& spans) {
  Spans gaps;
  Node::Edge from = kBelowAll;
  for (const Node::Span& span : spans) gaps.push_back({std::exchange(from, span.to), span.from});
  gaps.push_back({from, kAboveAll});
  sort_and_join(gaps);
  return gaps;
}

Spans spans_of(const Step& test) {
  Spans spans;
  if (test.op == Op::range) {
    using enum Range::End;
    const Range range = Range::read(test);
    const auto add = [&](Node::Stretch stretch, const Node::Edge& first, const Node::Edge& last) {
      spans.push_back({range.low_end == none ? first : edge_at(stretch, range.low, range.low_end == open),
                       range.high_end == none ? last : edge_at(stretch, range.high, range.high_end == closed)});
    };
    add(values, kBelowAll, test.type == Facet::number ? kBetween : kAboveAll);
    if (test.type == Facet::number) add(long_numbers, kBetween, kAboveAll);
  } else if (const Members members(test); test.type == Facet::boolean) {
    for (const bool value : {false, true})
      if (members.contains(Literal::of(value)) != test.negated) spans.push_back(span_of(Literal::of(value)));
    return spans;
  } else {
    for (std::size_t index = 0; index < members.size(); ++index) spans.push_back(span_of(members[index]));
    for (std::size_t index = 0; index < members.size(); ++index)
      if (members[index].is_large()) spans.push_back(span_of(members[index], long_numbers));
  }
  sort_and_join(spans);
  return test.negated ? gaps_between(spans) : spans;
}

/// Makes one test of all the sets and ranges among the node's parts that are on the same value.
void merge_tests(Node& node) {
  // What all of them pass is what lies in none of their gaps.
  const auto turn_over_for_and = [&](Node& test) {
    if (node.step.op == Op::all) test.spans = gaps_between(test.spans);
  };
  std::map<std::pair<Bytes, Facet>, std::size_t> places;
  std::vector<Node> merged;
  for (Node& part : node.parts) {
    if (part.step.op == Op::range) {
      turn_over_for_and(part);
      const auto [place, is_new] = places.try_emplace({part.step.attribute, part.step.type}, merged.size());
      if (!is_new) {
        std::ranges::copy(part.spans, std::back_inserter(merged[place->second].spans));
        continue;
      }
    }
    merged.push_back(std::move(part));
  }
  for (const auto& [value, place] : places) {
    sort_and_join(merged[place].spans);
    turn_over_for_and(merged[place]);
  }
  node.parts = std::move(merged);
}

/// Tests are merged only under `merging`. That helps a proof in a premise's ANDs and a conclusion's ORs, and elsewhere
/// it would hide which test stands for which.
Node tree_of(const Step& step, Op merging) {
  Node node{step};
  if (step.op == Op::member || step.op == Op::range) {
    node.spans = spans_of(step);
    node.step.op = Op::range;
  }
  if (step.op != Op::all && step.op != Op::any) return node;
  for (Bytes rest = step.operand; !rest.empty();) {
    const Step next = Step::take(rest);
    if (rest.empty() && node.parts.empty()) return tree_of(next, merging);
    Node part = tree_of(next, merging);
    if (part.step.op == step.op)
      std::ranges::move(part.parts, std::back_inserter(node.parts));
    else
      node.parts.push_back(std::move(part));
  }
  if (step.op == merging) merge_tests(node);
  if (node.parts.size() == 1) return std::move(node.parts.front());
  return node;
}

bool has_span(const Spans& spans, const Node::Span& sought) {
  const auto found = std::ranges::partition_point(spans, [&](const Node::Span& span) { return span.to < sought.to; });
  return found != spans.end() && found->from <= sought.from;
}

class Prover {
 public:
  explicit Prover(std::size_t most_work) : work_left_(most_work) {}

  bool implies(const Node& premise, const Node& conclusion) {
    if (!spend()) return false;
    const auto is_enough = [&](const Node& part) { return implies(part, conclusion); };
    const auto follows = [&](const Node& part) { return implies(premise, part); };
    if (premise.step.op == Op::any) return std::ranges::all_of(premise.parts, is_enough);
    if (conclusion.step.op == Op::all) return std::ranges::all_of(conclusion.parts, follows);
    if (premise.step.op != Op::all)
      return conclusion.step.op == Op::any ? search(conclusion, follows) : test_implies(premise, conclusion);
    if (conclusion.step.op != Op::any) return search(premise, is_enough);
    // Such a pair is reached by many paths, which would take exponential time in deep selectors.
    if (const auto known = known_.find({&premise, &conclusion}); known != known_.end()) return known->second;
    const std::size_t work_before = work_left_;
    // The shorter list is more likely a part of the longer than the other way round.
    const bool is_implied = premise.parts.size() > conclusion.parts.size()
                                ? search(premise, is_enough) || search(conclusion, follows)
                                : search(conclusion, follows) || search(premise, is_enough);
    constexpr std::size_t kWorkWorthRemembering = 64;
    if (work_before - work_left_ > kWorkWorthRemembering) known_[{&premise, &conclusion}] = is_implied;
    return is_implied;
  }

 private:
  bool spend(std::size_t work = 1) {
    work_left_ -= std::min(work, work_left_);
    return work_left_ > 0;
  }

  /// It starts where it last succeeded, since two versions of a selector have most of their parts in the same order.
  bool search(const Node& node, const auto& is_sought) {
    constexpr std::size_t kFewParts = 8;
    std::size_t from_start = 0;
    std::size_t& place = node.parts.size() > kFewParts ? places_[&node] : from_start;
    for (std::size_t tried = 0, first = place; tried < node.parts.size() && work_left_ > 0; ++tried) {
      if (!is_sought(node.parts[(first + tried) % node.parts.size()])) continue;
      place = first + tried;
      return true;
    }
    return false;
  }

  bool test_implies(const Node& premise, const Node& conclusion) {
    constexpr std::size_t kBytesComparedAsOne = 16;
    const Step &from = premise.step, &to = conclusion.step;
    if (from.attribute != to.attribute) return false;
    if (to.op == Op::present) return to.negated == (from.op == Op::present && from.negated);
    if (from.type != to.type) return false;
    if (from.op == Op::like) return to.op == Op::like && from.negated == to.negated && from.operand == to.operand;
    return std::ranges::all_of(premise.spans, [&](const Node::Span& span) {
      if (!spend(1 + span.from.value.text.size() / kBytesComparedAsOne)) return false;
      if (to.op == Op::range) return has_span(conclusion.spans, span);
      const bool is_one_value = span.from.stretch == span.to.stretch && span.from.value == span.to.value;
      return is_one_value && like(span.from.value.text, to.operand) != to.negated;
    });
  }

  std::size_t work_left_;
  std::map<const Node*, std::size_t> places_;
  std::map<std::pair<const Node*, const Node*>, bool> known_;
};

}  // namespace

Conclusion::Conclusion(Bytes program)
    : root_(std::make_unique<const Node>(tree_of({.op = Op::all, .operand = program}, Op::any))) {}

Conclusion::~Conclusion() = default;

bool Conclusion::follows_from(Bytes premise, std::size_t most_work) const {
  return Prover(most_work).implies(tree_of({.op = Op::all, .operand = premise}, Op::all), *root_);
}

}  // namespace weir
