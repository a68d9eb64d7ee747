#include "gateway/stomp/progress.h"

namespace weir::stomp {
namespace {
/// Beyond this many, checkpoints are folded into the latest, which stands for them all.
constexpr std::size_t kMostMarks = 1024;
}  // namespace

void Progress::on_forwarded(const std::string& message_id) {
  if (mode_ == AckMode::automatic) return;
  window_.push_back(message_id);
  unacknowledged_.emplace(window_.back(), finished_ + window_.size() - 1);
}

void Progress::on_checkpoint(Checkpoint checkpoint, std::uint64_t bytes_written) {
  if (has_dropped_) return;
  if (marks_.size() == kMostMarks) marks_.pop_back();
  marks_.push_back({checkpoint, finished_ + window_.size(), mode_ == AckMode::automatic ? bytes_written : 0});
}

void Progress::on_acknowledged(const std::string& message_id) {
  const auto found = unacknowledged_.find(message_id);
  if (found == unacknowledged_.end()) return;
  const std::uint64_t covered = mode_ == AckMode::cumulative ? found->second : 0;
  unacknowledged_.erase(found);
  for (; !window_.empty() && (finished_ < covered || !unacknowledged_.contains(window_.front())); ++finished_) {
    unacknowledged_.erase(window_.front());
    window_.pop_front();
  }
}

std::optional<Checkpoint> Progress::take_safe(std::uint64_t bytes_sent) {
  std::optional<Checkpoint> safe;
  for (; !marks_.empty() && marks_.front().messages <= finished_ && marks_.front().bytes <= bytes_sent;
       marks_.pop_front())
    safe = marks_.front().checkpoint;
  return safe;
}

}  // namespace weir::stomp
