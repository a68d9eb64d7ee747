#include "core/broker/session_listing.h"

#include <boost/json.hpp>

#include "base/text.h"
#include "core/broker/report.h"

namespace weir {
namespace {

namespace json = boost::json;

constexpr std::size_t kSessionsInAPage = 200, kSelectorBytesInAPage = 64 << 10, kBytesOfASubscription = 32;

Duration lag_of(const Edge& edge, const SessionGroup& group, const SessionTable::Session& record) {
  return edge.retention().lag_of(Retention::needed_from(group, record));
}

json::array groups_led(const Edge& edge) {
  json::array led;
  for (const auto& [log, group] : edge.groups()) led.emplace_back(raw(log));
  return led;
}

}  // namespace

std::string_view SessionLookup::state() const {
  if (record->ended != Code::ok) return name_of(record->ended);
  if (record->is_stopped_at_gap) return "stopped at a gap";
  return is_in_doubt ? "in doubt" : state_of(attached);
}

SessionLookup find_session(const Edge& edge, std::string_view name) {
  for (const auto& [log, group] : edge.groups())
    if (const SessionTable::Session* record = group.session_table().find(name);
        record && !edge.is_a_deleted_tenants(*record))
      return SessionLookup::of(group, *record);
  return {};
}

json::object list_sessions(const Edge& edge, const std::string& prefix, std::string_view after,
                           const SessionScope& scope) {
  std::map<std::string_view, std::pair<const SessionGroup*, const SessionTable::Session*>> page;
  for (const auto& [log, group] : edge.groups()) {
    const auto& names = group.session_table().by_name();
    for (auto at = names.upper_bound(prefix + std::string(after)); at != names.end(); ++at) {
      const bool is_full = page.size() == kSessionsInAPage;
      if (!at->first.starts_with(prefix) || (is_full && at->first > page.rbegin()->first)) break;
      if (edge.is_a_deleted_tenants(*at->second) || !scope.has(at->first.substr(prefix.size()))) continue;
      if (is_full) page.erase(std::prev(page.end()));
      page.try_emplace(at->first, &group, at->second);
    }
  }
  json::array sessions;
  for (const auto& [name, place] : page) {
    const auto [group, record] = place;
    sessions.push_back({{"name", name.substr(prefix.size())},
                        {"state", SessionLookup::of(*group, *record).state()},
                        {"subscriptions", record->selectors.size()},
                        {"lag_ms", lag_of(edge, *group, *record) / 1ms}});
  }
  return {{"sessions", std::move(sessions)}, {"groups", groups_led(edge)}};
}

json::object list_subscriptions(const Edge& edge, std::string_view session, wire::SubscriptionId first) {
  json::object page{{"groups", groups_led(edge)}};
  const SessionLookup found = find_session(edge, session);
  if (!found.record) return page;
  json::array subscriptions;
  std::size_t bytes = 0;
  const auto next = found.record->selectors.visit_from(first, [&](const Selectors::Item& item) {
    if (bytes > kSelectorBytesInAPage) return false;
    bytes += item.selector.size() + kBytesOfASubscription;
    subscriptions.push_back({{"id", item.id}, {"filter", as_utf8(item.selector)}});
    return true;
  });
  page["state"] = found.state();
  page["subscriptions"] = std::move(subscriptions);
  if (next) page["next"] = *next;
  return page;
}

json::array tenant_figures(const Edge& edge, const Accounts& accounts) {
  struct Held {
    std::uint64_t sessions = 0, subscriptions = 0, filter_bytes = 0;
    Duration lag{};
  };
  std::map<std::string_view, Held> by_tenant;
  for (const auto& [log, group] : edge.groups()) {
    for (const auto& [name, record] : group.session_table().by_name()) {
      Held& held = by_tenant[name.substr(0, name.find('/'))];
      ++held.sessions;
      held.subscriptions += record->selectors.size();
      held.filter_bytes += record->cost.bytes;
      held.lag = std::max(held.lag, lag_of(edge, group, *record));
    }
  }
  json::array figures;
  for (const auto& [name, account] : accounts) {
    const Held& held = by_tenant[name];
    if (held.sessions == 0 && account.delivered.events == 0 && account.matched.nanoseconds == 0) continue;
    figures.push_back({{"tenant", name},
                       {"deliveries", account.delivered.events},
                       {"delivered_bytes", account.delivered.bytes},
                       {"matching_ns", account.matched.nanoseconds},
                       {"checks", account.matched.checks},
                       {"matches", account.matched.matches},
                       {"sessions", held.sessions},
                       {"subscriptions", held.subscriptions},
                       {"filter_bytes", held.filter_bytes},
                       {"lag_ms", held.lag / 1ms}});
  }
  return figures;
}

}  // namespace weir
