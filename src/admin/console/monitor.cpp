#include "admin/console/monitor.h"

#include "admin/status/explain.h"
#include "admin/status/fields.h"
#include "admin/status/overview.h"
#include "core/tenant/credential.h"
#include "jsonl/read.h"

namespace weir::console {
namespace {

constexpr Duration kBrokerTimeout = 700ms, kOverviewMaxAge = 800ms, kViewIdleTimeout = 10s;
constexpr std::size_t kMaxViews = 8;

admin::Reply explain(admin::Observer& cluster, const boost::json::value& question, const std::string& credential) {
  using admin::text;
  jsonl::EventReader reader(jsonl::EventReader::Repeats::are_second_values);
  const std::string written = text(question, "event");
  const Result<EventView> event = reader.read(written);
  if (!event) return event.error();
  const std::string own_prefix = credential.empty() ? "" : std::string(tenant_of(credential)) + '/';
  return admin::explain(cluster, {text(question, "session"), std::string(event->bytes()), text(question, "publisher"),
                                  own_prefix, admin::flag(question, "is_published")});
}

}  // namespace

Monitor::View::View(const ClientOptions& cluster)
    : observer(cluster, kBrokerTimeout, admin::Observer::Paths::any),
      explainer(cluster, kBrokerTimeout, admin::Observer::Paths::any) {}

admin::Reply Monitor::answer(const Call& call) {
  if (views_.size() == kMaxViews && !views_.contains(call.cluster.credential))
    return Error{Code::unavailable, "too many people are using this broker's console; try another's"};
  View& view = views_.try_emplace(call.cluster.credential, call.cluster).first->second;
  view.used_at = Instant::clock::now();
  return call.path == "/api/overview" ? overview(view) : explain(view.explainer, call.body, call.cluster.credential);
}

admin::Reply Monitor::overview(View& view) {
  if (view.observer.membership().brokers.empty()) {
    if (Error error = view.observer.refresh_membership(); error.code != Code::ok) return error;
  }
  if (view.overview.is_null() || view.used_at - view.polled_at >= kOverviewMaxAge) {
    admin::Health now = view.observer.poll();
    view.overview = admin::Overview::between(view.health, now).to_json();
    view.health = std::move(now);
    view.polled_at = view.used_at;
  }
  return view.overview;
}

Duration Monitor::maintain() {
  std::erase_if(views_,
                [](const auto& view) { return Instant::clock::now() - view.second.used_at > kViewIdleTimeout; });
  return views_.empty() ? 1h : kViewIdleTimeout;
}

}  // namespace weir::console
