#pragma once

#include "matching/index/filter_reader.h"

namespace weir::match {

/// Guesses, from its form alone, what share of the events that pass a filter's terms pass the rest of it. Much of a
/// remainder only confirms what the terms say with hashes and rounded numbers, and a short negation rules out little.
/// The filter must have a term.
double share_left_by(const FilterReader& reader);

}  // namespace weir::match
