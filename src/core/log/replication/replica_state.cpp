#include "core/log/replication/replica_state.h"

#include <fmt/format.h>

namespace weir {

using namespace replica_state;

bool ReplicaState::is_trusted() const {
  if (const auto* following = std::get_if<Following>(&present_)) return following->is_trusted;
  return is<TakingOver>() || is<Leading>();
}

std::optional<std::uint32_t> ReplicaState::forced_reset_count() const {
  return is<TakingOver>() ? std::get<TakingOver>(present_).forced_reset_count : std::nullopt;
}

/// A backup that has no room for the history cannot lead when its primary is lost. But it is trusted, so it can do as a
/// primary does in a handover: bring a learner into sync, and propose that one as the primary and itself as the backup.
/// The learner must first have a complete copy, for which it fetches the history from whoever has it.
bool ReplicaState::is_passing_log_on() const {
  return is<TakingOver>() && !forced_reset_count() && !storage_.local_log().is_complete();
}

bool ReplicaState::is_disk_nearly_full() const {
  return storage_.services().journal.is_nearly_full() || (backup() && backup()->progress().disk_nearly_full);
}

void ReplicaState::notice(std::string_view what, std::string_view detail) const {
  context_.telemetry.notice(what, fmt::format("{} at epoch {}{}{}", context_.cluster.membership.name_of(storage_.id()),
                                              placement.epoch, detail.empty() ? "" : ": ", detail));
}

}  // namespace weir
