#include "runtime/accept/by_source.h"

#include <netinet/in.h>

#include "base/check.h"

namespace weir::accept {
namespace {

std::uint64_t big_endian(const std::uint8_t* bytes, std::size_t count) {
  std::uint64_t number = 0;
  for (std::size_t at = 0; at < count; ++at) number = number << 8 | bytes[at];
  return number;
}

Source of_ipv4(std::uint64_t port, const std::uint8_t* address) {
  constexpr std::uint64_t kApartFromIpv6 = std::uint64_t{1} << 48;
  return {port, kApartFromIpv6 | big_endian(address, 3), address[3]};
}

}  // namespace

Source source_of(std::uint64_t port, const os::Endpoint& remote) {
  if (remote.family() == AF_INET) {
    const in_addr& address = reinterpret_cast<const sockaddr_in*>(remote.get())->sin_addr;
    return of_ipv4(port, reinterpret_cast<const std::uint8_t*>(&address));
  }
  const in6_addr& address = reinterpret_cast<const sockaddr_in6*>(remote.get())->sin6_addr;
  if (IN6_IS_ADDR_V4MAPPED(&address)) return of_ipv4(port, address.s6_addr + 12);
  return {port, big_endian(address.s6_addr, 6), big_endian(address.s6_addr + 6, 2)};
}

BySource::Rank BySource::rank_of(const Group& part, std::uint64_t key) {
  return {-std::ssize(part.ids), *part.ids.begin(), key};
}

void BySource::add(Group& group, const Source& source, std::size_t level, Id id) {
  const bool is_new = group.ids.insert(id).second;
  WEIR_CHECK(is_new);
  if (level == source.size()) return;
  const std::uint64_t key = source[level];
  Group& part = group.parts[key];
  if (!part.ids.empty()) group.ranks.erase(rank_of(part, key));
  add(part, source, level + 1, id);
  group.ranks.insert(rank_of(part, key));
}

void BySource::remove(const Source& source, Id id) {
  if (root_.ids.contains(id)) remove(root_, source, 0, id);
}

void BySource::remove(Group& group, const Source& source, std::size_t level, Id id) {
  group.ids.erase(id);
  if (level == source.size()) return;
  const std::uint64_t key = source[level];
  Group& part = group.parts.at(key);
  group.ranks.erase(rank_of(part, key));
  remove(part, source, level + 1, id);
  if (part.ids.empty()) {
    group.parts.erase(key);
  } else {
    group.ranks.insert(rank_of(part, key));
  }
}

BySource::Id BySource::first_to_drop() const {
  WEIR_CHECK(!empty());
  const Group* group = &root_;
  while (!group->parts.empty()) group = &group->parts.at(std::get<2>(*group->ranks.begin()));
  return *group->ids.begin();
}

BySource::Id BySource::next_to_serve() {
  WEIR_CHECK(!empty());
  Group* group = &root_;
  while (!group->parts.empty()) {
    auto next = group->parts.upper_bound(group->last_served);
    if (next == group->parts.end()) next = group->parts.begin();
    group->last_served = next->first;
    group = &next->second;
  }
  return *group->ids.rbegin();
}

bool BySource::has_clearly_fewer(const Source& one, const Source& other) const {
  const Group* group = &root_;
  for (std::size_t level = 0; level < one.size(); ++level) {
    const auto mine = group->parts.find(one[level]), theirs = group->parts.find(other[level]);
    if (theirs == group->parts.end()) return false;
    if (mine != theirs)
      return (mine == group->parts.end() ? 0 : mine->second.ids.size()) + 1 < theirs->second.ids.size();
    group = &mine->second;
  }
  return false;
}

}  // namespace weir::accept
