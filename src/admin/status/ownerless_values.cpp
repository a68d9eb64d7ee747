#include "admin/status/ownerless_values.h"

#include <set>
#include <thread>

#include "admin/status/fields.h"

namespace weir::admin {

Result<OwnerlessValues> find_ownerless_values(Observer& cluster, Duration patience) {
  if (Error error = cluster.refresh_membership(); error.code != Code::ok) return error;
  std::set<std::string> unheard;
  for (const std::string& log : cluster.membership().log_names)
    if (log.starts_with("stream")) unheard.insert(log);
  OwnerlessValues found;
  const auto on_report = [&](std::size_t, const Reply& report) {
    if (!report) return;
    for (const boost::json::value& log : list(*report, "logs")) {
      if (!field(log, "ownerless_values").is_object()) continue;
      unheard.erase(text(log, "log"));
      for (const auto& entry : table(log, "ownerless_values")) found[entry.key()] = number(entry.value());
    }
  };
  for (const Instant deadline = Instant::clock::now() + patience;; std::this_thread::sleep_for(100ms)) {
    cluster.ask_all(boost::json::object{{"op", "report"}}, on_report, kCheckTimeout);
    if (unheard.empty()) return found;
    if (Instant::clock::now() > deadline)
      return Error{Code::unavailable, "no primary of " + *unheard.begin() + " has said whose last values it has"};
  }
}

}  // namespace weir::admin
