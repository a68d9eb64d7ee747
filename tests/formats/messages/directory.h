#pragma once

#include "core/broker/binding_audit.h"
#include "core/broker/clients/deleted_ranks.h"
#include "core/broker/clients/name_binding.h"
#include "core/directory/holder_record.h"
#include "core/directory/keys.h"
#include "core/directory/latest_starts.h"
#include "core/log/placement/saved_marks.h"

namespace weir {

/// The messages of directory.proto.
template <class Visit>
void for_each_directory_message(Visit&& visit) {
  visit("weir.directory.Root", directory::Root{});
  visit("weir.directory.RebuildOrder", directory::RebuildOrder{});
  visit("weir.directory.LatestStarts", directory::LatestStarts{});
  visit("weir.directory.Membership", Membership{});
  visit("weir.directory.Holder", directory::Holder{});
  visit("weir.directory.Placement", Placement{});
  visit("weir.directory.SavedMarks", SavedMarks{});
  visit("weir.directory.NameBinding", NameBinding{});
  visit("weir.directory.RankedDeletion", DeletedRanks::Deletion{});
  visit("weir.directory.DeletedRanks", DeletedRanks{});
  visit("weir.directory.Tombstone", DeletedSessions::Tombstone{});
  visit("weir.directory.DeletedSessions", DeletedSessions{});
  visit("weir.directory.Tenant", Tenant{});
}

}  // namespace weir
