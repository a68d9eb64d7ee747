// What is different about the changes with which a process accepts a gap. They take the ChangePipeline's usual steps,
// while the session is `at_gap`, and all take effect at its stored offsets. opening/gap_acceptance.h has the whole
// procedure.

#pragma once

#include <span>

#include "core/edge/sessions/session_group.h"

namespace weir::gap_filters {

/// Whether the session's process is accepting its gap, and the stored filters may be owed events beyond those offsets.
bool is_short_of_gap(const Session& session, const Offsets& reached);

/// The admitted changes that may be opened next. The first batch drops the stored filters, so it waits until it is
/// full.
std::span<const ChangePtr> next_batch(const Session& session);

/// Returns why the gap cannot be accepted with that batch. A refused filter could never be given the events since the
/// gap, so the session does not go on without it.
Error check(const Session& session, std::span<const ChangePtr> batch);

/// Writes what must precede the batch in its entry. Returns true if its changes are to be stored and left unanswered,
/// since they want snapshots. Those cannot be had as of the gap, so the client sends the changes again once the session
/// is under way.
bool begin_logging(const Session& session, std::span<const ChangePtr> batch);

}  // namespace weir::gap_filters
