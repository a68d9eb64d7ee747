#include "tests/sim/check/history.h"

#include <fmt/format.h>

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
  constexpr std::string_view kNames[] = {"subscribe", "modify", "unsubscribe"};
  return fmt::format("{} {} [{}] ({})", kNames[static_cast<int>(op)], id, malformed ? "malformed" : filter.selector(),
                     fate(*this));
}

}  // namespace weir::sim
