// Provisional answers. A check, a founding or a rebuild can wait for brokers that are gone until an operator gives them
// up, and the operator's credential is itself kept in the directory. So the guard can answer a read with the best that
// is known without those brokers. It first hears from every broker in reach, since its own disk and etcd may both be
// old.

#include <fmt/format.h>

#include "core/cluster/settings.h"
#include "core/directory/guard.h"

namespace weir::directory {

void Guard::get_or_provisional(std::string key, Done done) {
  const bool is_held_up = state_ == State::rebuilding || (state_ == State::checking && poll_.is_overdue());
  if (!is_held_up || !is_enrolled()) return get(std::move(key), std::move(done));
  provisional_.add(context_.clock.now, 0, [=, this](bool is_valid) {
    if (!is_valid) return done({});
    const auto saved = local_.values().find(key);
    read_provisionally(key, generation(), saved == local_.values().end() ? Value{} : saved->second, done);
  });
  context_.clock.wake_at(context_.clock.now);
}

void Guard::release_provisional_reads() {
  if (provisional_.empty() || (rebuild_ && !rebuild_->has_looked_for_others())) return;
  const std::vector<std::string> unheard = unheard_brokers();
  // This wait is for a broker that reaches etcd but not this one. It needs time to notice a loss and do its part.
  const Duration waited = context_.clock.now - waiting_since_;
  if (waited < context_.settings[setting::failback_delay]) return;
  // A broker of another cluster shows that the empty disk and the empty etcd are a loss. It may know of revocations,
  // but cannot be asked.
  if (is_founding_ && peers_.has_met_another_cluster()) {
    if (std::exchange(has_reported_unheard_, true)) return;
    return context_.telemetry.notice(
        "credentials_unchecked",
        "nobody is admitted here, because a broker has the data of an earlier cluster; let "
        "that broker reach etcd, or stop it and restart this one");
  }
  if (unheard.empty()) return provisional_.release_all(true);
  if (rebuild_ && waited >= 2 * context_.settings[setting::failback_delay] &&
      !std::exchange(has_reported_unheard_, true)) {
    context_.telemetry.notice(
        "credentials_unchecked",
        fmt::format("the operator is admitted here once these brokers have done their part of the rebuild, or are "
                    "stopped: {}",
                    listed(unheard)));
  }
}

/// Calls the brokers that may know more than etcd is known to have, and returns those that are not out of reach.
std::vector<std::string> Guard::unheard_brokers() {
  std::vector<std::string> unheard;
  if (rebuild_) {
    unheard = rebuild_->waiting_for();
  } else {
    const std::vector<BrokerId> silent = members_yet_to_reply();
    poll_.ask(silent);
    unheard = names_of(silent);
  }
  std::erase_if(unheard, [this](const std::string& broker) { return is_out_of_reach(broker); });
  return unheard;
}

/// Reads the key in this broker's generation and in the next, which a rebuild may be writing. Both reads require the
/// newest write of the brokers that have been heard from, so they fail if etcd lacks something that one of those knows.
void Guard::read_provisionally(const std::string& key, std::uint64_t from_generation, Value newest, Done done) {
  const Store::WriteId& heard = rebuild_ ? rebuild_->newest_write() : required();
  store_.get(prefix_of(from_generation) + key, heard, [=, this, since = waiting_since_](const Store::Answer& stored) {
    const bool has_changed = since != waiting_since_ || (rebuild_ && !rebuild_->has_looked_for_others());
    if (!stored.reached || stored.lacks_required || has_changed) return done({});
    const Value value = std::max(newest, value_from(from_generation, stored.value),
                                 [](const Value& one, const Value& other) { return one.revision < other.revision; });
    if (from_generation == generation()) return read_provisionally(key, from_generation + 1, value, done);
    done({.reached = true, .value = value, .is_provisional = true});
  });
}

}  // namespace weir::directory
