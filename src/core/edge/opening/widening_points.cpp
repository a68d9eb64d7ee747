#include "core/edge/opening/widening_points.h"

namespace weir {

void WideningPoints::work() {
  const std::uint64_t records = accounts_.widened_records;
  if (records == 0) return;
  for (auto& [id, group] : sessions_.groups()) {
    if (!fencing_.are_predecessors_fenced(group)) continue;
    if (std::exchange(progress_[id].written, records) == records) continue;
    group.flush();  // This brings the session table up to date.
    for (const auto& [number, record] : group.session_table().sessions())
      if (const Account* account = accounts_.owner_of(record.name)) write(group, record, account->tenant);
    group.when_saved([this, log = id, records] { progress_[log].saved = records; });
    group.flush();
  }
}

std::vector<LogId> WideningPoints::finished_groups() const {
  std::vector<LogId> groups;
  for (const auto& [id, progress] : progress_)
    if (progress.saved == accounts_.widened_records && sessions_.groups().contains(id)) groups.push_back(id);
  return groups;
}

bool WideningPoints::write(SessionGroup& group, const SessionTable::Session& record, const Tenant& tenant) const {
  const std::uint64_t version = record.entitlement;
  if (version >= tenant.entitlement_version || tenant.has_narrowed_since(version) || record.ended != Code::ok)
    return true;
  if (!record.widening_points.empty() && record.widening_points.back().version == version) return true;
  if (!fencing_.are_predecessors_fenced(group)) return false;  // One of them may have delivered beyond our offsets.
  Offsets until;
  for (std::size_t stream = 0; stream < streams_; ++stream) until.push_back(upstream_.cursor(stream));
  group.write(SessionTable::Widened{record.number, version, until});
  return true;
}

}  // namespace weir
