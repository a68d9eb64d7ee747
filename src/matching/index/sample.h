#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/keyed_hash.h"
#include "base/split_mix.h"
#include "matching/index/filter_reader.h"
#include "matching/index/plan.h"
#include "matching/index/records.h"
#include "matching/index/sampled_events.h"
#include "matching/index/sliced.h"

namespace weir::match {

/// Some terms of an index, and some events. From these the Planner can count what any table would cost, whatever the
/// skew, and however attributes depend on each other. It also chooses the axes.
class Sample {
 public:
  static constexpr std::size_t kMostDimensions = 200;

  /// A condition, with the events that pass it.
  struct Trial : Condition {
    std::size_t dimension = 0, filter = 0;
    SampledEvents passing;
    SampledEvents passing_test;  ///< Those that its Test lets through.
    // What reaching() last found for a grid.
    mutable std::uint8_t level = 0;
    mutable SampledEvents in_cells;
  };
  static const Trial& trial_of(const Condition* condition) { return *static_cast<const Trial*>(condition); }

  struct Term {
    std::vector<const Condition*> conditions;  ///< Each is a Trial.
    std::size_t filter;
    bool is_whole_filter;
    Plan::FormKey form = 0;
    std::size_t siblings = 1;  ///< The terms of its filter.
    Work check = 0;            ///< That of its filter, if events that pass the term may still fail that.
    double share_left = 1;     ///< A guess at how many of those events pass the filter too.
    bool is_in_bits = false;
    const Table* table = nullptr;  ///< Where it is now, unless it has no rows of its own.
    SampledEvents events;          ///< Those that count for it: all but any that were made up from its own filter.
    SampledEvents passing_all;     ///< Those of `events` that no table could rule out.
  };

  /// The events, as they lie on one axis.
  struct Dimension {
    Feature feature;
    Axis* axis = nullptr;
    std::vector<Trial*> trials;
    SampledEvents present;
    SampledEvents exceptional;  ///< Those that pass one of its exceptions.

    double text_bytes = 60;  ///< For an infix, the mean length of the texts that are searched.

    // For intervals.
    std::vector<Place> places;  ///< By event.
    SampledEvents within(Interval interval) const;
    SampledEvents within(Place first, Place last) const;

   private:
    friend class Sample;
    static constexpr std::size_t kStride = 8;
    SampledEvents of_ranks(std::size_t first, std::size_t end) const;

    // By rank.
    std::vector<double> sorted_numbers_;
    std::vector<Place> sorted_places_;
    std::vector<std::uint16_t> sorted_events_;
    std::vector<SampledEvents> before_;  ///< For every kStride-th rank.
  };

  explicit Sample(Catalog& catalog) : catalog_(catalog), attributes_(catalog), axes_(catalog), tables_(catalog) {}

  /// `events` are kSampledEvents real ones, or none. Values that no event has are made up, to lie where the filters do.
  /// Axes are taken from `current` while they still serve. The arguments must outlive the computation.
  Sliced draw(const Records& records, std::span<const std::string> events, const Plan& current, SplitMix& random);
  /// Frees most of its memory, which would take too long at once. Nothing else may be called afterwards.
  Sliced discard();

  const std::vector<Term>& terms() const { return terms_; }
  const std::vector<Dimension>& dimensions() const { return dimensions_; }
  /// The events that get past the cut to a trial's rows. It is valid until the next call for that trial.
  const SampledEvents& reaching(const Condition& condition, const Cut& cut) const;
  /// Whether more than a few filters would get an axis that the current plan lacks.
  bool has_new_axes() const { return 10 * on_new_axes_ > filters_.size(); }

  bool has_real_events() const { return has_real_events_; }
  std::size_t filters() const { return filters_.size(); }
  std::span<const Filter> drawn() const { return filters_; }
  /// How many filters each sampled one stands for.
  double weight() const { return weight_; }

 private:
  /// An event's key on one dimension.
  struct Point {
    Key key;
    std::uint32_t event;
  };

  /// Marks those that have now been counted so many times as popular.
  void count_expressions(const Filter& filter, std::size_t enough);
  void note_tables(std::span<const Location> rows);
  void add_trials(const Filter& filter, const FilterReader& reader);
  void add_terms(std::size_t filter, FilterReader& reader, const Plan& current);
  void find_tables(std::span<Term> terms, std::size_t filter, const Plan& current) const;
  Sliced read_points(Dimension& dimension, std::span<const std::string> events, std::vector<Point>& points) const;
  std::vector<Point> invent_points(const Dimension& dimension, std::uint64_t seed);
  void choose_axis(Dimension& dimension, std::span<const Point> points, Axis* before);
  static void rank(Dimension& dimension, std::span<const Point> points);
  Sliced try_conditions(Dimension& dimension, std::span<const Point> points);

  Catalog& catalog_;
  Holder<Attribute> attributes_;
  Holder<Axis> axes_;
  Holder<Table> tables_;  ///< Those of each filter in turn.
  std::vector<std::size_t> table_starts_{0};
  std::vector<bool> are_in_bits_;
  std::vector<Filter> filters_;
  std::vector<std::vector<const Trial*>> trials_by_filter_;  ///< One for each condition, or null.
  std::vector<SampledEvents> made_from_;  ///< By filter, the events that have a value made up from it.
  std::deque<std::string> listed_keys_;
  boost::unordered_flat_map<std::uint64_t, std::size_t, KeyedHash> expression_counts_;  ///< By hash.
  std::deque<Trial> trials_;
  std::vector<Term> terms_;
  std::vector<Dimension> dimensions_;
  bool has_real_events_ = false;
  double weight_ = 1;
  std::size_t on_new_axes_ = 0;
};

}  // namespace weir::match
