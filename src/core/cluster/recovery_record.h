#pragma once

#include "base/offset.h"
#include "core/cluster/membership.h"

namespace weir {

/// What a placement says of an operator's latest order to recover the log. It is written before the order acts, and
/// before each range of entries is given up, so no disk ever has to guess how far a recovery came.
struct RecoveryRecord {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 60};
  std::uint64_t order = 0;  ///< The order's random id. Zero if there has been none, or it was cancelled.
  /// The order is for a takeover, which has yet to be placed. Meanwhile no other broker may propose holders.
  bool is_pending = false;
  /// The highest epoch that has been reserved. A pending order's mark is the only entry of that epoch, so an offset
  /// says which order made it. This never falls, and every later placement has a higher epoch.
  Epoch epoch = 0;
  Offset saved = 0;     ///< The most that a copy in reach knew to be saved. The order may erase that from its disk.
  Offset compared = 0;  ///< The head of the best copy that the order has taken into account.
  /// The latest range that has been given up.
  Offset lost_after = 0, lost_through = 0;
  BrokerId from = kNoBroker;  ///< The broker from whose copy the log is to go on. None if it is to start empty.
  /// etcd may have lost a later placement of this session group, so the copy may lack sessions. That counts as a reset.
  bool may_be_stale = false;
  bool is_of_a_restore = false;  ///< See RecoveryOrder. It outlasts a cancellation.
  bool voids_filters = false;    ///< See LogStart.

  /// Whether only another order can now replace this one. Until then, a broker with a better copy cancels it.
  bool is_final() const { return is_pending && lost_through != 0; }
  bool gives_up(Offset after, Offset through) const { return lost_after <= after && through <= lost_through; }
  /// What is final stays pending, with no order to carry it out.
  RecoveryRecord cancelled() const {
    RecoveryRecord next = *this;
    next.order = 0;
    next.is_pending = is_final();
    return next;
  }
};

}  // namespace weir
