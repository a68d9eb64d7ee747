// Before a broker writes anything into a rebuild, or links to a peer, it compares what it knows of the streams' starts
// with what the others know. A folder that has missed a restore would otherwise put its values in the place of newer
// ones, since the revisions of an abandoned history may be the higher. Any number of such folders may come first, so a
// broker that has just started waits until all have compared. No rebuild could end sooner. tests/model/folders.pml
// models this.

#include "core/cluster/routine_interval.h"
#include "core/cluster/settings.h"
#include "core/directory/folder_check.h"
#include "core/directory/latest_starts.h"
#include "core/directory/rebuild.h"
#include "protocol/directory_value.h"

namespace weir::directory {
namespace {

Membership known_membership(const LocalCopy& local) {
  const auto found = local.values().find(Membership::kKey);
  if (found == local.values().end()) return {};
  return decode_directory_value<Membership>(found->second.bytes).value_or(Membership{});
}

bool is_left_behind_by(const LatestStarts& latest, const std::vector<Placement>& known, const std::string& name) {
  const bool is_member = std::ranges::count(latest.members, name) > 0;
  for (std::size_t stream = 0; stream < std::min(known.size(), latest.streams.size()); ++stream)
    if (has_missed_a_restore(known[stream].beginning(), is_member, latest.streams[stream].restarts)) return true;
  return false;
}

}  // namespace

std::uint64_t LatestStarts::latest_id() const {
  std::uint64_t latest = 0;
  for (const Stream& stream : streams)
    if (!stream.restarts.empty()) latest = std::max(latest, stream.restarts.back().id);
  return latest;
}

void Rebuild::compare_histories(const Store::Value& stored, const Store::Value& stored_root, const Root& root) {
  const std::vector<Placement> known = known_streams(local_);
  const Membership membership = known_membership(local_);
  const std::uint64_t cluster = local_.header().identity;
  LatestStarts latest = decode_directory_value<LatestStarts>(stored.bytes).value_or(LatestStarts{});
  if (latest.cluster != cluster) latest = {};
  if (!owner_.is_known_to_share_history() && is_left_behind_by(latest, known, name_)) return owner_.on_left_behind();

  LatestStarts own{cluster};
  for (const Placement& placement : known) own.streams.push_back({placement.restarts});
  for (const Member& member : membership.members) own.members.push_back(member.name);
  // Members are never removed, so of two that know of the same start, the one with more has the later membership.
  if (std::pair(own.latest_id(), own.members.size()) > std::pair(latest.latest_id(), latest.members.size()) &&
      !own.members.empty())
    return swap(LatestStarts::kKey, stored.revision, encode_directory_value(own),
                [=, this](const Store::Answer& answer) { compare_histories(answer.value, stored_root, root); });

  // Whoever has begun a rebuild has waited already, or was running.
  const bool has_begun = stored_root.revision != 0 && !root.is_complete;
  if (!has_begun && !owner_.has_been_in_use() && !have_all_compared(membership, stored_root.revision))
    return await_comparisons(membership, stored_root, root);
  attempt_->waiting_for.clear();
  attempt_->has_compared_histories = true;
  on_root(stored_root);
}

/// The keys that count here were read before the latest starts were, so those have all that their brokers know.
bool Rebuild::have_all_compared(const Membership& membership, Store::Revision root) {
  attempt_->waiting_for.clear();
  for (const Member& member : membership.members) {
    if (member.retired || member.name == name_ || given_up_.contains(member.name)) continue;
    if (!attempt_->compared.contains(compared_key(root, member.name))) attempt_->waiting_for.push_back(member.name);
  }
  // A broker without a membership has nothing to write, and cannot say who is missing.
  return attempt_->waiting_for.empty() && !membership.members.empty();
}

void Rebuild::await_comparisons(const Membership& membership, const Store::Value& stored_root, Root root) {
  // Brokers that are using this etcd would not come otherwise. The generation stays, since ours may be an abandoned
  // one.
  if (root.is_complete && !std::exchange(root.is_in_doubt, true))
    return swap(Root::kKey, stored_root.revision, encode_directory_value(root),
                [this](const Store::Answer& answer) { on_root(answer.value); });
  if (const std::string own = compared_key(stored_root.revision, name_); !attempt_->compared.contains(own))
    swap(own, 0, kHasCompared, [this, own](const Store::Answer&) { attempt_->compared.insert(own); });
  for (const std::string& broker : attempt_->waiting_for) {
    const std::string key = compared_key(stored_root.revision, broker);
    get(key, [this, key](const Store::Answer& answer) {
      if (answer.value.revision != 0) attempt_->compared.insert(key);
    });
  }
  next_root_read_ = context_.clock.now + routine_interval(membership, context_.settings[setting::heartbeat]);
  if (!membership.members.empty()) owner_.on_awaiting_comparisons();
}

}  // namespace weir::directory
