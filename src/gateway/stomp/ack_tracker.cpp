#include "gateway/stomp/ack_tracker.h"

#include "gateway/stomp/frame.h"

namespace weir::stomp {
namespace {
/// Beyond this many, checkpoints are folded into the latest, which stands for them all.
constexpr std::size_t kMostCheckpoints = 1024;
constexpr std::size_t kLeastToCompact = 1024;

bool covers(const Bookmark& bookmark, Bytes message_id) {
  const std::size_t colon = message_id.rfind(':');
  return bookmark.covers(message_id.substr(0, colon), read_count(message_id.substr(colon + 1)).value_or(0));
}
}  // namespace

void AckTracker::on_forwarded(const std::string& message_id, std::uint64_t bytes_written) {
  if (mode_ == AckMode::automatic) {
    last_automatic_end_ = bytes_written;
    return consumed_.add(message_id);
  }
  window_.push_back({message_id, forwarded_});
  unacknowledged_.emplace(window_.back().id, forwarded_);
  ++forwarded_;
}

void AckTracker::on_spared(std::string message_id) {
  if (has_dropped_) return;
  spared_.push_back({std::move(message_id), forwarded_});
  consume_spared();
}

void AckTracker::consume_spared() {
  for (; !spared_.empty() && spared_.front().place <= finished_; spared_.pop_front())
    if (!covers(consumed_, spared_.front().id)) consumed_.add(spared_.front().id);
}

void AckTracker::give_up() {
  on_dropped();
  unacknowledged_ = decltype(unacknowledged_)();
  window_.clear();
}

void AckTracker::on_checkpoint(Checkpoint checkpoint, std::uint64_t bytes_written) {
  if (has_dropped_) return;
  if (checkpoints_.size() == kMostCheckpoints) checkpoints_.pop_back();
  checkpoints_.push_back({checkpoint, forwarded_, mode_ == AckMode::automatic ? bytes_written : 0});
}

void AckTracker::on_acknowledged(const std::string& message_id) {
  const auto found = unacknowledged_.find(message_id);
  if (found == unacknowledged_.end()) return;
  const std::uint64_t covered = mode_ == AckMode::cumulative ? found->second : 0;
  unacknowledged_.erase(found);
  while (!window_.empty() && (finished_ < covered || !unacknowledged_.contains(window_.front().id))) {
    unacknowledged_.erase(window_.front().id);
    consumed_.add(window_.front().id);
    window_.pop_front();
    finished_ = window_.empty() ? forwarded_ : window_.front().place;
  }
  consume_spared();
  compacted_size_ = std::min(compacted_size_, window_.size());
  if (window_.size() > 2 * std::max(compacted_size_, outstanding()) + kLeastToCompact) compact();
}

bool AckTracker::is_beyond_a_gap(Bytes message_id) const { return skipped() && !covers(consumed_, message_id); }

/// A run of acknowledged messages leaves the window all at once, and the bookmark then needs only the last from each
/// publisher. So the window stays small however many messages pass one that is unacknowledged.
void AckTracker::compact() {
  Bookmark later_in_run;
  for (auto at = window_.end(); at != window_.begin();) {
    --at;
    const Bytes id = at->id;
    if (unacknowledged_.contains(id)) {
      later_in_run = {};
    } else if (covers(later_in_run, id)) {
      at = window_.erase(at);
    } else {
      later_in_run.add(id);
    }
  }
  compacted_size_ = window_.size();
}

std::optional<Checkpoint> AckTracker::take_safe(std::uint64_t bytes_delivered) {
  std::optional<Checkpoint> safe;
  for (; !checkpoints_.empty() && checkpoints_.front().messages <= finished_ &&
         checkpoints_.front().bytes <= bytes_delivered;
       checkpoints_.pop_front())
    safe = checkpoints_.front().checkpoint;
  return safe;
}

}  // namespace weir::stomp
