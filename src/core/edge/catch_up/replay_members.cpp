#include "core/edge/catch_up/replay_members.h"

namespace weir {
namespace {
/// A session with large filters counts as having one filter for each so many bytes of their cost.
constexpr std::size_t kBytesOfALargeFilter = 4096;
}  // namespace

bool is_behind_by(std::uint64_t entries, const Offsets& sent, const Offsets& now) {
  for (std::size_t stream = 0; stream < now.size(); ++stream)
    if (count_of(now[stream]) > count_of(sent[stream]) + entries) return true;
  return false;
}

std::uint64_t entries_behind(const Offsets& sent, const Offsets& now) {
  std::uint64_t entries = 0;
  for (std::size_t stream = 0; stream < now.size(); ++stream)
    entries += count_of(now[stream]) - std::min(count_of(now[stream]), count_of(sent[stream]));
  return entries;
}

/// Counting a record's selectors compacts them, which takes long if they are large. So their cost is looked at first.
bool ReplayMembers::has_at_most(std::size_t filters) const {
  std::size_t count = 0;
  for (const SessionRef& member : members) {
    if (!has(member)) continue;
    const std::size_t by_cost = member->logged_cost().bytes / kBytesOfALargeFilter;
    if (count + by_cost > filters) return false;
    count += std::max(member->record().selectors.size(), by_cost);
  }
  return count <= filters;
}

std::uint64_t ReplayMembers::bytes_of_filters() const {
  std::uint64_t bytes = 0;
  for (const SessionRef& member : members)
    if (has(member)) bytes += member->loaded().bytes;
  return bytes;
}

bool ReplayMembers::are_any_borrowing() const {
  return std::ranges::any_of(members,
                             [this](const SessionRef& member) { return has(member) && member->is_borrowing(); });
}

BorrowedIndexes::Sources ReplayMembers::sources(const EdgeIndexes& indexes) const {
  BorrowedIndexes::Sources sources = 0;
  for (const SessionRef& member : members) {
    if (!has(member)) continue;
    if (member->is_borrowing()) sources |= 1u << member->borrows_from();
    if (!member->is_borrowing() || member->loaded() != Cost{}) sources |= indexes.sources_of(member->account);
  }
  return sources;
}

bool ReplayMembers::has_several_tenants() const {
  const auto first = std::ranges::find_if(members, std::bind_front(&ReplayMembers::has, this));
  return std::any_of(first, members.end(),
                     [&](const SessionRef& member) { return has(member) && member->account != (*first)->account; });
}

ReplayScheduler::Tenants ReplayMembers::tenants() const {
  ReplayScheduler::Tenants tenants;
  for (const SessionRef& member : members)
    if (has(member)) tenants.insert(member->account);
  return tenants;
}

std::unique_ptr<Summary> ReplayMembers::summarise(LoadMarker& marker) const {
  std::unique_ptr<Summary> made = make_summary("merged");
  for (const SessionRef& member : members) {
    if (!has(member)) continue;
    for (const auto& [id, selector] : member->record().selectors) {
      made->prepare_to_add();
      const LoadMarker::Step step(marker, member.get());
      if (const auto filter = Filter::parse(selector, SelectorOrigin::stored)) made->add(*filter);
    }
  }
  return made;
}

}  // namespace weir
