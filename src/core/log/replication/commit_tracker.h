#pragma once

#include <deque>
#include <functional>

#include "core/log/replication/messages.h"
#include "core/log/settings.h"
#include "core/log/storage/replica_storage.h"

namespace weir {

/// Works out how much of a primary's log is committed, and acknowledges entries to their writers. A Replica
/// has one for as long as it leads, through any number of epochs. Entries that are still unacknowledged when it is
/// destroyed are never acknowledged.
///
/// An entry commits only once it is saved, which is on both disks. With one, that disk could be lost as the other
/// holder crashes. The log would then forget an event that subscribers already have, and its publisher would send it
/// again, to a new place in the order.
class CommitTracker {
 public:
  explicit CommitTracker(ReplicaStorage& storage) : settings_(storage.services().context.settings), storage_(storage) {}

  /// Call it for each entry that the primary appends. `saved` is called once the entry may be acknowledged.
  void on_appended(Offset offset, std::size_t bytes, std::function<void()> saved);
  /// Nothing more commits until the followers hold this entry, which is the first of a new epoch.
  void begin_epoch(Offset first_entry) { epoch_start_ = first_entry; }
  /// `followers` is the least progress of all that could be the backup. `round` is the latest that the primary began.
  void advance(replication::Progress followers, std::uint64_t round);

  Offset committed() const { return local_log().saved(); }
  /// The latest round of probes that the followers have answered.
  std::uint64_t confirmed() const { return confirmed_; }
  std::size_t unsaved_bytes() const { return unsaved_bytes_; }
  /// Whether so much is unsaved that writers should be held back.
  bool is_congested() const {
    return unsaved_bytes_ > settings_[setting::unsaved_bytes] && unsaved_.size() >= kEntriesAlwaysAllowed;
  }
  void check_invariants() const;

 private:
  /// So many entries may be unsaved however large they are, or a log would save only one in each round trip.
  static constexpr std::size_t kEntriesAlwaysAllowed = 8;

  struct Unsaved {
    Offset offset;
    std::size_t bytes;
    std::function<void()> saved;
  };

  LocalLog& local_log() const { return storage_.local_log(); }
  void acknowledge();

  const Settings& settings_;
  ReplicaStorage& storage_;
  Offset epoch_start_ = 0;
  std::uint64_t confirmed_ = 0;
  std::deque<Unsaved> unsaved_;
  std::size_t unsaved_bytes_ = 0;
};

}  // namespace weir
