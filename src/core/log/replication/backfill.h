#pragma once

#include <array>
#include <map>
#include <vector>

#include "core/log/journal/write_allowance.h"
#include "core/log/replication/messages.h"
#include "core/log/storage/replica_storage.h"

namespace weir {

/// Fetches the entries that a copy lacks or cannot read, newest first and a chunk at a time, and answers other brokers'
/// requests for them. A Replica owns it. Any holder may be asked, however stale its copy is, because no offset is ever
/// used for two different entries.
///
/// A history that would not fit on the disk is not fetched, since a part of it would be of no use and would only fill
/// the disk. We ask again from time to time, because the log may be trimmed or room be made.
class Backfill {
 public:
  explicit Backfill(ReplicaStorage& storage) : storage_(storage) {}

  /// Asks the first of `holders` that is up and has not said that it lacks the entries, and failing those every other
  /// broker. A slow disk is asked last.
  void work(std::array<BrokerId, 2> holders);
  void on(Link from, const replication::Fetch& fetch);
  void on(Link from, const replication::Fetched& fetched);

  /// Whether that broker has said that it lacks what we need next.
  bool was_refused_by(BrokerId holder) const;
  /// Whether every broker has said so, or is down.
  bool has_asked_everyone() const;
  /// The newest entry below that one which each of them has, or zero.
  std::map<BrokerId, Offset> newest_below_elsewhere() const;
  /// Whether the copy stays incomplete for want of room.
  bool lacks_room() const { return stopped_at_ == storage_.local_log().start() && !storage_.local_log().is_complete(); }
  /// Forgets that it lacked room, if that is not a recent finding. A copy that follows nobody does not ask again.
  void forget_old_lack_of_room() {
    if (storage_.services().context.clock.now >= ask_again_at_) stopped_at_ = 0;
  }

 private:
  struct Refusal {
    BrokerId holder;
    Offset offset;
    Instant at;
    Offset newest_below;
  };

  bool has_room_for(const replication::Fetched& fetched) const;
  void lower_target(BrokerId partner);
  /// Returns no link if nobody is to be asked now.
  Link choose_whom_to_ask(std::array<BrokerId, 2> holders);

  ReplicaStorage& storage_;
  WriteAllowance allowance_{storage_.services().journal, storage_.services().context.settings};
  BrokerId found_on_ = kNoBroker;  ///< The broker that the latest search of all brokers came to.
  Offset sought_in_vain_ = 0;
  Offset stopped_at_ = 0;  ///< Where the copy started when there was last no room for the rest.
  Link asked_;
  Offset asked_for_ = 0;
  Instant ask_again_at_, lower_target_at_;
  std::vector<Refusal> refusals_;
};

}  // namespace weir
