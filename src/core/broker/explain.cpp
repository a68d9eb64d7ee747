#include "core/broker/explain.h"

#include <boost/json.hpp>

#include "core/broker/publisher_listing.h"
#include "core/broker/session_listing.h"
#include "core/edge/sessions/compiled_filter.h"
#include "matching/filter/nearest.h"

namespace weir {
namespace {

namespace json = boost::json;

/// Events wait while a broker explains, so each request examines only a limited number of selectors and entries.
constexpr std::size_t kMostSelectorBytesRead = 32 << 10, kMostBytesCharged = 256 << 10;
constexpr Summary::EntryId kEntriesReadAtOnce = 1024;
constexpr std::size_t kMostMatchesShown = 20, kMostSelectorBytesShown = 1000;

bool advertises(const PublisherTable& publisher_table, EventView event) {
  Term term;
  for (Reader in(publisher_table.advertisement()); !in.empty() && decode_term(in, term);)
    if (term.accepts(event)) return true;
  return false;
}

const PublisherTable& publisher_table_of(Roles& roles, LogId stream) {
  return static_cast<const PublisherTable&>(roles.logs.replica(stream)->state_machine());
}

/// Finds the entry in one slice of the summary that accepts the event, or else the one that comes nearest.
json::object evaluate_summary(const Summary& summary, const ExplainQuery& query) {
  Nearest nearest(query.event);
  json::object result{{"entries", summary.entries()}};
  const Summary::EntryId end = query.first_entry + kEntriesReadAtOnce;
  const bool has_more = summary.inspect(query.first_entry, end, [&](Summary::EntryId id, const Term& term) {
    if (!nearest.accepts() && nearest.consider(term)) result["entry"] = id;
  });
  result["admits"] = nearest.accepts();
  if (has_more && !nearest.accepts()) result["next"] = end;
  if (!nearest.term()) return result;
  const auto [sets, ranges, gap] = nearest.distance();
  result["distance"] = json::array{sets, ranges, gap};
  result["text"] = to_text(*nearest.term());
  if (!nearest.accepts()) result["unmet"] = to_text(nearest.unmet());
  return result;
}

void add_upstream(json::object& hop, const ClusterView& cluster, const Upstream& upstream, const ExplainQuery& query) {
  hop["summary"] = evaluate_summary(upstream.summary(), query);
  upstream.uplinks().for_each([&](const Uplink& uplink) {
    if (uplink.carries(query.stream) && uplink.is_attached())
      hop["parent"] = json::object{{"broker", cluster.name_of(uplink.link().peer)}, {"flow", uplink.id()}};
  });
}

json::object describe_subscription(const SessionTable::Session& record, wire::SubscriptionId id) {
  const std::string_view selector = record.selectors.find(id).value_or(Bytes());
  const std::string_view ellipsis = selector.size() > kMostSelectorBytesShown ? "..." : "";
  return {{"id", id}, {"filter", std::string(selector.substr(0, kMostSelectorBytesShown)).append(ellipsis)}};
}

/// Evaluates a slice of the session's stored selectors. It adds the nearest miss to `hop`, and returns those that
/// accept the event. The index could not answer that for a session that is not connected, because its filters are not
/// in it.
std::vector<wire::SubscriptionId> read_selectors(json::object& hop, const SessionTable::Session& record,
                                                 const Account* account, const ExplainQuery& query) {
  const EventView event = query.event;
  std::vector<wire::SubscriptionId> accepting;
  Nearest nearest(event);
  Filter nearest_filter;
  std::size_t bytes = 0, examined = std::min(query.first_selector, record.selectors.size());
  for (auto at = record.selectors.after(examined); at != record.selectors.end() && bytes <= kMostSelectorBytesRead;
       ++at, ++examined) {
    const auto [id, selector] = *at;
    bytes += selector.size();
    const auto filter = account ? account->entitlement.confine(selector, SelectorOrigin::stored)
                                : Filter::parse(selector, SelectorOrigin::stored);
    if (!filter) continue;
    // An entitlement, or a test that repeats its operands, can make a short selector slow to compile.
    constexpr std::size_t kCompiledBytesForAByte = 8;
    bytes += std::max((filter->encoded_terms().size() + filter->remainder().size()) / kCompiledBytesForAByte,
                      selector.size()) -
             selector.size();
    if (filter->accepts(event)) accepting.push_back(id);
    for (const Term& term : filter->terms())
      if (nearest.consider(term)) {
        hop["nearest"] = describe_subscription(record, id);
        nearest_filter = *filter;
      }
  }
  if (nearest.term() && !nearest.accepts())
    hop["nearest"].as_object()["unmet"] = to_text(nearest.unmet(), nearest_filter.remainder());
  if (const auto wrong = nearest.wrong_types(); !wrong.empty())
    hop["nearest"].as_object()["wrong_types"] = json::array(wrong.begin(), wrong.end());
  if (const auto [sets, ranges, gap] = nearest.distance(); nearest.term())
    hop["nearest"].as_object()["distance"] = json::array{sets, ranges, gap};
  hop["examined"] = examined;
  return accepting;
}

/// Adds what the subscription is charged, and for an administrator how it is indexed. Returns the bytes that it is
/// charged, which bound the time that this took.
std::size_t add_costs(json::object& subscription, const SessionTable::Session& record, Edge& edge,
                      const Account* account, const ExplainQuery& query) {
  const auto selector = record.selectors.find(json::value_to<wire::SubscriptionId>(subscription.at("id")));
  if (!selector || selector->size() > kMostSelectorBytesRead) return 0;
  CompiledFilter compiled;
  if (FilterCompiler(account).compile(*selector, compiled, SelectorOrigin::stored).code != Code::ok) return 0;
  subscription.insert({{"bytes", compiled.cost.bytes}, {"work", compiled.cost.work}});
  if (!query.is_by_tenant) subscription["indexing"] = edge.describe_indexing(account, compiled.filter);
  return compiled.cost.bytes;
}

std::string refusal_for(const Account& account, EventView event) {
  if (account.tenant.is_deleted || !account.tenant.rights.publish) return "the tenant may not publish";
  return account.publishable.accepts(event) ? "" : account.refusal_to_publish().message;
}

const Child* find_child(Downstream& downstream, BrokerId broker, flow::Id flow) {
  for (const auto& child : downstream.children())
    if (child && child->link.peer == broker && child->flow == flow) return child.get();
  return nullptr;
}

}  // namespace

json::object locate(Roles& roles, EventView event, std::string_view session, std::string_view publisher) {
  const std::string known_as = known_name(roles.services.context.tenants.accounts, publisher);
  // The stream knows the tenant only of a publisher that is open.
  const Account* named = roles.services.context.tenants.accounts.owner_of(publisher);
  const std::string refusal = named ? refusal_for(*named, event) : "";
  json::array streams;
  for (auto& [log, stream] : roles.logs.streams()) {
    streams.push_back(
        {{"stream", raw(log)},
         {"refusal", refusal.empty() ? stream.stream_writer.check_event_of(known_as, event.bytes()).message : refusal},
         {"advertises", advertises(publisher_table_of(roles, log), event)},
         {"has_publisher", stream.stream_writer.knows(known_as)}});
  }
  return {{"has_session", find_session(roles.edge, session).record != nullptr}, {"streams", std::move(streams)}};
}

Result<json::object> explain_at_edge(Roles& roles, const ExplainQuery& query, std::string_view session) {
  const EventView event = query.event;
  if (query.first_entry > 0) return json::object{{"summary", evaluate_summary(roles.edge.upstream().summary(), query)}};
  const auto [record, attached, is_in_doubt] = find_session(roles.edge, session);
  if (!record) return Error{Code::unavailable, "the session has just moved"};
  // If a tenant's filter brings this broker down, its session must get the blame, and then stay in quarantine.
  std::optional<LoadMarker::Step> step;
  if (query.is_by_tenant) {
    if (!attached || !attached->is_active() || attached->state <= Session::State::joining)
      return Error{Code::invalid_request,
                   "the session is not connected, so only an administrator can have it explained"};
    step.emplace(roles.edge.load_marker(), attached);
  }
  json::object hop{{"role", "edge"},
                   {"state", SessionLookup{record, attached, is_in_doubt}.state()},
                   {"subscriptions", record->selectors.size()}};
  const Account* account = roles.services.context.tenants.accounts.owner_of(session);
  const bool is_withheld = account && !account->entitlement.accepts(event);
  if (is_withheld) hop.insert({{"is_withheld", true}, {"examined", record->selectors.size()}});
  std::vector<wire::SubscriptionId> accepting;
  if (!is_withheld) accepting = read_selectors(hop, *record, account, query);
  const bool is_indexed =
      !query.is_by_tenant && attached && attached->is_active() && attached->state > Session::State::joining;
  if (is_indexed && !is_withheld) accepting = roles.edge.accepting(*attached, event.bytes());
  if (!is_indexed && accepting.empty() && hop.at("examined") != record->selectors.size())
    hop["next_selector"] = hop.at("examined").as_uint64();
  std::ranges::sort(accepting);
  json::array matches;
  for (const wire::SubscriptionId id : accepting)
    if (matches.size() < kMostMatchesShown) matches.push_back(describe_subscription(*record, id));
  if (!accepting.empty()) hop.erase("nearest");
  for (std::size_t bytes = 0; json::value & match : matches)
    if (bytes < kMostBytesCharged) bytes += add_costs(match.as_object(), *record, roles.edge, account, query);
  if (json::value* nearest = hop.if_contains("nearest"))
    add_costs(nearest->as_object(), *record, roles.edge, account, query);
  hop["passes"] = !accepting.empty();
  hop["accepting"] = accepting.size();
  hop["matches"] = std::move(matches);
  if (!query.is_by_tenant) add_upstream(hop, roles.services.context.cluster, roles.edge.upstream(), query);
  return hop;
}

Result<json::object> explain_at_parent(Roles& roles, const ExplainQuery& query, std::string_view child_name,
                                       flow::Id flow) {
  const EventView event = query.event;
  const ClusterView& cluster = roles.services.context.cluster;
  const BrokerId broker = cluster.membership.find(child_name);
  for (auto& [tier, relay] : roles.relays) {
    const Child* child = find_child(relay.downstream(), broker, flow);
    if (!child) continue;
    relay.settle();
    json::object hop{{"role", "relay"},
                     {"lane", cluster.layout.lane_of(query.stream, cluster.self)},
                     {"passes", relay.downstream().wants(*child, event)}};
    add_upstream(hop, cluster, relay.upstream(), query);
    return hop;
  }
  for (auto& [log, led] : roles.logs.streams()) {
    const Child* child = find_child(led.stream_sender.downstream(), broker, flow);
    if (!child) continue;
    const bool is_filtered = led.stream_sender.is_filtered(*child);
    return json::object{{"role", "stream"},
                        {"advertises", advertises(publisher_table_of(roles, log), event)},
                        {"filtered", is_filtered},
                        {"passes", !is_filtered || led.stream_sender.downstream().wants(*child, event)}};
  }
  return Error{Code::unavailable, "the flow to " + std::string(child_name) + " has just moved"};
}

}  // namespace weir
