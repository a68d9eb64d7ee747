#pragma once

#include "core/edge/rounds/delivery_list.h"

namespace weir {

/// Chooses how a round is divided between threads, from what recent rounds took. The Dispatcher owns it.
class RoundSizer {
 public:
  struct Size {
    std::size_t slices = 1;  ///< Of its events, for matching.
    std::size_t shares = 1;  ///< Of its connections, for encoding.
  };
  struct Measured {
    std::size_t events = 0, groups = 0, bit_programs = 0;
    Work matching = 0, encoding = 0;
    Work estimated = 0;  ///< Of the matching, as if its groups had been full.
  };

  /// Slices differ in cost, and threads in when they get a core. With several for each, the threads still end together.
  static std::size_t most_slices(std::size_t threads) { return std::max<std::size_t>(6 * (threads - 1), 1); }

  Size size_of(std::size_t events, const Workers& workers) const;
  /// About how many events can be matched with that much work. It is never so few that most of it is their group's.
  std::size_t events_within(Work work) const;
  void learn(Measured round);

 private:
  double matching_ = 1000, encoding_ = 50;  ///< For each event.
  double group_ = 0;                        ///< What a call of the index takes however few its events.
};

}  // namespace weir
