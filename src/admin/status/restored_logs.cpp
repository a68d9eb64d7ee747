#include "admin/status/restored_logs.h"

#include <set>
#include <thread>

#include "admin/status/fields.h"
#include "base/time.h"

namespace weir::admin {
namespace {

bool is_restore_over(const Health& health) {
  std::set<std::string> started, timelines;
  for (const BrokerHealth& broker : health.brokers) {
    if (flag(broker.report, "has_unreported_loss")) return false;
    if (broker.up) timelines.insert(text(broker.report, "timeline"));
    for (const LogCopy& copy : broker.copies)
      if (copy.role == "primary" && copy.in_sync) started.insert(copy.log);
  }
  return started.size() == health.logs && timelines.size() == 1;
}

}  // namespace

bool await_restored_logs(const ClientOptions& cluster) {
  Observer observer(cluster, kCheckTimeout);
  if (observer.refresh_membership().code != Code::ok) return false;
  for (const Instant deadline = Instant::clock::now() + 20s; Instant::clock::now() < deadline;) {
    if (is_restore_over(observer.poll())) return true;
    std::this_thread::sleep_for(200ms);
  }
  return false;
}

}  // namespace weir::admin
