#pragma once

#include <filesystem>

#include "bench/generator/workload/workload.h"
#include "weir/error.h"

namespace weir::bench {

/// Opens a folder of clients.tsv, events.tsv and changes.tsv. Every line is checked and indexed by client now, on all
/// cores, so that during the run the files are in memory and nothing in them can be a surprise.
Result<Workload> read_trace(const std::filesystem::path& folder);

}  // namespace weir::bench
