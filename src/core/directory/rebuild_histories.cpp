// Before a broker writes anything into a rebuild, or links to a peer, it compares what it knows of the streams' starts
// with what the others know. A folder that has missed a restore would otherwise put its values in the place of newer
// ones, since the revisions of an abandoned history may be the higher.

#include "core/directory/folder_check.h"
#include "core/directory/latest_starts.h"
#include "core/directory/listed.h"
#include "core/directory/rebuild.h"
#include "protocol/directory_value.h"

namespace weir::directory {
namespace {

/// A broker that finds etcd empty waits for this many, or for most of its cluster. After a while it makes do with half,
/// or with all that have a disk and have not been given up.
constexpr std::size_t kEnoughBrokers = 5;
constexpr Duration kWaitForMost = 10s;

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

std::vector<std::string> absent_brokers(const Membership& membership, const LatestStarts& latest) {
  std::vector<std::string> absent;
  for (const Member& member : membership.members) {
    if (member.retired || std::ranges::count(latest.compared_by, member.name) > 0) continue;
    if (std::ranges::count(latest.excused, member.name) == 0) absent.push_back(member.name);
  }
  return absent;
}

}  // namespace

bool LatestStarts::excuse(const std::string& broker) {
  if (std::ranges::count(excused, broker) > 0) return false;
  excused.push_back(broker);
  return true;
}

std::uint64_t LatestStarts::latest_id() const {
  std::uint64_t latest = 0;
  for (const Stream& stream : streams)
    if (!stream.restarts.empty()) latest = std::max(latest, stream.restarts.back().id);
  return latest;
}

void Rebuild::compare_histories(const Store::Value& stored, const Store::Value& root) {
  const std::vector<Placement> known = known_streams(local_);
  const Membership membership = known_membership(local_);
  LatestStarts latest = decode_directory_value<LatestStarts>(stored.bytes).value_or(LatestStarts{});
  if (latest.cluster != local_.header().identity) latest = {local_.header().identity};
  const bool is_unchecked = !owner_.is_known_to_share_history() && !known.empty();
  if (is_unchecked && is_left_behind_by(latest, known, name_)) return owner_.on_left_behind();

  LatestStarts own{.cluster = latest.cluster, .compared_by = latest.compared_by, .excused = latest.excused};
  for (const Placement& placement : known) own.streams.push_back({placement.restarts});
  for (const Member& member : membership.members) own.members.push_back(member.name);
  const bool knows_more = own.latest_id() > latest.latest_id() && !own.members.empty();
  if (knows_more) latest = std::move(own);

  // Whoever has written the root has waited already, or was running.
  const std::size_t brokers = std::ranges::count(membership.members, false, &Member::retired);
  const bool must_wait =
      is_unchecked && root.revision == 0 && latest.compared_by.size() < std::min(brokers / 2 + 1, kEnoughBrokers);
  const bool is_new = must_wait && std::ranges::count(latest.compared_by, name_) == 0;
  if (is_new) latest.compared_by.push_back(name_);
  if (knows_more || is_new)
    return swap(LatestStarts::kKey, stored.revision, encode_directory_value(latest),
                [this, root](const Store::Answer& answer) { compare_histories(answer.value, root); });

  if (must_wait) waits_until_ = std::min(waits_until_, context_.clock.now + kWaitForMost);
  if (must_wait && context_.clock.now < waits_until_) return;
  if (const auto absent = absent_brokers(membership, latest);
      must_wait && 2 * latest.compared_by.size() < brokers && !absent.empty())
    return report_wait_for(absent);
  attempt_->has_compared_histories = true;
  on_root(root);
}

void Rebuild::report_wait_for(const std::vector<std::string>& brokers) {
  if (std::exchange(has_reported_wait_, true)) return;
  context_.telemetry.notice("awaiting_brokers",
                            "etcd is empty, and this folder may have missed a restore. Start " + listed(brokers) +
                                ", with empty folders if need be, or run weir rebuild-etcd --plan DIR --without them");
}

}  // namespace weir::directory
