#include "admin/status/room_to_fail_over.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/status/fields.h"

namespace weir::admin {
namespace {

using Room = std::map<std::string_view, std::uint64_t>;

/// Returns the first of the broker's logs that fits on no other, or null. A log with no third broker is not counted.
const LogCopy* first_without_room(const BrokerHealth& lost, Room room) {
  std::vector<const LogCopy*> copies;
  for (const LogCopy& copy : lost.copies)
    if (copy.holds_role() && copy.history_bytes > 0) copies.push_back(&copy);
  std::ranges::sort(copies, std::greater<>{}, &LogCopy::history_bytes);
  for (const LogCopy* copy : copies) {
    std::uint64_t* most = nullptr;
    for (auto& [name, bytes] : room)
      if (name != lost.name && name != copy->partner && (!most || bytes > *most)) most = &bytes;
    if (!most) continue;
    if (*most < copy->history_bytes) return copy;
    *most -= copy->history_bytes;
  }
  return nullptr;
}

}  // namespace

std::vector<std::string> losses_without_room(const std::vector<BrokerHealth>& brokers) {
  Room room;
  for (const BrokerHealth& broker : brokers)
    if (broker.up && !broker.retired) room[broker.name] = number(broker.report, "room_for_history");
  std::vector<std::string> sentences;
  for (const BrokerHealth& broker : brokers)
    if (const LogCopy* copy = broker.retired ? nullptr : first_without_room(broker, room))
      sentences.push_back(
          fmt::format("if {} were lost, no broker would have room for a new copy of {}, which keeps {} KiB",
                      broker.name, copy->log, copy->history_bytes / 1024 + 1));
  return sentences;
}

}  // namespace weir::admin
