#pragma once

#include <optional>

#include "matching/filter/filter.h"

namespace weir {

/// One run of a filter on an event, which can be put down between two tests and taken up again later. A filter may
/// search a string hundreds of times, which for a long string is far too much for one turn. A single test reads its
/// string only once. The event must outlive every call of advance().
class LongCheck {
 public:
  /// How far a check has got. It is good for any LongCheck that is made from the same arguments.
  struct Progress {
    std::size_t position = 0;     ///< Of the next test, in the filter's remainder followed by its encoded terms.
    std::optional<bool> accepts;  ///< Set once the check has finished.
  };

  /// `is_remainder_enough` says that one of the filter's terms is known to accept the event.
  LongCheck(const Filter& filter, EventView event, bool is_remainder_enough)
      : filter_(filter),
        remainder_(filter.remainder()),
        terms_(filter.encoded_terms()),
        event_(event),
        is_remainder_enough_(is_remainder_enough) {}

  /// The same check, for an event whose bytes have moved.
  LongCheck on(EventView event) const { return {filter_, event, is_remainder_enough_}; }

  /// Runs tests until the check has finished or its searches have taken more than `allowance`, so it runs at least
  /// one. Returns the estimated work of those searches.
  Work advance(Progress& progress, Work allowance) const;

 private:
  struct Slice {
    std::size_t& position;
    Work allowance, work = 0;
  };

  /// These return nothing if the slice ends first.
  std::optional<bool> run_steps(Bytes steps, bool any, Slice& slice) const;
  std::optional<bool> run_terms(Slice& slice) const;
  std::size_t length_of(Bytes attribute) const;

  Filter filter_;  ///< Keeps the next two alive.
  Bytes remainder_, terms_;
  EventView event_;
  bool is_remainder_enough_;
};

}  // namespace weir
