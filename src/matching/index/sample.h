#pragma once

#include <deque>
#include <string>
#include <vector>

#include "matching/index/filter_reader.h"
#include "matching/index/kernels.h"
#include "matching/index/plan.h"
#include "matching/index/records.h"
#include "matching/index/sliced.h"

namespace weir::match {

/// Some terms of an index, and which of a sample of events pass each of their conditions. From this the Planner can
/// count what any way of storing them would cost, whatever the skew, and however attributes depend on each other.
class Sample {
 public:
  static constexpr std::size_t kEvents = 1024;

  struct Events {
    static Events all();
    void add(std::size_t event) { words[event / 64] |= 1ull << event % 64; }
    void remove(std::size_t event) { words[event / 64] &= ~(1ull << event % 64); }
    void operator&=(const Events& other);
    void operator|=(const Events& other);

    std::array<std::uint64_t, kEvents / 64> words{};
  };

  /// What is known about one condition.
  struct Test {
    std::size_t dimension;
    Events passing;
    Events passing_column;  ///< Those that its column would let through, which may be more.
    double share = 0;       ///< Of all events, how many that is.
  };
  struct Term {
    std::vector<Condition> conditions;
    std::vector<Test> tests;  ///< One for each condition.
    std::size_t filter;
    bool needs_check;  ///< However it is stored.
  };

  Sample(Catalog& catalog, const Kernels& kernels) : catalog_(catalog), kernels_(kernels), attributes_(catalog) {}

  /// `events` are kEvents real ones, or none, in which case they are made up to lie where the filters do. Encodings
  /// are taken from `current` while they still serve. The arguments must outlive the computation.
  Sliced draw(const Records& records, std::span<const std::string> events, const Plan& current, SplitMix& random);

  const std::vector<Term>& terms() const { return terms_; }
  /// The features that the terms test, each with the best encoding for a column.
  const std::vector<Field>& dimensions() const { return dimensions_; }
  /// Whether some encoding of the current plan no longer serves.
  bool has_new_encodings() const { return has_new_encodings_; }

  std::size_t filters() const { return filters_.size(); }
  /// How many filters each sampled one stands for.
  double weight() const { return weight_; }
  std::size_t count(const Events& a, const Events& b) const {
    return kernels_.count_common(a.words.data(), b.words.data(), a.words.size());
  }

 private:
  /// An event's key on one dimension.
  struct Point {
    Key key;
    std::uint32_t event;
    std::uint32_t donor = UINT32_MAX;  ///< The filter from which a made-up key was taken, and which must not count it.
  };
  /// A condition on one dimension.
  struct Use {
    Term* term;
    std::size_t index;
    const Condition& condition() const { return term->conditions[index]; }
  };

  void add_filter(const Filter& filter, const FilterReader& reader);
  std::vector<Point> read_points(Feature feature, std::span<const std::string> events) const;
  std::vector<Point> invent_points(std::span<const Use> uses, std::uint64_t seed) const;
  void choose_encoding(Field& field, std::span<const Use> uses, std::span<const Point> points, const Plan& current);
  static void test_range(const Use& use, std::span<const Point> points);
  static void test_set(const Use& use, std::span<const Point> points, const Bins& bins, std::span<const Events> by_bin);

  Catalog& catalog_;
  const Kernels& kernels_;
  AttributeHolder attributes_;
  std::vector<Filter> filters_;
  std::deque<std::string> negated_keys_;
  std::vector<Term> terms_;
  std::vector<Field> dimensions_;
  double weight_ = 1;
  bool has_new_encodings_ = false;
};

}  // namespace weir::match
