#include "core/edge/delivery/filter_table.h"

#include "base/check.h"

namespace weir {

static_assert(kNoVersion == KeyCounts::kNoFilter);

Version FilterTable::add_to_summary(Session& session, wire::SubscriptionId id, const Filter& filter, Cost cost,
                                    Version replaces) {
  constexpr std::uint32_t kMostWork = (1 << 24) - 1;
  WEIR_CHECK(cost.bytes <= UINT32_MAX);
  const Version version = versions_.reserve();
  versions_[version] = {&session, id, kNone, summary_.add(filter), Phase::unindexed};
  versions_[version].work = std::min<Work>(cost.work, kMostWork);
  versions_[version].bytes = cost.bytes;
  session.loaded.edit() += this->cost(version);
  if (session.account) {
    forms_.add(version, *session.account, form_of(filter.encoded_terms()));
    keys_.add(version, *session.account, filter, replaces);
    session.summary_share.edit() += keys_.share(version);
  }
  return version;
}

void FilterTable::index(Version version, const Filter& filter, Phase phase, Version similar) {
  WEIR_CHECK(versions_[version].phase == Phase::unindexed && versions_[version].handle == kNone);
  WEIR_CHECK(similar == kNoVersion || versions_[similar].handle != kNone);
  versions_[version].handle = similar == kNoVersion ? index_.add(filter, version)
                                                    : index_.add_beside(versions_[similar].handle, filter, version);
  versions_[version].phase = phase;
}

void FilterTable::prefetch_index(std::span<const Version> versions) {
  boost::container::small_vector<Index::Handle, 64> handles;
  for (const Version version : versions) handles.push_back(versions_[version].handle);
  index_.prefetch({handles.data(), handles.size()});
}

void FilterTable::retire(Version version) {
  if (versions_[version].phase == Phase::retired) return;
  versions_[version].phase = Phase::retired;
  versions_[version].session->loaded.edit() -= cost(version);
  versions_[version].session->summary_share.edit() -= keys_.share(version);
  if (Account* account = versions_[version].session->account) keys_.remove(version, *account);
  retired_.push_back(version);
}

void FilterTable::remove_from_summary(Version version) {
  Summary::Member& member = versions_[version].member;
  if (member != kNone) summary_.remove(member);
  member = kNone;
}

void FilterTable::remove_from_index(Version version) {
  Index::Handle& handle = versions_[version].handle;
  if (handle != kNone) index_.remove_one_of_many(std::exchange(handle, kNone));
}

Work FilterTable::clear_last_retired() {
  const Version version = retired_.back();
  WEIR_CHECK(versions_[version].phase == Phase::retired);
  const Work estimated = forms_.work_to_load(forms_.remove(version), cost(version));
  remove_from_summary(version);
  if (versions_[version].handle != kNone) index_.remove(versions_[version].handle);
  versions_.erase(version);
  retired_.pop_back();
  return estimated;
}

std::size_t FilterTable::spare_bytes() const {
  return index_.spare_bytes() + index_.vacant_bytes() + summary_.spare_bytes() + versions_.spare_bytes() +
         forms_.spare_bytes() + keys_.spare_bytes() + (retired_.capacity() - retired_.size()) * sizeof(Version);
}

std::vector<wire::SubscriptionId> FilterTable::accepting(const Session& session, Bytes event) {
  std::vector<Version> matches;
  index_.match(event, matches);
  std::vector<wire::SubscriptionId> ids;
  for (const Version version : matches) {
    const Entry& entry = versions_[version];
    if (entry.session == &session && (entry.phase == Phase::steady || entry.phase == Phase::leaving))
      ids.push_back(entry.id);
  }
  return ids;
}

}  // namespace weir
