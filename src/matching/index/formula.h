#pragma once

#include <span>
#include <vector>

#include "matching/filter/constraint_view.h"
#include "matching/filter/loosening.h"
#include "matching/filter/program.h"
#include "matching/index/bit_tests.h"
#include "matching/index/term_masks.h"

namespace weir::match {

/// A filter as ANDs and ORs of bitmaps, with nothing multiplied out. It accepts every event that the filter does. It
/// needs no NOT and no third truth value, since a negated test is one more bitmap: that of the events which have a
/// value of the right type, and fail the test. It is valid until the next read(), while the filter lives.
class Formula {
 public:
  struct Node {
    enum class Kind : std::uint8_t {
      test,
      all,         ///< Without children it is true, and so stands for whatever has no bitmap.
      any,         ///< Without children it is false.
      arithmetic,  ///< A test on an expression with constants of its own, which no bitmap can serve.
    };

    Kind kind;
    BitPair bitmaps;
    float share = 1;  ///< Of all events, about how many pass.
    /// Its children, none of which is of its own kind, or else its step.
    std::uint32_t first = 0, count = 0;
    float share_of_first = 1;  ///< Of a test's first bitmap, which is the rarer.
    bool is_bound = false;     ///< An event is in the bitmaps of many bounds, but in that of only one value.
  };

  /// This bounds the time of a change. A longer list is left to the check.
  static constexpr std::size_t kLongestList = 512;

  explicit Formula(BitTests& tests) : tests_(tests) {}

  void read(const Filter& filter);

  const Node& root() const { return root_; }
  std::span<const Node> children_of(const Node& node) const {
    return std::span(nodes_).subspan(node.first, node.count);
  }
  const Step& step_of(const Node& arithmetic) const { return steps_[arithmetic.first]; }
  /// Whether it also accepts nothing else.
  bool is_exact() const { return is_exact_; }
  /// The caller must release each of these in the end.
  std::span<const std::uint32_t> tests() const { return held_; }

 private:
  using Use = BitTests::Use;

  /// Combines the nodes that read_parts() gives to push().
  Node group(Node::Kind all_or_any, auto read_parts);
  void push(const Node& node) { open_.push_back(node); }
  Node unknown();
  Node node_of(const std::optional<Use>& use);
  BitColumn* column(Bytes attribute, BitColumn::View view);

  Node read_test(const Step& step, bool is_required);
  Node read_group(const Step& all_or_any, bool is_required);
  /// Bounds on shared expressions that the tests imply.
  Node loosened(std::span<const RangeTest> tests);
  Node read_members(const Step& step);
  Node read_strings(const Step& range);
  Node read_pattern(const Step& step);
  /// These append to `uses_`.
  void read_pieces(Bytes attribute, Bytes part, std::size_t shortest);
  void read_affix(Bytes attribute, Facet facet, Bytes part);

  void read_terms(Bytes terms);
  Node read_alternatives(const TermMasks& terms, std::span<const ConstraintView> constraints);
  Node read_constraint(const ConstraintView& constraint, bool is_required);
  bool follows_from_remainder(const ConstraintView& constraint) const;
  /// Whether a constraint on it may have come from loosening the remainder's arithmetic.
  bool may_be_loosened(Bytes attribute) const;

  Node presence(Bytes attribute, Facet facet, bool is_wanted = true);
  Node interval(Bytes attribute, Facet facet, std::uint8_t length, Interval interval);
  /// Whether it is far narrower than the distances between the bands that filters have on its attribute.
  bool is_very_narrow(Bytes attribute, Facet facet, std::uint8_t length, Interval band);
  Node cells(Bytes attribute, BitColumn::View view, Interval band);
  /// These take the tests in `uses_`.
  Node one_of();
  Node none_of(Bytes attribute, Facet facet);

  BitTests& tests_;
  Node root_;
  bool is_exact_ = true;
  std::vector<Node> nodes_, open_;
  std::vector<Step> steps_;
  std::vector<std::uint32_t> held_;
  std::vector<Use> uses_;

  // What the remainder tests, since the terms often repeat it more loosely.
  std::vector<Step> required_;
  std::vector<Bytes> in_ors_;
  bool has_separate_remainder_ = false;
  std::vector<Bytes> in_arithmetic_;
  std::vector<RangeTest> required_arithmetic_;

  std::vector<ConstraintView> constraints_, optional_;
  std::vector<Bytes> encoded_;
  std::vector<std::uint32_t> counts_, indexes_, ends_;
};

}  // namespace weir::match
