#include "core/tenant/load_shedder.h"

#include <algorithm>

namespace weir {
namespace {

constexpr Duration kShortestPause = 1s, kLongestPause = 1min;
/// A tenant that has been back for this long starts again with the shortest pause.
constexpr Duration kForgottenAfter = 1min;

}  // namespace

std::string LoadShedder::Shed::reason() const {
  const std::string why = cause == Cause::memory
                              ? "the broker is short of memory, and this tenant holds the most there or lately did"
                              : "matching one event against this tenant's filters takes too long";
  if (stage == Stage::refused) return why + ", so it may add nothing for now";
  return why + ", so its sessions are disconnected for a while; they will lose nothing";
}

const LoadShedder::Shed* LoadShedder::find(std::string_view tenant) const {
  const auto found = shed_.find(tenant);
  return found == shed_.end() ? nullptr : &found->second;
}

bool LoadShedder::is_unloaded(std::string_view tenant) const {
  const Shed* shed = find(tenant);
  return shed && shed->stage == Stage::unloaded;
}

void LoadShedder::on_reading(Reading reading, const Weights& weights, Instant now) {
  reading_ = reading;
  // Refusals end a little below where they begin, so that they do not come and go with every reading.
  const bool has_room = !Reading{reading.used + reading.limit / 20, reading.limit}.is_near_limit();
  std::erase_if(shed_, [&](const auto& entry) {
    return entry.second.stage == Stage::refused ? has_room : now >= entry.second.until;
  });
  if (!reading.is_near_limit()) return;
  // Do not shed another tenant for memory that is still being freed for the last one.
  if (now < settled_at_ && reading.used <= used_at_last_unloading_ + reading.limit / 20) return;

  const Weights::value_type* heaviest = nullptr;
  std::uint64_t total = 0;
  for (const auto& weight : weights) {
    if (is_unloaded(weight.first)) continue;
    total += weight.second;
    if (weight.second > (heaviest ? heaviest->second : 0)) heaviest = &weight;
  }
  if (!heaviest || total < least_share_ * reading.limit) return;

  // The memory of a tenant that was unloaded can linger, and its weight takes a moment to rise again when it returns.
  const bool is_outweighed = now < last_unloaded_.suspect_until && heaviest->second < last_unloaded_.weight;
  const auto returned = weights.find(last_unloaded_.tenant);
  const bool has_returned = returned != weights.end() && returned->second > 0 && !is_unloaded(returned->first);
  const std::string& tenant = is_outweighed && has_returned ? returned->first : heaviest->first;
  if (reading.is_over_limit()) {
    unload(tenant, Cause::memory, now);
    used_at_last_unloading_ = reading.used;
    settled_at_ = now + failback_delay_;
    if (!is_outweighed) last_unloaded_ = {tenant, heaviest->second, find(tenant)->until + kForgottenAfter};
  } else if ((has_returned || !is_outweighed) && shed_.try_emplace(tenant).second) {
    newly_shed_.push_back(tenant);
  }
}

void LoadShedder::on_matching_overload(const std::string& tenant, Instant now) {
  if (!is_unloaded(tenant)) unload(tenant, Cause::matching, now);
}

void LoadShedder::unload(const std::string& tenant, Cause cause, Instant now) {
  History& history = histories_[tenant];
  if (now > history.returned + kForgottenAfter) history.pause = {};
  history.pause = std::min(std::max({2 * history.pause, failback_delay_, kShortestPause}), kLongestPause);
  history.returned = now + history.pause;
  shed_[tenant] = {Stage::unloaded, cause, history.returned};
  newly_shed_.push_back(tenant);
}

}  // namespace weir
