#include "core/log/commit_tracker.h"

#include "base/check.h"

namespace weir {

using replication::Progress;

void CommitTracker::on_appended(Offset offset, std::size_t bytes, std::function<void()> saved) {
  unsaved_.push_back({offset, bytes + sizeof(Unsaved), std::move(saved)});
  unsaved_bytes_ += unsaved_.back().bytes;
}

/// By default an entry commits only once it is on both disks. With one, that disk could be lost as the other holder
/// crashes. The log would then forget an event that subscribers and edges already have, and its publisher would send it
/// again, to a new place in the order.
Offset CommitTracker::durable_enough(const Progress& partners) const {
  if (settings_.acknowledge_before_flush || settings_.flushes_before_delivery == 0) return local_log().head();
  if (settings_.flushes_before_delivery == 2) return std::min(storage_.flushed(), partners.flushed);
  return std::max(storage_.flushed(), partners.complete ? partners.flushed : 0);
}

void CommitTracker::advance(Progress followers, std::uint64_t round) {
  const PlantedBugs& planted = settings_.planted;
  if (planted.acknowledge_with_one_copy) followers.head = followers.flushed = local_log().head();
  if (planted.answer_fence_without_backup) confirmed_ = round;

  // As in Raft, only an entry of this epoch commits by being held twice. Earlier entries commit along with it.
  if (const Offset held = std::min(followers.head, durable_enough(followers)); held >= epoch_start_) {
    committed_ = std::max(committed_, held);
    confirmed_ = std::max(confirmed_, followers.round);
  }
  const Offset flushed = std::min({followers.flushed, storage_.flushed(), committed_});
  if (flushed >= epoch_start_) local_log().note_saved(flushed);

  WEIR_CHECK(local_log().saved() <= committed_ && committed_ <= local_log().head());
  WEIR_CHECK(confirmed_ <= round);
  acknowledge();
}

/// An entry counts as unsaved until it is on both disks, even if it was acknowledged sooner, and nothing is
/// acknowledged early while there is too much of that. This is what holds writers back, and so bounds memory, while a
/// disk hangs.
void CommitTracker::acknowledge() {
  const bool is_early = settings_.acknowledge_before_flush && !is_congested();
  const Offset acknowledged = is_early ? committed_ : local_log().saved();
  while (acknowledged_early_ < unsaved_.size() && unsaved_[acknowledged_early_].offset <= acknowledged) {
    const std::function<void()> saved = std::exchange(unsaved_[acknowledged_early_++].saved, {});
    if (saved) saved();
  }
  for (; acknowledged_early_ > 0 && unsaved_.front().offset <= local_log().saved(); --acknowledged_early_) {
    unsaved_bytes_ -= unsaved_.front().bytes;
    unsaved_.pop_front();
  }
}

void CommitTracker::check_invariants() const {
  WEIR_CHECK(unsaved_.empty() == (unsaved_bytes_ == 0));
  WEIR_CHECK(unsaved_.empty() ? local_log().saved() == local_log().head()
                              : unsaved_.back().offset == local_log().head());
}

}  // namespace weir
