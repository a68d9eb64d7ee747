#pragma once

#include "core/cluster/cluster_view.h"
#include "core/cluster/name_listing.h"

namespace weir {

/// What the writer of a name's binding knew. Only a binding that is newer than a break shows that the name is free.
struct KnownBreaks {
  std::uint64_t reported = 0;   ///< Membership::last_reported_break
  std::uint64_t log_start = 0;  ///< The id of the latest start of the log that the name is bound to.
};

/// Answers every question about restores that one log's history cannot answer alone. The Context owns it.
///
/// A break that a seal, an operator or a receipt has proved may be all that shows a restore of everything. So it begins
/// a new *timeline*, which is named by the id of the broken start, and each log that hears of that takes its own latest
/// start for a break too. The one exception is a *lone* break, through which some stream kept running. Heartbeats carry
/// the timeline until the membership has it, since etcd may be down. tests/model/timeline.pml checks this.
class Restores {
 public:
  Restores(const ClusterView& cluster, const NameListing& listing)
      : membership_(cluster.membership), listing_(listing) {}

  /// The latest that this broker knows of, or zero if nothing shows that the cluster was ever restored.
  std::uint64_t timeline() const;
  /// The same, but it counts the log's own breaks even before they are saved.
  std::uint64_t timeline_for(const LogHistory& history) const;
  void hear_of(std::uint64_t timeline) { heard_ = std::max(heard_, timeline); }
  /// Takes in what a log that this broker leads has saved. A deposed primary finds breaks that there are not, but
  /// cannot save them.
  void hear_from(const LogHistory& history, Offset saved);
  /// The log's start that counts as the first after the latest restore of everything, or null.
  const LogStart* start_after_restore(const LogHistory& history) const;

  /// A new start's id must be above this, however slow its clock is, or its break would count as reported already.
  std::uint64_t latest_known_break() const {
    return std::max({timeline(), membership_.last_reported_break, membership_.last_break_of_streams});
  }
  /// For LogStart::names_kept_from.
  std::uint64_t names_kept_from(LogId log) const;
  /// Whether the membership has yet to say that names are lost, because of the timeline or of this log.
  bool has_unreported_loss(LogId log, const LogHistory& history) const;
  /// The id of the log's latest break whose lost names still have their bindings, or zero.
  std::uint64_t break_that_kept_names(LogId log, const LogHistory& history) const;
  /// Whether a name that the log does not know may be one that it has lost. `binding` is empty if none has been read.
  bool may_have_lost_name(LogId log, const LogHistory& history, std::optional<KnownBreaks> binding) const;
  /// Whether sessions' names have been lost since a binding was written, and no operator has cleared that.
  bool has_lost_sessions_since(KnownBreaks binding) const;
  /// Whether a stream that was restarted from nothing at that revision of the directory still makes names suspect.
  bool is_reset_uncleared(std::uint64_t revision) const { return revision >= membership_.publishers_cleared_at; }

  bool is_timeline_unreported() const;
  /// The id of a saved break of the log, if names are lost with it and the membership does not say so yet, or zero.
  std::uint64_t unreported_break(LogId log, const LogHistory& history, Offset saved) const;
  // These two make the membership say so. `now` is the directory's revision.
  void report_timeline(Membership& next, std::uint64_t now) const;
  static void report_break(Membership& next, LogId log, std::uint64_t start, std::uint64_t now);

 private:
  std::uint64_t timeline_begun_by(const LogHistory& history, Offset saved) const;
  std::uint64_t last_reported_break(LogId log) const;

  const Membership& membership_;
  const NameListing& listing_;
  std::uint64_t heard_ = 0;
};

}  // namespace weir
