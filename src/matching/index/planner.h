#pragma once

#include <memory>

#include "matching/index/cost_model.h"
#include "matching/index/facility_location.h"
#include "matching/index/families.h"

namespace weir::match {

/// Makes a Plan from a Sample, in slices. It searches for the cuts that suit each form of term, which gives it many
/// candidate tables. It prices every term in every candidate that it fits. Then it chooses the tables that save more
/// than their lookups cost. The bit table is one more candidate, which nearly every term fits.
class Planner {
 public:
  /// The arguments must outlive it. `events` and `current` must not change meanwhile. `measured` is the work that each
  /// event has lately taken in rows and their checks, or zero.
  Planner(Catalog& catalog, const Kernels& kernels, const Records& records, std::span<const std::string> events,
          const Plan& current, Work measured, SplitMix& random)
      : sample_(catalog),
        model_(sample_, kernels),
        trial_(catalog, kernels),
        plan_(std::make_unique<Plan>(catalog)),
        measured_(measured),
        task_(run(records, events, current, random)) {}

  Sliced& task() { return task_; }
  /// Once the task is done. Null if the current plan is nearly as good.
  std::unique_ptr<Plan> take_plan() { return std::move(plan_); }
  /// The share of the current plan's cost that the new one saves.
  double saving() const { return saving_; }
  /// What an event should cost under the new plan.
  Work expected_work() const { return expected_work_; }

 private:
  struct Form {
    Plan::FormKey key;
    std::vector<const Sample::Term*> terms;
    std::size_t priced = 0;                    ///< How many of the candidates it has been tried in.
    double least_cost_of_reading = INFINITY;   ///< For each term.
    double unseen_cost = 0, cost_in_bits = 0;  ///< Likewise.
  };
  /// The terms of one form in one candidate.
  struct Quote {
    const Form* form;
    double cost_of_reading, exposure, cost_of_a_term;
    std::vector<std::pair<const Sample::Term*, Copies>> terms;
  };
  struct Candidate {
    Cuts cuts;
    std::uint64_t features = features_of(cuts);
    Tally tally;
    std::vector<Quote> quotes;
    Plan::Price usual_price{};
  };

  Sliced run(const Records& records, std::span<const std::string> events, const Plan& current, SplitMix& random);
  void find_forms();
  /// Returns the candidate's number.
  std::size_t propose(Cuts cuts);
  /// Searches unless the family is rare, and the candidates so far serve it well.
  Sliced serve(const Family& family);
  Sliced search(const Family& family);
  Sliced price(Form& form);
  Plan::Price price_of(const Candidate& candidate, const Quote& quote) const;
  Sliced list_bids(FacilityLocation& problem, double& old_cost);
  Sliced list_bids_of_bits(std::span<const std::string> events, FacilityLocation& problem, double& old_cost);
  void compare_with_measurement(const Plan& current);
  Sliced write_plan(const FacilityLocation& solution);
  std::size_t number_of(const Sample::Term* term) const { return term - sample_.terms().data(); }

  Sample sample_;
  CostModel model_;
  BitTrial trial_;
  std::unique_ptr<Plan> plan_;
  Work measured_;
  std::vector<Form> forms_;  ///< The commonest first.
  std::vector<Form*> forms_by_term_;
  std::deque<Candidate> candidates_;
  boost::unordered_flat_map<std::uint64_t, std::size_t, KeyedHash> candidates_by_hash_;
  // By term, where the current plan has it, and at what cost.
  std::vector<std::size_t> current_candidates_;
  std::vector<double> current_costs_;
  double cost_of_matching_rows_ = 0;  ///< As they are now, without that of changes.
  bool has_priced_bits_ = false;
  double saving_ = 0;
  Work expected_work_ = 0;
  Sliced task_;
};

}  // namespace weir::match
