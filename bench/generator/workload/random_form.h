#pragma once

#include "bench/generator/workload/random_schema.h"

namespace weir::bench {

/// A part of a form. The parts of a conjunction test different attributes, so that their chances multiply.
struct FormPart {
  enum class Kind : std::uint8_t {
    all,
    any,
    one_of,  ///< Each filter has one of the children.
    near,    ///< One value of the anchor in `column`, and children that are ranges where its events lie.
    presence,
    flag,
    since,
    against_base,  ///< A related measure is above or below its base.
    shard,         ///< An integer key leaves a certain remainder.
    among,
    pattern,
    band,
    tail,
  };

  Kind kind = Kind::all;
  int column = 0;
  std::vector<FormPart> children;
  bool is_negated = false;  ///< It takes most events, and leaves out those that it names.
  unsigned spelling = 0;    ///< Chooses among the ways to write it.
  int longest_list = 1;
  double use = 1;       ///< The share of filters that have it.
  double loosest = 1;   ///< The share of events that it takes, before the form is tightened.
  double tightest = 0;  ///< The least share that it takes, however much the form is tightened.
  double weight = 0;    ///< Its share of the tightening.
};

/// What the filters of a random load are like. One is drawn for the whole load, so that loads differ as wholes.
struct FormTaste {
  explicit FormTaste(Random& random);

  int most_tests;
  double nested_or, top_or, choices, optional, negations, patterns, tails;
  /// An event that passes one filter's extreme threshold passes most of the others. Without a least share for such a
  /// test, one event in 100,000 matches a million filters and the others match none. One load in six is like that.
  double tightest_tail;
};

/// A family of filters that differ in their literals, as the filters that one program makes do.
class RandomForm {
 public:
  /// The schema must outlive it.
  RandomForm(const RandomSchema& schema, const FormTaste& taste, Random& random);

  /// Tightens or loosens it until its filters take that share of events, or as near as it can get.
  void aim_at(double selectivity);
  double selectivity() const { return selectivity_; }

  /// Appends a filter as it is at that time. Returns the share of events that such a filter is expected to take.
  double write(Random identity, Micros when, std::string& out) const;
  std::string describe() const;

 private:
  enum class Modify : std::uint8_t { nudges_bounds, moves_ranges, replaces_all };
  class Writer;

  double mean_selectivity(int samples) const;

  const RandomSchema* schema_;
  FormPart root_;
  Modify modify_;
  double variety_;                      ///< By what factor one filter's test may be looser or tighter than another's.
  int distinct_filters_;                ///< If not zero, many subscribers have the very same filter.
  bool begins_with_tautology_ = false;  ///< As those do that a program joins from optional parts.
  double tightness_ = 0, selectivity_ = 1;
};

}  // namespace weir::bench
