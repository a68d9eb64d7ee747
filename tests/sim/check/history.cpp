#include "tests/sim/check/history.h"

#include <fmt/format.h>

#include <algorithm>

namespace weir::sim {
namespace {

std::string fate(const Request& request) {
  if (request.answered == kNotYet) return fmt::format("sent @{}, unanswered", request.sent);
  return fmt::format("sent @{}, {} @{}", request.sent, name_of(request.code), request.answered);
}

}  // namespace

std::string Publication::describe() const {
  return fmt::format("e{} {} from {} ({})", serial, content.describe(), publisher, fate(*this));
}

std::string Change::describe() const {
  constexpr std::string_view kNames[] = {"subscribe", "modify", "unsubscribe", "ensure"};
  return fmt::format("{} {} [{}] ({})", kNames[static_cast<int>(op)], id, malformed ? "malformed" : filter.selector(),
                     fate(*this));
}

bool History::may_have_deleted(const std::string& publisher, LogicalTime after, LogicalTime before) const {
  const auto found = deletions.find(publisher);
  return found != deletions.end() && std::ranges::any_of(found->second, [&](const Request& order) {
           return !order.refused() && order.sent < before && order.answered > after;
         });
}

}  // namespace weir::sim
