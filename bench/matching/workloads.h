#pragma once

#include <memory>
#include <random>
#include <string>
#include <vector>

#include "weir/event.h"

namespace weir::matching {

/// Draws filters and events such that `filters` filters accept an event about `matches` times.
class Workload {
 public:
  virtual ~Workload() = default;

  /// Some filter for a place below `filters`. Asked again, it gives that filter as modified, or with `fresh` a new one.
  virtual std::string selector(std::size_t place, bool fresh) = 0;
  virtual Event event() = 0;
};

/// "tidewater" and the other shapes that the index must grow well on.
std::vector<std::string> workload_names();
std::unique_ptr<Workload> make_workload(const std::string& name, std::size_t filters, double matches,
                                        std::uint64_t seed);

}  // namespace weir::matching
