#pragma once

#include <cstdint>

#include "base/backoff.h"

namespace weir {

enum class Precision {
  flood,     ///< The one entry TRUE. It costs nothing to keep, and parents need not decode the events.
  merged,    ///< Boxes with slack, which absorb many changes.
  unmerged,  ///< The filters' own terms.
};

/// Chooses how precise a child's summary is. It weighs the unwanted events that a summary keeps away against its upkeep
/// and the parents' matching. An Upstream owns it. journal/summary-precision.md has the measurements behind its prices.
///
/// A summary begins merged. If that pulls far more than is wanted, it becomes unmerged. If it does not pay, the child
/// floods. Flooding begins at once, and a summary takes seconds to build. So the child goes back only for twice the
/// gain, and waits twice as long each time that this has turned out not to pay.
class PrecisionPolicy {
 public:
  /// Running totals.
  struct Totals {
    std::uint64_t feed = 0;  ///< The events of the streams that the child receives, whether or not it was sent them.
    std::uint64_t pulled = 0, pulled_bytes = 0;
    std::uint64_t wanted = 0;              ///< The pulled events that some member wanted.
    std::uint64_t added = 0, removed = 0;  ///< Members of the summary.
  };
  struct Situation {
    std::size_t members = 0;
    /// The children of its parents, itself among them. They share the cost of the parents' matching.
    std::size_t siblings = 1;
    /// The share of the cost of bringing an event from another site that is this child's, from 0 to 1.
    double share_between_sites = 0;
    /// False while events are not chosen by the summary alone, because it is being built or sent.
    bool is_settled = true;
    /// A relay's summary goes to every stream, and has a whole site's filters, so it is never unmerged.
    bool may_be_unmerged = true;
  };
  struct Tuning {
    Duration sample;
    std::uint64_t sample_events;  ///< A sample needs both so long and so many events.
    Duration least_flood;
    double most_pulled_for_each_wanted = 1.5;  ///< By a merged summary.
  };

  explicit PrecisionPolicy(Tuning tuning) : tuning_(tuning) {}

  /// Call it several times in the length of a sample.
  Precision decide(Instant now, const Totals& totals, const Situation& situation);

 private:
  /// What a summary that pulled so many of the sample's events would save, as a multiple of what it costs.
  double return_on_precision(double pulled, double seconds, const Totals& sample, const Situation& situation) const;
  bool should_unmerge(const Totals& sample);
  void judge(Instant now, const Totals& sample, const Situation& situation);
  void flood(Instant now);
  Precision precision() const {
    return floods_ ? Precision::flood : is_unmerged_ ? Precision::unmerged : Precision::merged;
  }

  Tuning tuning_;
  bool floods_ = false;
  bool is_unmerged_ = false;  ///< What the summary is, or will be again after flooding.
  double looseness_ = 0;      ///< The evidence against a merged summary, from the latest samples in a row.
  Instant sample_began_;
  Totals before_;
  double peak_feed_ = 0;  ///< Events a second. It is zero until there has been a sample.
  Instant switched_at_;
  bool has_gone_back_ = false;
  Backoff<7> flood_time_;
};

}  // namespace weir
