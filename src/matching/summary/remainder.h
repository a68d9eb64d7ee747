#pragma once

// An entry's *remainder* is the steps of its filter's remainder that a parent is asked to run, as a program
// (program.h). A parent's index then sees the same filter as the edge's does.

#include <optional>

#include "matching/summary/summary.h"

namespace weir::summary {

/// Which steps a parent is asked to run: all, or only the NOT IN tests.
enum class Remainders { whole, exclusions };

/// Appends the remainder for the entries of a filter that has these terms. It leaves out the steps that are too large
/// or too dear, which only widens the entries. It is empty if the steps would keep next to nothing more back.
void write_remainder(Buffer& out, const Filter& filter, std::span<const Term> terms,
                     Remainders which = Remainders::whole);

/// True only if every event that passes `narrow` passes `wide`. It sees no more than that `narrow` has all its steps.
bool remainder_covers(Bytes wide, Bytes narrow);

/// The filter that accepts just what the entry does. Returns nothing if its alternatives or remainder are malformed,
/// or beyond the limits of write_remainder().
std::optional<Filter> filter_of(const SummaryEntry& entry);

}  // namespace weir::summary
