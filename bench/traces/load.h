#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "bench/traces/draws.h"

namespace weir::bench::traces {

/// What one event is drawn from.
struct EventDraw {
  Random dice;
  double seconds;
  int publisher;
};

/// What one selector is drawn from. A modify keeps `who` and `born`, and has another `mood`.
struct FilterDraw {
  Random who, mood;
  double seconds;
  double born;  ///< When it was subscribed, which is negative if that was before the run.
  int subscriber;
};

/// Who sends and changes how much. A skew is the exponent of Zipf's law, so 0 is even.
struct Traffic {
  int publishers = 48;
  double publisher_skew = 0;
  double session_skew = 0;  ///< Of the filters over the subscribers.
  double firm_skew = 0;     ///< Of the subscribers over the firms.
  double modifies = 0.8;  ///< Their share of the changes. The rest replace a filter by an unsubscribe and a subscribe.
  double changing = 1;    ///< The share of the filters that ever change outside a storm.
  double in_storms = 0;   ///< The share of the changes that come in storms.
  int storm_filters =
      0;  ///< A storm replaces so many filters of neighbouring subscribers, at three times the mean rate.
};

/// One industry's events and filters. Both functions are pure, so that any thread can write any line.
struct Load {
  std::string_view name, about;
  std::string_view columns;  ///< NAME:TYPE, separated by spaces.
  Traffic traffic;
  /// Appends a tab and a field for each column, and returns the payload's length.
  int (*event)(EventDraw, Text&);
  void (*filter)(FilterDraw, Text&);
};

std::vector<Load> business_loads();
std::vector<Load> consumer_loads();
std::vector<Load> machine_loads();

}  // namespace weir::bench::traces
