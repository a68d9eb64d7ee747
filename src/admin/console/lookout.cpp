#include "admin/console/lookout.h"

#include "admin/jsonl/read.h"
#include "admin/status/explain.h"
#include "admin/status/fields.h"
#include "admin/status/pulse.h"

namespace weir::console {
namespace {

constexpr Duration kBrokerPatience = 700ms, kPulseLife = 800ms, kViewLife = 10s;
constexpr std::size_t kMostViews = 8;

admin::Reply explain(admin::Observer& cluster, const boost::json::value& question) {
  using admin::text;
  jsonl::EventReader reader;
  const std::string written = text(question, "event");
  const Result<EventView> event = reader.read(written);
  if (!event) return event.error();
  return admin::explain(cluster, {text(question, "session"), std::string(event->bytes()), text(question, "publisher")});
}

}  // namespace

Lookout::View::View(ClientOptions cluster)
    : observer(std::move(cluster), kBrokerPatience, admin::Observer::Paths::any) {}

admin::Reply Lookout::answer(const Call& call) {
  if (views_.size() == kMostViews && !views_.contains(call.cluster.credential))
    return Error{Code::unavailable, "too many are using this broker's console; try another's"};
  View& view = views_.try_emplace(call.cluster.credential, call.cluster).first->second;
  view.used_at = Instant::clock::now();
  return call.path == "/api/pulse" ? pulse(view) : explain(view.observer, call.body);
}

admin::Reply Lookout::pulse(View& view) {
  if (view.observer.membership().brokers.empty()) {
    if (Error error = view.observer.refresh_membership(); error.code != Code::ok) return error;
  }
  if (view.pulse.is_null() || view.used_at - view.looked_at >= kPulseLife) {
    admin::Health now = view.observer.look();
    view.pulse = admin::Pulse::between(view.health, now).to_json();
    view.health = std::move(now);
    view.looked_at = view.used_at;
  }
  return view.pulse;
}

Duration Lookout::tend() {
  std::erase_if(views_, [](const auto& view) { return Instant::clock::now() - view.second.used_at > kViewLife; });
  return views_.empty() ? 1h : kViewLife;
}

}  // namespace weir::console
