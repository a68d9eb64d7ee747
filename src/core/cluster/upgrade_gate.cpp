#include "core/cluster/upgrade_gate.h"

#include <fmt/format.h>

namespace weir {
namespace {

constexpr Duration kLongestCalls = 3 * kLongestRoundTrip, kBetweenCalls = 500ms, kBetweenNotices = 60s;

}  // namespace

void UpgradeGate::call_peers() {
  deadline_ = context_.clock.now + kLongestCalls;
  for (std::uint32_t id = 0; id < membership_.members.size(); ++id) {
    const Member& member = membership_.members[id];
    if (member.name == own_name_ || member.retired || member.peer_address.empty()) continue;
    calls_.try_emplace(member.name, context_, &network_).first->second.call(membership_, BrokerId{id});
  }
}

bool UpgradeGate::try_to_open() {
  const Instant now = context_.clock.now;
  if (now < next_calls_) return false;
  if (calls_.empty()) call_peers();
  std::vector<std::string> incompatible;
  bool can_link = false, is_calling = false;
  for (const auto& [name, call] : calls_) {
    is_calling |= call.is_calling();
    if (!call.was_answered()) continue;
    if (wire::highest_common(wire::kPeerVersions, call.versions()))
      can_link = true;
    else
      incompatible.push_back(fmt::format("{} speaks {}", name, call.versions().text()));
  }
  if (!can_link && is_calling && now < deadline_) return false;
  for (auto& [name, call] : calls_) call.hang_up();
  calls_.clear();
  if (can_link || incompatible.empty()) return true;

  next_calls_ = now + kBetweenCalls;
  if (now < next_notice_) return false;
  next_notice_ = now + kBetweenNotices;
  context_.telemetry.notice(
      "peer_incompatible",
      fmt::format("{} of the peer protocol, and this broker {}. It waits, and leaves its data folder as it is, until "
                  "they are stopped. Upgrade all brokers at once, or start the earlier release here again",
                  fmt::join(incompatible, " and "), wire::kPeerVersions.text()));
  return false;
}

HolderProbe* UpgradeGate::call_on(ConnectionId connection) {
  for (auto& [name, call] : calls_)
    if (call.owns(connection)) return &call;
  return nullptr;
}

}  // namespace weir
