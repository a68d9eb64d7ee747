#pragma once

#include "bench/generator/measure/outcome.h"

namespace weir::bench {

/// One line, as bench/generator/README.md describes it.
std::string report_as_json(const Outcome& outcome);
std::string report_for_people(const Outcome& outcome);

/// The rates and latencies of the last `elapsed`.
std::string progress_line(Micros now, const Tally& recent, Micros elapsed, std::uint64_t wrong_so_far);

}  // namespace weir::bench
