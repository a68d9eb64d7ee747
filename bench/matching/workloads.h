#pragma once

#include <memory>
#include <random>
#include <string>
#include <vector>

#include "weir/error.h"
#include "weir/event.h"

namespace weir::matching {

/// Draws filters and events such that `filters` filters accept an event about `matches` times.
class Workload {
 public:
  virtual ~Workload() = default;

  /// Some filter for a place below `filters`. Asked again, it gives that filter as modified, or with `fresh` a new one.
  virtual std::string selector(std::size_t place, bool fresh) = 0;
  virtual Event event() = 0;

  struct Change {
    std::string selector;
    bool fresh;
  };
  /// For workloads that would rather decide for themselves which changes are fresh.
  virtual Change change(std::size_t place, bool fresh) { return {selector(place, fresh), fresh}; }
};

/// "tidewater" and the other shapes that the index must grow well on.
std::vector<std::string> workload_names();
std::unique_ptr<Workload> make_workload(const std::string& name, std::size_t filters, double matches,
                                        std::uint64_t seed);

/// One of the shapes that `weir bench` runs. `fanout` is the matches for each event if there were two million filters.
std::unique_ptr<Workload> make_system_load(const std::string& shape, std::size_t filters, double fanout,
                                           std::uint64_t seed);
/// The selectors and events of a folder that `weir bench --trace` would replay. Every change is a fresh filter.
Result<std::unique_ptr<Workload>> read_trace_load(const std::string& folder);

}  // namespace weir::matching
