#include "gateway/stomp/ack_tracker.h"

namespace weir::stomp {
namespace {
/// Beyond this many, checkpoints are folded into the latest, which stands for them all.
constexpr std::size_t kMostCheckpoints = 1024;
}  // namespace

void AckTracker::on_forwarded(const std::string& message_id, std::uint64_t bytes_written) {
  if (mode_ == AckMode::automatic) {
    last_automatic_end_ = bytes_written;
    return consumed_.add(message_id);
  }
  window_.push_back(message_id);
  unacknowledged_.emplace(window_.back(), finished_ + window_.size() - 1);
}

void AckTracker::give_up() {
  on_dropped();
  unacknowledged_ = decltype(unacknowledged_)();
  window_.clear();
}

void AckTracker::on_checkpoint(Checkpoint checkpoint, std::uint64_t bytes_written) {
  if (has_dropped_) return;
  if (checkpoints_.size() == kMostCheckpoints) checkpoints_.pop_back();
  checkpoints_.push_back({checkpoint, finished_ + window_.size(), mode_ == AckMode::automatic ? bytes_written : 0});
}

void AckTracker::on_acknowledged(const std::string& message_id) {
  const auto found = unacknowledged_.find(message_id);
  if (found == unacknowledged_.end()) return;
  const std::uint64_t covered = mode_ == AckMode::cumulative ? found->second : 0;
  unacknowledged_.erase(found);
  for (; !window_.empty() && (finished_ < covered || !unacknowledged_.contains(window_.front())); ++finished_) {
    unacknowledged_.erase(window_.front());
    consumed_.add(window_.front());
    window_.pop_front();
  }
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
