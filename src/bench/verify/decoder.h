#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bench/verify/stamp.h"
#include "weir/event.h"

namespace weir::bench {

/// Reads delivered events back into rows, and holds them against their stamps.
class Decoder {
 public:
  explicit Decoder(const Workload& workload) : workload_(workload) {}

  /// `start` reaches at least to the end of the stamp of an event of `size` bytes, and the row's texts point into it.
  /// Returns false if the event is not as it was published.
  bool decode(Bytes start, std::size_t size, std::span<Datum> row, Stamp& stamp);

 private:
  struct Slot {
    Column column;
    Datum::Kind kind;
  };
  struct Layout {
    std::vector<Slot> slots;
    bool is_known = true, has_every_column = false;
  };

  void learn_shape(const EventView& event);

  const Workload& workload_;
  std::string shape_;
  const Layout* layout_ = nullptr;
  boost::unordered_flat_map<std::string, Layout> shapes_;
};

}  // namespace weir::bench
