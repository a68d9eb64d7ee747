#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

namespace weir {

/// The result of testing one member of etcd.
struct DirectoryMember {
  std::string address;
  std::string trouble;  ///< Empty if it works. Otherwise the rest of a sentence, such as "has no leader".
  std::string warning;  ///< The same, for something that will become trouble.
};

/// The host that has at least half of three or more members, if any. A cluster on 127.0.0.1 is on one host on purpose.
inline std::string_view host_that_etcd_needs(const std::vector<DirectoryMember>& members) {
  const auto host_of = [](const DirectoryMember& one) {
    return std::string_view(one.address).substr(0, one.address.rfind(':'));
  };
  for (const DirectoryMember& member : members) {
    const std::size_t on_host = std::ranges::count(members, host_of(member), host_of);
    if (members.size() >= 3 && 2 * on_host >= members.size() && host_of(member) != "127.0.0.1") return host_of(member);
  }
  return {};
}

/// Tests every member of etcd afresh. `done` is called exactly once, within a few seconds, on the broker's thread, and
/// never from inside the call.
using InspectDirectory = std::function<void(std::function<void(std::vector<DirectoryMember>)> done)>;

}  // namespace weir
