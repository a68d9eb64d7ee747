#include "core/log/storage/repairer.h"

#include "core/cluster/settings.h"

namespace weir {

/// How much is copied for each flush, so that new entries are not held up for long.
constexpr std::uint64_t kChunksAtOnce = 4;

void Repairer::work() {
  if (!local_log_.is_damaged()) {
    if (std::exchange(is_under_way_, false)) written_ = journal_.written();
    is_stuck_ = false;
    local_log_.set_unreadable({});
    passed_ = not_found_ = 0;
    return;
  }
  is_under_way_ = true;
  if (const std::optional<LocalLog::Hole>& asked_for = local_log_.unreadable()) {
    if (context_.clock.now < give_up_at_) return;
    // An entry that no copy can supply must not hold up the repair of the others.
    not_found_ = asked_for->newest;
    is_stuck_ = true;
    local_log_.set_unreadable({});
  }
  if (written_ <= journal_.flushed() && context_.clock.now >= next_attempt_) copy_entries();
}

void Repairer::copy_entries() {
  for (std::uint64_t bytes = 0; bytes < kChunksAtOnce * context_.settings[setting::chunk_bytes];) {
    const std::optional<LocalLog::Entry> entry = local_log_.next_to_repair(passed_);
    if (!entry) {
      if (passed_ != 0) next_attempt_ = context_.clock.now + context_.settings[setting::heartbeat_timeout];
      passed_ = not_found_ = 0;
      return;
    }
    if (!local_log_.fetch(*entry)) return;
    if (local_log_.rewrite(*entry)) {
      written_ = journal_.written();
      bytes += entry->location.length;
    } else if (entry->offset == not_found_) {
      passed_ = entry->offset;
    } else {
      return ask_for(*entry);
    }
  }
}

/// Asks for the unreadable entries that follow it too, since a whole file may be gone.
void Repairer::ask_for(const LocalLog::Entry& first) {
  LocalLog::Hole hole{first.previous, first.offset};
  for (std::uint64_t bytes = first.location.length; bytes < context_.settings[setting::chunk_bytes];) {
    const std::optional<LocalLog::Entry> next = local_log_.next_to_repair(hole.newest);
    if (!next || next->previous != hole.newest || next->offset == not_found_) break;
    if (!local_log_.fetch(*next) || local_log_.try_body(*next)) break;
    hole.newest = next->offset;
    bytes += next->location.length;
  }
  local_log_.set_unreadable(hole);
  written_ = journal_.written();  // This covers the entries that were fetched last.
  give_up_at_ = context_.clock.now + 4 * context_.settings[setting::heartbeat_timeout];
}

}  // namespace weir
