#pragma once

#include "core/cluster/priority.h"

namespace weir::loop {

/// Measures whether an event loop's own work fills a processor, so that some of it must be put off. EventLoop owns it.
class Strain {
 public:
  explicit Strain(double limit) : limit_(limit) {}

  /// `cycle` is the time from the end of one turn to the end of the next.
  void on_turn(Duration cycle, Duration worked) { share_ = (share_ * 8ms + worked) / (8ms + cycle); }
  Pressure pressure() const { return {share_ > limit_}; }

 private:
  double limit_, share_ = 0;
};

}  // namespace weir::loop
