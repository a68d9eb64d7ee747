#pragma once

#include "core/edge/sessions/session_table.h"

namespace weir {

/// The messages of session_log.proto.
template <class Visit>
void for_each_session_log_message(Visit&& visit) {
  visit("weir.session_log.SessionOpened", SessionTable::SessionOpened{});
  visit("weir.session_log.Started", SessionTable::Started{});
  visit("weir.session_log.ReadSince", SessionTable::ReadSince{});
  visit("weir.session_log.Settled", SessionTable::Settled{});
  visit("weir.session_log.TimelineEntered", SessionTable::TimelineEntered{});
  visit("weir.session_log.SnapshotTaken", SessionTable::SnapshotTaken{});
  visit("weir.session_log.ReplayRefused", SessionTable::ReplayRefused{});
  visit("weir.session_log.CurrentOffsets", SessionTable::CurrentOffsets{});
  visit("weir.session_log.OffsetsReached", SessionTable::OffsetsReached{});
  visit("weir.session_log.FilterPut", SessionTable::FilterPut{});
  visit("weir.session_log.FilterRemoved", SessionTable::FilterRemoved{});
  visit("weir.session_log.LeavesWanted", SessionTable::LeavesWanted{});
  visit("weir.session_log.SentThrough", SessionTable::SentThrough{});
  visit("weir.session_log.ReplayStarted", SessionTable::ReplayStarted{});
  visit("weir.session_log.Widened", SessionTable::Widened{});
  visit("weir.session_log.Refused", SessionTable::Refused{});
  visit("weir.session_log.RequestsTaken", SessionTable::RequestsTaken{});
  visit("weir.session_log.Ended", SessionTable::Ended{});
  visit("weir.session_log.Erased", SessionTable::Erased{});
  visit("weir.session_log.FilterCost", SessionTable::FilterCost{});
  visit("weir.session_log.LoadAttempts", SessionTable::LoadAttempts{});
  visit("weir.session_log.CrashReported", SessionTable::CrashReported{});
  visit("weir.session_log.StoppedAtGap", SessionTable::StoppedAtGap{});
  visit("weir.session_log.FilterRun", SessionTable::FilterRun{});
  visit("weir.session_log.Accepting", SessionTable::Accepting{});
  visit("weir.session_log.FiltersDropped", SessionTable::FiltersDropped{});
  visit("weir.session_log.StreamsAtBreak", SessionTable::StreamsAtBreak{});
}

}  // namespace weir
