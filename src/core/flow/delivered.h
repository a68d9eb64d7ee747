#pragma once

#include "core/flow/messages.h"

namespace weir::flow {

/// From a child: how one edge is getting on with one stream. An edge sends it while it is busy or late. A relay passes
/// on that of the child which sets the pace (see DeliveryTracker), and the stream's Admission acts on it.
///
/// Only the time at which events are taken depends on it, so any of these may be lost.
struct Delivered {
  static constexpr auto kType = PeerType::delivered;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14};
  /// An edge sends no more than one for each stream in this time.
  static constexpr Duration kInterval = 20ms;
  /// Nothing is held back on account of one that is older. An edge that is far behind may take long turns, and cannot
  /// have caught up meanwhile, so its report lasts longer.
  static constexpr Duration kLifetime = 300ms;
  static Duration lifetime(Duration lag) { return kLifetime + std::min<Duration>(lag, 1s); }
  /// See WorkSampler.
  static constexpr Duration kWorkOfASample = 50us;

  struct Publisher {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::string name;
    std::uint32_t samples = 0;
  };

  Id flow = 0;
  Stream stream = 0;
  /// In the last `period_us` the edge has delivered the events between these. The next four are of that period too.
  Offset from = 0, through = 0;
  std::uint32_t period_us = 0;
  /// How many samples of the edge's work were for this stream, and how many its busiest stream usually has of so many.
  std::uint32_t samples = 0, samples_of_busiest = 0;
  std::vector<Publisher> publishers;  ///< Whose events a few of this stream's samples were for, chosen evenly.
  /// The tenant whose subscriptions made most of the work, if there is one. Only its own publishers are then slowed.
  std::string tenant;
  std::uint32_t load_percent = 0;  ///< The edge's work, against the most that it has lately done.
  std::uint32_t pass_us = 0;       ///< What it takes the edge to write once to every connection.
  /// Most edges below the sender are no more than this far ahead of that one, and have at least this load.
  std::uint32_t lead_us = 0, usual_load_percent = 0;
  std::uint32_t busy_permille = 0;  ///< How much of the period the edge spent on its rounds and replays.
};

}  // namespace weir::flow
