#pragma once

#include <algorithm>

#include "matching/summary/axes.h"
#include "matching/summary/tuning.h"

namespace weir::summary {

struct Standing {
  bool is_broad;    ///< It admits events under every key, so it never gets extra.
  bool is_relayed;  ///< It is a child's entry, which has slack of its own.
};

/// How much room to move a box is given: most where that admits fewest events.
inline Slack slack_for(const Box& box, Standing standing, const Axes& axes, const Tuning& tuning) {
  // The fourth power, because real tails thin out much faster than Axes supposes.
  const double leniency = axes.leniency(box), square = leniency * leniency;
  const double least = standing.is_relayed ? tuning.relayed_slack : tuning.least_slack;
  const double times = std::min(std::max(1 / (square * square), least), standing.is_broad ? 1 : tuning.most_slack);
  Slack slack = tuning.slack * times;
  // A strict threshold is what makes the rest cheap, so it gets no extra itself.
  slack.of_threshold = tuning.slack.of_threshold * std::min(times, standing.is_relayed ? 0.25 : 1.0);
  // Slack on each of several bands multiplies.
  if (const int bands = box.bands(); bands > 1) slack.of_width /= bands * bands * bands;
  return slack;
}

}  // namespace weir::summary
