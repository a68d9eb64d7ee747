#pragma once

#include <array>
#include <vector>

#include "core/log/copy.h"
#include "core/log/messages.h"

namespace weir {

/// Fetches the older entries that a copy lacks, newest first and a chunk at a time. Any holder will do, however stale:
/// an entry at the offset that we ask for can only be the right one.
class Backfill {
 public:
  explicit Backfill(Copy& copy) : copy_(copy) {}

  /// Asks the first of `holders` that is up and has not just come back empty-handed. A slow disk is asked last.
  void work(std::array<BrokerId, 2> holders);
  void on(Link from, const replication::Fetch& fetch);
  void on(Link from, const replication::Fetched& fetched);

  /// Whether that broker has said that it lacks what we need next.
  bool was_refused_by(BrokerId holder) const;

 private:
  struct Refusal {
    BrokerId holder;
    Offset offset;
    Instant at;
  };

  Copy& copy_;
  Link asked_;
  Offset asked_for_ = 0;
  Instant ask_again_at_;
  std::vector<Refusal> refusals_;
};

}  // namespace weir
