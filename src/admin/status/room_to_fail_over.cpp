#include "admin/status/room_to_fail_over.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "admin/status/fields.h"

namespace weir::admin {
namespace {

using Names = std::set<std::string_view>;

/// The room for history that is left on each file system, and the file system of each broker that is up.
class Room {
 public:
  Room(const std::vector<BrokerHealth>& brokers, bool needs_two_sites) {
    for (const BrokerHealth& broker : brokers) {
      if (!broker.up || broker.retired) continue;
      domain_of_[broker.name] = needs_two_sites ? broker.site_name : broker.name;
      const std::string reported = text(broker.report, "file_system");
      const std::string& file_system = file_system_of_[broker.name] = reported.empty() ? broker.name : reported;
      const std::uint64_t bytes = number(broker.report, "room_for_history");
      std::uint64_t& least = bytes_on_.try_emplace(file_system, bytes).first->second;
      least = std::min(least, bytes);
    }
  }

  /// Returns false if there are brokers that could take the copy, and it fits on none of them.
  bool place(const LogCopy& copy, const Names& lost) {
    std::uint64_t* most = nullptr;
    for (const auto& [name, file_system] : file_system_of_) {
      std::uint64_t& bytes = bytes_on_.at(file_system);
      if (!lost.contains(name) && domain_of_[name] != domain_of_[copy.partner] && (!most || bytes > *most))
        most = &bytes;
    }
    if (!most) return true;
    if (*most < copy.history_bytes) return false;
    *most -= copy.history_bytes;
    return true;
  }

 private:
  std::map<std::string_view, std::string> file_system_of_;
  std::map<std::string_view, std::string> domain_of_;  ///< A log's two copies never share one.
  std::map<std::string, std::uint64_t> bytes_on_;
};

/// Returns the first log of the lost brokers that fits on no other, or null. A log that would have no copy left is not
/// counted.
const LogCopy* first_without_room(const std::vector<BrokerHealth>& brokers, const Names& lost, Room room) {
  std::vector<const LogCopy*> copies;
  for (const BrokerHealth& broker : brokers) {
    if (broker.retired || !lost.contains(broker.name)) continue;
    for (const LogCopy& copy : broker.copies)
      if (copy.holds_role() && copy.history_bytes > 0 && !lost.contains(copy.partner)) copies.push_back(&copy);
  }
  std::ranges::sort(copies, std::greater<>{}, &LogCopy::history_bytes);
  for (const LogCopy* copy : copies)
    if (!room.place(*copy, lost)) return copy;
  return nullptr;
}

}  // namespace

std::vector<std::string> losses_without_room(const std::vector<BrokerHealth>& brokers, bool needs_two_sites) {
  const Room room(brokers, needs_two_sites);
  std::vector<std::string> sentences;
  const auto is_safe_to_lose = [&](std::string_view what, const Names& lost) {
    const LogCopy* copy = first_without_room(brokers, lost, room);
    if (copy)
      sentences.push_back(
          fmt::format("if {} were lost, no broker would have room for a new copy of {}, which keeps {} KiB", what,
                      copy->log, copy->history_bytes / 1024 + 1));
    return copy == nullptr;
  };
  std::map<std::string, Names> hosts, sites;
  std::set<std::string> already_unsafe;
  for (const BrokerHealth& broker : brokers) {
    if (broker.retired) continue;
    const std::string host = text(broker.report, "host");
    sites[broker.site_name].insert(broker.name);
    if (!host.empty()) hosts[host].insert(broker.name);
    if (!is_safe_to_lose(broker.name, {broker.name})) already_unsafe.insert(host);
  }
  for (const auto& [host, names] : hosts)
    if (names.size() > 1 && !already_unsafe.contains(host)) is_safe_to_lose("the host " + host, names);
  if (needs_two_sites && sentences.empty())
    for (const auto& [site, names] : sites) is_safe_to_lose("site " + site, names);
  return sentences;
}

}  // namespace weir::admin
