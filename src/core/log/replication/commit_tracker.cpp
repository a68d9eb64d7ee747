#include "core/log/replication/commit_tracker.h"

#include "base/check.h"

namespace weir {

using replication::Progress;

void CommitTracker::on_appended(Offset offset, std::size_t bytes, std::function<void()> saved) {
  unsaved_.push_back({offset, bytes + sizeof(Unsaved), std::move(saved)});
  unsaved_bytes_ += unsaved_.back().bytes;
}

void CommitTracker::advance(Progress followers, std::uint64_t round) {
  const PlantedBugs& planted = settings_.planted;
  if (planted.acknowledge_with_one_copy) followers.head = followers.flushed = local_log().head();
  if (planted.answer_fence_without_backup) confirmed_ = round;

  // As in Raft, only an entry of this epoch commits by being held twice. Earlier entries commit along with it.
  if (const Offset held = std::min({followers.head, followers.flushed, storage_.flushed()}); held >= epoch_start_) {
    local_log().note_saved(held);
    confirmed_ = std::max(confirmed_, followers.round);
  }

  WEIR_CHECK(committed() <= local_log().head());
  WEIR_CHECK(confirmed_ <= round);
  acknowledge();
}

void CommitTracker::acknowledge() {
  while (!unsaved_.empty() && unsaved_.front().offset <= committed()) {
    const Unsaved entry = std::move(unsaved_.front());
    unsaved_.pop_front();
    unsaved_bytes_ -= entry.bytes;
    if (entry.saved) entry.saved();
  }
}

void CommitTracker::check_invariants() const {
  WEIR_CHECK(unsaved_.empty() == (unsaved_bytes_ == 0));
  WEIR_CHECK(unsaved_.empty() ? local_log().saved() == local_log().head()
                              : unsaved_.back().offset == local_log().head());
}

}  // namespace weir
