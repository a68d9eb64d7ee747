#pragma once

#include "matching/index/bit_trial.h"
#include "matching/index/kernels.h"
#include "matching/index/sample.h"

namespace weir::match {

/// What some sampled terms amount to in one table.
struct Tally {
  double terms = 0, copies = 0, exposure = 0;  ///< The second sums Copies::weight().
  /// Pairs of a term and an event, in which the event reaches the term's bucket, lies in its box too, and runs its
  /// check in vain. A long check counts for more.
  double reached = 0, inside = 0, checked = 0;
  double screened = 0;  ///< The share of events that meet the loosest of each threshold in the boxes.

  void scale(double factor) {
    for (double* figure : {&terms, &copies, &exposure, &reached, &inside, &checked}) *figure *= factor;
  }
};

/// Says what tables would cost, in nanoseconds for each event, by counting on a Sample. Changes are counted too, at a
/// usual rate. The Planner owns it.
class CostModel {
 public:
  using Terms = std::span<const Sample::Term* const>;

  CostModel(const Sample& sample, const Kernels& kernels) : sample_(sample), kernels_(kernels) {}

  /// It leaves out the terms that do not fit.
  Tally tally(const Cuts& cuts, Terms terms) const;
  static Work work_to_tally(const Cuts& cuts, std::size_t terms) { return terms * (150 + 60 * cuts.size()); }

  // A table costs the sum of these four.
  double cost_of_lookups(const Cuts& cuts, const Tally& tally) const;
  double cost_of_reading(const Cuts& cuts, const Tally& tally) const;
  double cost_of_a_copy(const Cuts& cuts) const;
  /// It is less if the table decides the term, which then needs no check.
  double cost_of_a_term(const Cuts& cuts, const Sample::Term& term) const;
  /// The part of reading that a term causes however few events lie in its box.
  double cost_of_descending(const Cuts& cuts, Tally tally) const;

  /// Of the checks that a term needs in any table, because its conditions are not all that the filter asks.
  double cost_of_unseen(const Sample::Term& term) const;
  /// The bit table costs the first, and the second for each term. Without a trial, which needs real events, they are
  /// guesses.
  double cost_of_bitmaps(const BitTrial* trial) const;
  double cost_in_bits(const Sample::Term& term, const BitTrial* trial) const;

  /// Their sum for terms of one form, if they were that share of all the filters. It is infinite if many do not fit.
  double cost_to_search_by(const Cuts& cuts, Terms terms, double share) const;
  /// A cost of reading that the sample may well miss.
  double noise() const { return 3 * for_each_event(1); }

 private:
  double unseen_checks(const Sample::Term& term) const;
  BitTrial::Result guess_trial(const Sample::Term& term) const;
  /// The share of events that pass the gates and have a value for every cut.
  double open_share(const Cuts& cuts) const;
  /// How many buckets an event finds.
  double buckets_found(const Cuts& cuts, const Tally& tally) const;
  /// Turns a count of sampled pairs into how many an event has.
  double for_each_event(double pairs) const { return pairs * sample_.weight() / kSampledEvents; }
  std::size_t count(const SampledEvents& events) const { return kernels_.count_bits(events.words); }

  const Sample& sample_;
  const Kernels& kernels_;
};

}  // namespace weir::match
