#pragma once

#include <algorithm>

#include "matching/summary/axes.h"
#include "matching/summary/tuning.h"

namespace weir::summary {

/// The facts about a box, besides its shape, that decide its slack.
struct SlackContext {
  bool is_broad;    ///< It admits events under every key, so it never gets extra slack.
  bool is_relayed;  ///< It is a child's entry, which has slack of its own.
};

/// Chooses a box's slack. Boxes get most where it admits the fewest extra events.
inline Slack slack_for(const Box& box, SlackContext context, const Axes& axes, const Tuning& tuning) {
  // This uses the fourth power, because real distributions thin out much faster than Axes supposes.
  const double leniency = axes.leniency(box), square = leniency * leniency;
  const double least = context.is_relayed ? tuning.relayed_slack : tuning.least_slack;
  const double times = std::min(std::max(1 / (square * square), least), context.is_broad ? 1 : tuning.most_slack);
  Slack slack = tuning.slack * times;
  // A strict threshold is the reason why slack on the other sides is cheap, so it gets no extra itself.
  slack.of_threshold = tuning.slack.of_threshold * std::min(times, context.is_relayed ? 0.25 : 1.0);
  // The effects of slack on several bands multiply, so each gets less.
  if (const int bands = box.bands(); bands > 1) slack.of_width /= bands * bands * bands;
  return slack;
}

}  // namespace weir::summary
