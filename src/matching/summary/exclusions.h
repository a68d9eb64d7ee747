#pragma once

// An entry's *exclusions* are the values that its filter rules out with NOT IN or <>, which a term cannot express. Each
// is an attribute's name, a byte for the facet (text or number), a varint count, and that many strings or doubles.

#include <optional>

#include "matching/summary/summary.h"

namespace weir::summary {

/// Encodes the filter's exclusions. Those that are too many or too long are left out, which only widens the entry.
void write_exclusions(Buffer& out, const Filter& filter);

/// The filter that accepts just what the entry does. Returns nothing if its alternatives or exclusions are malformed.
std::optional<Filter> filter_of(const SummaryEntry& entry);

}  // namespace weir::summary
