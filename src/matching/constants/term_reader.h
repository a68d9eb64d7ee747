#pragma once

#include <functional>
#include <span>
#include <vector>

#include "matching/constants/frame.h"
#include "matching/filter/cost.h"

namespace weir::match::constants {

/// The events that are matched together.
struct Group {
  std::span<const EventView> events;
  /// Each event's value of an attribute as the nearest double, or NaN. It must stay until the search ends.
  std::function<const double*(Bytes name)> numbers;
  /// If set, it is told of a sample of the work, as a profiler would be, with a link that was near it. If it returns
  /// false, the search is given up.
  std::function<bool(std::uint32_t link, Work work)> on_work;
  /// If set, sets of the events, one after another with a bit for each event. They stand for the filters' other tests.
  const std::uint64_t* bitmaps = nullptr;
  std::size_t words_of_a_bitmap = 0;
};

/// Works out events' values of terms when they are first wanted, for the Search that owns it.
class TermReader {
 public:
  /// Every term's number is below `terms`.
  void begin(const Group& group, std::size_t terms);
  /// Chooses the events for which read() gives values, which are those at these places in the group.
  void choose(std::span<const std::uint16_t> events);
  /// The columns are valid until the next call.
  TermColumns read(const Shape& shape);

  Inexact<double> value_of(const Term& term, std::size_t event);
  /// The work of computing terms since this was last called.
  Work take_work() { return std::exchange(work_, 0); }

 private:
  struct Known {
    std::uint64_t group = 0, choice = 0;  ///< For which the two below are right.
    std::size_t first_column = 0, first_value = 0;
  };

  /// The group's numbers for each of the term's factors, or null for one that is an expression.
  const double* const* columns_of(const Term& term);
  Inexact<double> compute(const Term& term, const double* const* columns, std::size_t event);

  const Group* group_ = nullptr;
  std::span<const std::uint16_t> events_;
  std::uint64_t groups_ = 0, choices_ = 0;
  std::vector<Known> known_;  ///< By term.
  std::vector<const double*> columns_;
  std::vector<Inexact<double>> values_;
  Work work_ = 0;
};

}  // namespace weir::match::constants
