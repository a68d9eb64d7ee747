#include "admin/status/recovery_check.h"

#include <fmt/format.h>

namespace weir::admin {

Error check_recovery(const Health& health, std::string_view log, std::string_view broker, bool empty) {
  const auto refuse = [&](Code code, const std::string& why) { return Error{code, fmt::format("{} {}", log, why)}; };
  std::string_view best_holder;
  std::uint64_t best_head = 0, own_head = 0, saved = 0;
  for (const BrokerHealth& other : health.brokers) {
    for (const LogCopy& copy : other.copies) {
      if (copy.log != log) continue;
      if (copy.holds_role() && copy.complete)
        return refuse(Code::invalid_request,
                      fmt::format("needs no recovery: {} has a complete copy ({})", other.name, copy.state));
      if (copy.fetching && copy.learner.empty())
        return refuse(Code::unavailable,
                      fmt::format("is still being fetched by {} from other brokers; try again later", other.name));
      // Only the transferee of a backup without room knows whether it can complete its copy, and it refuses if it can.
      if (copy.fetching && copy.learner != broker)
        return refuse(Code::unavailable, fmt::format("is being passed to {0} by {1}, which has no room for it; if that "
                                                     "does not end, make room on {1}, or recover it on {0}",
                                                     copy.learner, other.name));
      saved = std::max(saved, copy.saved);
      if (!copy.recoverable) continue;
      if (other.name == broker) own_head = copy.head;
      if (copy.head <= best_head) continue;
      best_head = copy.head;
      best_holder = other.name;
    }
  }
  if (best_head == 0 || best_head < saved) {
    // The chosen broker refuses a copy that it knows to be flawed, and says why.
    if (empty || own_head == 0) return {};
    return refuse(Code::data_lost,
                  "has no copy in reach with all that was saved; bring a holder back, or start it afresh with --empty");
  }
  if (!empty && own_head == best_head) return {};
  return refuse(Code::invalid_request,
                fmt::format("has its best copy on {0}, which this would destroy; run weir recover {1} --on {0}",
                            best_holder, log));
}

}  // namespace weir::admin
