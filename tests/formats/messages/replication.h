#pragma once

#include "core/log/replication/messages.h"

namespace weir {

/// The messages of replication.proto.
template <class Visit>
void for_each_replication_message(Visit&& visit) {
  visit("weir.replication.Invite", replication::Invite{});
  visit("weir.replication.Accept", replication::Accept{});
  visit("weir.replication.SnapshotPart", replication::SnapshotPart{});
  visit("weir.replication.SnapshotAck", replication::SnapshotAck{});
  visit("weir.replication.Begin", replication::Begin{});
  visit("weir.replication.Append", replication::Append{});
  visit("weir.replication.Probe", replication::Probe{});
  visit("weir.replication.Progress", replication::Progress{});
  visit("weir.replication.Unpair", replication::Unpair{});
  visit("weir.replication.PlacementUpdate", replication::PlacementUpdate{});
  visit("weir.replication.CopyReport", replication::CopyReport{});
  visit("weir.replication.DiscardCopy", replication::DiscardCopy{});
  visit("weir.replication.KeptMark", replication::KeptMark{});
  visit("weir.replication.Fetch", replication::Fetch{});
  visit("weir.replication.Fetched", replication::Fetched{});
}

}  // namespace weir
