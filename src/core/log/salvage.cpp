#include "core/log/salvage.h"

#include <algorithm>

#include "base/check.h"

namespace weir {

Salvage::Salvage(ReplicaStorage& storage, const Placement& placement, std::span<const replication::CopyState> copies)
    : storage_(storage), known_{0, placement.saved, storage.local_log().saved_and_applied()} {
  bool has_entries = false;
  for (const replication::CopyState& copy : copies) {
    if (!is_plausible(copy.saved) || !is_plausible(copy.newest)) continue;
    has_entries |= copy.newest != 0;
    known_.insert(copy.saved);
    // No later primary has abandoned an entry of the last epoch.
    if (placement.revision != 0 && epoch_of(copy.newest) == placement.epoch) known_.insert(copy.newest);
  }
  is_possible_ = has_entries && newest() != 0 && !storage.state_machine().placeholder().empty();
}

void Salvage::begin(Epoch epoch, bool is_end_lost) {
  WEIR_CHECK(is_possible_ && epoch > epoch_of(newest()));
  is_end_lost_ = is_end_lost;
  // A count of zero says that the log has been started afresh, and that nothing beyond is owed to its old readers.
  const Offset head = offset_at(epoch, is_end_lost ? 0 : count_of(newest()) + 1);
  LocalLog& local_log = storage_.local_log();
  local_log.note_saved(head);
  local_log.write_aside(newest(), head, is_end_lost ? storage_.state_machine().placeholder() : Bytes());
  const bool is_readable = storage_.receive_snapshot(storage_.state_machine().snapshot_after_loss());
  WEIR_CHECK(is_readable);
  storage_.install_snapshot(head);
}

bool Salvage::skip_gap(const Backfill& backfill) {
  LocalLog& local_log = storage_.local_log();
  const Offset missing = local_log.start();
  // An order to start afresh must work even here, where there is no room for what could have been kept.
  if (is_end_lost_ && backfill.lacks_room()) {
    local_log.trim(missing);
    return true;
  }
  if (local_log.is_complete() || !backfill.has_asked_everyone()) return false;
  const Offset nearest = std::max(local_log.newest_below(missing), backfill.newest_below_elsewhere());
  // Counts go on from one epoch to the next, so the predecessor of an epoch's first entry can be recognised too.
  const bool belongs = epoch_of(nearest) == epoch_of(missing) || count_of(nearest) + 1 == count_of(missing);
  const Offset previous =
      std::max({belongs ? nearest : 0, *std::prev(known_.lower_bound(missing)), local_log.trimmed()});
  local_log.prepend(previous, storage_.state_machine().placeholder());
  return true;
}

}  // namespace weir
