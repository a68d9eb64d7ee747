#pragma once

// Each prints tab-separated rows, whose columns run.sh names.

#include "site.h"

namespace weir::summary_bench {

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// A policy's name, or "merged" and settings that differ from the default, as in merged,boxes=4,width=0.5.
MakeSummary maker(const std::string& policy);

/// Events pulled and updates sent, at the edges and at their relay, while the workload runs.
void measure_churn(const Workload& workload, const std::string& name, std::size_t edge_count,
                   const std::vector<std::string>& policies);

/// With the workload running, `holders` edges take a broad filter and later all drop it in the same turn.
void measure_uncovering(const Workload& workload, std::size_t edge_count, const std::string& selector,
                        std::size_t holders, const std::string& policy);

/// What a relay pays for an update of its edges' unmerged summaries, for matching an event, and for matching and
/// encoding it.
void measure_relay(const Workload& workload, const std::string& name, std::size_t edge_count);

/// One edge on its own, with nothing else in the cache: filling a new summary, and then the changes in a tight loop.
void measure_alone(const Workload& workload, std::size_t edge_count, const std::string& policy);

}  // namespace weir::summary_bench
