#pragma once

#include <memory>

#include "matching/index/sample.h"

namespace weir::match {

/// Makes a Plan from a Sample, in slices. It grows the decision tree from the root. At each node it first branches on
/// the sets that are worth a hash lookup, the most selective first. The terms that are left share a layout, with
/// columns for the features that many of them have. It then branches again wherever another column would save enough
/// checks.
class Planner {
 public:
  /// The arguments must outlive it. `events` and `current` must not change meanwhile.
  Planner(Catalog& catalog, const Kernels& kernels, const Records& records, std::span<const std::string> events,
          Plan& current, SplitMix& random)
      : sample_(catalog, kernels),
        plan_(std::make_unique<Plan>(catalog)),
        task_(run(records, events, current, random)) {}

  Sliced& task() { return task_; }
  /// Once the task is done. Null if the current plan is nearly as good, since moving filters has its cost too.
  std::unique_ptr<Plan> take_plan() { return std::move(plan_); }

 private:
  /// A sampled term on its way down the tree.
  struct Member {
    const Sample::Term* term;
    Sample::Events reach = Sample::Events::all();  ///< The events that find its rows, by the keys so far.
    std::size_t copies = 1;
  };
  /// A node that has yet to be planned.
  struct Group {
    std::uint32_t node = 0;
    std::vector<Member> members;
    std::vector<std::size_t> forced;  ///< The dimensions that it was made to have columns for.
  };
  /// What one dimension would do as a key. These are sums over the terms that have it.
  struct KeyTally {
    std::int64_t terms = 0, conditions = 0, copies = 0;
    // These count pairs of a term and an event, without the key and with it.
    std::int64_t reach = 0, reach_after = 0, passing = 0, passing_after = 0, checks_added = 0;
  };

  Sliced run(const Records& records, std::span<const std::string> events, Plan& current, SplitMix& random);
  void tally_keys(const Member& member, const Recipe& recipe, int sign, std::vector<KeyTally>& tallies) const;
  std::optional<std::size_t> best_key(const Recipe& recipe, std::span<const KeyTally> tallies) const;
  std::vector<std::size_t> choose_fields(const Group& group, Recipe& recipe) const;
  std::optional<std::size_t> best_column(const Group& group, const Recipe& recipe,
                                         std::span<const std::size_t> held) const;
  /// Moves the members that take the new branch into a group of their own.
  Group branch(Group& group, std::size_t dimension, bool is_key);
  Sliced estimate(Plan& plan, double& cost, std::size_t& unplanned) const;

  /// Turns a count of sampled pairs into how many rows an event meets.
  double rows(double pairs) const { return pairs * sample_.weight() / Sample::kEvents; }
  std::size_t reach_of(std::span<const Member> members) const;

  Sample sample_;
  std::unique_ptr<Plan> plan_;
  Sliced task_;
};

}  // namespace weir::match
