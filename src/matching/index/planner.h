#pragma once

#include <memory>

#include "matching/index/kernels.h"
#include "matching/index/sample.h"

namespace weir::match {

/// Makes a Plan from a Sample, in slices. All terms begin in one table without cuts. It adds the cut that saves most,
/// which splits off the terms that can take it, adjusts the new table's other cuts, and goes on with both parts. At the
/// end each term chooses among all the tables, and those that save less than a lookup costs are dropped.
class Planner {
 public:
  /// The arguments must outlive it. `events` and `current` must not change meanwhile.
  Planner(Catalog& catalog, const Kernels& kernels, const Records& records, std::span<const std::string> events,
          const Plan& current, SplitMix& random)
      : kernels_(kernels),
        sample_(catalog),
        plan_(std::make_unique<Plan>(catalog)),
        task_(run(records, events, current, random)) {}

  Sliced& task() { return task_; }
  /// Once the task is done. Null if the current plan is nearly as good, since moving filters has its cost too.
  std::unique_ptr<Plan> take_plan() { return std::move(plan_); }
  /// The share of the current plan's cost that the new one saves.
  double saving() const { return saving_; }
  /// What an event should cost under the new plan.
  Work expected_work() const { return expected_work_; }

 private:
  /// What some sampled terms cost in one table.
  struct Tally {
    double terms = 0, copies = 0, exposure = 0;  ///< The second sums Copies::weight().
    /// Pairs of a term and an event, in which the event reaches the term's bucket, its row, and its check.
    double reached = 0, tested = 0, checked = 0;

    void add(const Tally& other, double sign = 1);
  };
  /// A sampled term in a table.
  struct Member {
    const Sample::Term* term;
    Copies copies;
    SampledEvents reaching, tested, checked;
    std::size_t undecided;  ///< How many conditions need the check, or more than all if something else does.
  };
  struct Draft {
    Cuts cuts;
    std::vector<const Sample::Term*> terms;
    /// Grids start coarse and may be finer in each stage, or the first would use up all the copies that a term can
    /// afford.
    std::size_t stage = 0;
    double cost_before = INFINITY;  ///< If it is an earlier draft with one more cut, what that cost.
  };
  /// One more cut for a draft, and the terms that can take it, without it and with it.
  struct Option {
    Tally before, after;
  };
  /// A dimension's options are its set or its levels of grid, and then the other kinds of cut in their order.
  static constexpr std::size_t kLevels = Scale::kSpanBits + 1 - Cut::kBitsInACell;
  using Options = std::array<Option, kLevels + std::size_t(Cut::Kind::set)>;
  /// Where a plan puts the sampled terms. These are by offer, with one more for the terms that fit none.
  struct Assignment {
    std::vector<Tally> tallies;
    std::vector<std::vector<const Sample::Term*>> terms;
  };

  Sliced run(const Records& records, std::span<const std::string> events, const Plan& current, SplitMix& random);
  Sliced adjust(Draft& draft);
  Sliced split(Draft& draft);
  Sliced offer_deciding_tables();
  Sliced assign(const Plan& plan, Assignment& assignment) const;
  Sliced prune();

  Member member_of(const Cuts& cuts, const Sample::Term& term) const;
  Tally tally_of(const Member& member) const;
  void tally_options(const Cuts& cuts, const Member& member, const Sample::Trial& trial, double sign,
                     Options& options) const;
  /// Calls visit(cuts, option) for each option on the dimension that some term can take.
  void for_each_option(const Cuts& cuts, std::size_t stage, std::size_t dimension, const Options& options,
                       auto visit) const;

  std::size_t dimension_of(const Cut& cut) const;
  /// The share of events that pass the gates and have a value for every cut.
  double open_share(const Cuts& cuts) const;
  double cost(const Cuts& cuts, const Tally& tally) const { return cost(cuts, open_share(cuts), tally); }
  double cost(const Cuts& cuts, double open, const Tally& tally) const;
  double cost(const Plan& plan, const Assignment& assignment) const;
  Plan::Offer offer(const Cuts& cuts, const Tally& tally) const;
  /// Turns a count of sampled pairs into how many an event has.
  double for_each_event(double pairs) const { return pairs * sample_.weight() / kSampledEvents; }
  std::size_t count(const SampledEvents& events) const { return kernels_.count_bits(events.words); }

  const Kernels& kernels_;
  Sample sample_;
  std::unique_ptr<Plan> plan_;
  std::deque<Draft> drafts_;  ///< Those that have yet to be adjusted and split.
  std::vector<Plan::Offer> offers_;
  double saving_ = 0;
  Work expected_work_ = 0;
  Sliced task_;
};

}  // namespace weir::match
