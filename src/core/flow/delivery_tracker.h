#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "core/flow/delivered.h"

namespace weir {

struct Child;

/// Learns how far behind a parent's children are in one stream, and chooses the one that sets the pace. A stream's
/// primary owns one, and a relay one for each stream. It does no I/O. See journal/back-pressure.md.
///
/// The slowest child sets the pace, so that none falls behind in a general overload. But it does not if it is far
/// behind most, or if most have time to spare: then the median one does. A child that says nothing counts as on time,
/// and so does one that is catching up after a silence. So a slow edge, a failover or a lost site holds nothing back.
class DeliveryTracker {
 public:
  /// A child that is this much further behind than most is left to itself.
  static constexpr Duration kFarBehind = 1s;

  struct Verdict {
    /// More than half of the children are at least this far behind, and more than half have at least this load.
    Duration usual_lag;
    std::uint32_t usual_load_percent;
    Duration lag, round_trip;  ///< Of the child that sets the pace. The first leaves out the second.

    /// What a relay tells its own parent, given that child's report.
    flow::Delivered passed_on(flow::Delivered report) const {
      report.lead_us = (lag - std::min(lag, usual_lag)) / 1us;
      report.usual_load_percent = usual_load_percent;
      return report;
    }
  };

  /// The children could have had everything up to that offset from now on.
  void note_available(Offset offset, Instant now);
  /// `children` are all that want events of the stream. Returns nothing unless the sender is the one that sets the
  /// pace.
  std::optional<Verdict> on(const Child& sender, const flow::Delivered& report, std::span<const Child* const> children,
                            Duration round_trip, Instant now);

 private:
  struct Available {
    Offset through;
    Instant since;
  };
  /// A child's last report.
  struct Standing {
    BrokerId broker = kNoBroker;
    flow::Id flow = 0;
    Instant heard_at, current_until = Instant::min();
    Duration lag{}, usual_lag{};
    std::uint32_t usual_load_percent = 0;
    Duration excused{};  ///< While it is catching up, the least age of its backlog since it was silent.
  };

  Duration age_of_first_after(Offset offset, Instant now) const;
  static bool is_excused(Standing& standing, const flow::Delivered& report, Duration age, Duration lag,
                         bool was_silent);

  std::deque<Available> available_;
  std::vector<Standing> standings_;  ///< By slot.
  std::vector<const Standing*> voters_;
  Instant next_verdict_ = Instant::min();
};

}  // namespace weir
