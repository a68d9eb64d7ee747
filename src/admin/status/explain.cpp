#include "admin/status/explain.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json/serialize.hpp>
#include <cmath>
#include <set>
#include <utility>

#include "admin/status/fields.h"
#include "admin/status/sessions.h"

namespace weir::admin {
namespace {

namespace json = boost::json;

/// No real path is this long. The limit ends a loop, which can arise while brokers are changing roles.
constexpr std::size_t kMaxHops = 8;

/// The two ends of the path that an event would take.
struct Ends {
  const BrokerHealth* edge = nullptr;
  std::optional<std::uint64_t> stream;
  std::string refusal;  ///< Why the publisher could not publish it, if it could not.
};

Result<Ends> locate(Observer& cluster, const ExplainRequest& request, const json::object& question) {
  Ends ends;
  std::optional<std::pair<bool, std::uint64_t>> best;  // Streams that advertise the event come first.
  Error trouble;
  std::set<std::uint64_t> streams_seen;
  cluster.ask_all(question, [&](std::size_t index, const Reply& reply) {
    if (!reply) {
      trouble = reply.error();
      return;
    }
    if (flag(*reply, "has_session")) ends.edge = &cluster.membership().brokers[index];
    for (const json::value& stream : list(*reply, "streams")) {
      if (flag(stream, "has_publisher") && !request.is_published) ends.refusal = text(stream, "refusal");
      streams_seen.insert(number(stream, "stream"));
      const std::pair rank(!flag(stream, "advertises"), number(stream, "stream"));
      if ((request.publisher.empty() || flag(stream, "has_publisher")) && (!best || rank < *best)) best = rank;
    }
  });
  if (ends.edge && best) {
    ends.stream = best->second;
    return ends;
  }
  if (trouble.code != Code::ok && trouble.code != Code::unavailable) return trouble;
  const std::string missing = !ends.edge                  ? fmt::format("session \"{}\"", request.session)
                              : request.publisher.empty() ? "stream"
                                                          : fmt::format("publisher \"{}\"", request.publisher);
  // Every broker in service may answer while some log has no leader.
  if (!ends.edge) {
    const auto edge = edge_of(cluster, request.session);
    if (!edge && edge.error().code == Code::unavailable) trouble = edge.error();
  } else if (std::cmp_less(streams_seen.size(),
                           std::ranges::count_if(cluster.membership().log_names,
                                                 [](const std::string& log) { return log.starts_with("stream-"); }))) {
    trouble = {Code::unavailable, "some stream has no leader that answers"};
  }
  if (trouble.code == Code::ok) return Error{Code::invalid_name, "there is no " + missing};
  return Error{Code::unavailable,
               fmt::format("found no {}, but not every broker answered: {}", missing, trouble.message)};
}

/// How far the event is from the nearest entry in a slice of a summary. An empty slice is infinitely far.
std::vector<double> distance_of(const json::value& summary) {
  std::vector<double> distance;
  json::error_code ignored;
  for (const json::value& part : list(summary, "distance")) distance.push_back(part.to_number<double>(ignored));
  return distance.empty() ? std::vector{HUGE_VAL} : distance;
}

/// The filters of a session that is away are not in the index, so the edge reads them, a slice for each question.
Reply ask_until_a_selector_accepts(Observer& cluster, const BrokerHealth& broker, json::object question) {
  Reply hop = cluster.ask_patiently(broker, question);
  for (std::uint64_t first = 0; hop && number(*hop, "next_selector") > first;) {
    first = number(*hop, "next_selector");
    question["first_selector"] = first;
    const json::value nearest = field(*hop, "nearest");
    hop = cluster.ask_patiently(broker, question);
    if (hop && !flag(*hop, "passes") && distance_of(nearest) < distance_of(field(*hop, "nearest")))
      hop->as_object()["nearest"] = nearest;
  }
  return hop;
}

/// A broker reads only a slice of its summary for each question, so that its events never wait long.
Reply ask_hop(Observer& cluster, const BrokerHealth& broker, json::object question) {
  Reply hop = ask_until_a_selector_accepts(cluster, broker, question);
  for (std::uint64_t next = hop ? number(field(*hop, "summary"), "next") : 0; next > 0;) {
    question["first_entry"] = next;
    Reply more = cluster.ask(broker, question);
    if (!more) return more;
    const json::value& slice = field(*more, "summary");
    if (distance_of(slice) < distance_of(field(*hop, "summary"))) hop->as_object()["summary"] = slice;
    next = number(slice, "next") > next ? number(slice, "next") : 0;
  }
  return hop;
}

/// Asks each broker on the path, starting at the edge and ending at the stream's primary.
Result<std::vector<json::value>> ask_along_path(Observer& cluster, const BrokerHealth* broker, json::object question) {
  std::vector<json::value> hops;
  while (broker && hops.size() < kMaxHops) {
    Reply hop = ask_hop(cluster, *broker, question);
    if (!hop) return Error{hop.error().code, broker->name + ": " + hop.error().message};
    hop->as_object()["broker"] = broker->name;
    hop->as_object()["site"] = broker->site;
    hop->as_object()["site_name"] = broker->site_name;
    hops.push_back(*hop);
    if (text(*hop, "role") == "stream") return hops;
    question["child"] = broker->name;
    question["flow"] = number(field(*hop, "parent"), "flow");
    broker = cluster.membership().find(text(field(*hop, "parent"), "broker"));
  }
  return Error{Code::unavailable, text(hops.back(), "broker") + " is looking for a new parent; try again"};
}

/// A parent keeps its children's entries only in its index, so an entry's text comes from the child's own summary.
void describe_forwarding(json::value& hop, const json::value& child, json::array& reasons) {
  const json::value& summary = field(child, "summary");
  const std::string name = text(child, "broker");
  const bool passes = flag(hop, "passes"), admits = flag(summary, "admits");
  hop.as_object()["verdict"] =
      fmt::format("{} the {} on {}", passes ? "forwards it to" : "keeps it from", text(child, "role"), name);
  const std::string entry = fmt::format("entry {}", number(summary, "entry"));
  if (admits) {
    reasons.emplace_back(fmt::format("{} of that summary admits it: {}", entry, text(summary, "text")));
  } else if (field(summary, "text").is_null()) {
    reasons.emplace_back("that summary is empty");
  } else {
    reasons.emplace_back(
        fmt::format("nothing in that summary admits it; the nearest is {}: {}", entry, text(summary, "text")));
    reasons.emplace_back("which needs: " + text(summary, "unmet"));
  }
  const bool is_stream = text(hop, "role") == "stream";
  if (is_stream && !flag(hop, "advertises")) {
    reasons.emplace_back(
        "no publisher on this stream advertises such an event yet; one that does is sent the entries first");
  } else if (is_stream && !flag(hop, "filtered")) {
    reasons.emplace_back("everything is forwarded for a moment, while a new advertisement takes effect");
  } else if (passes != admits) {
    reasons.emplace_back(fmt::format("but the summary is changing, and the copy here said {}", passes ? "yes" : "no"));
  }
}

void describe_costs(const json::value& subscription, json::array& reasons) {
  if (field(subscription, "bytes").is_null()) return;
  const std::string indexing = text(subscription, "indexing");
  reasons.emplace_back(fmt::format("it is {}{}charged {} bytes and {} of work", indexing, indexing.empty() ? "" : "; ",
                                   number(subscription, "bytes"), number(subscription, "work")));
}

void describe_edge(json::value& hop, std::string_view session, json::array& reasons) {
  const auto describe = [](const json::value& one) {
    return fmt::format("subscription {}: {}", json::serialize(field(one, "id")), text(one, "filter"));
  };
  const std::string state = text(hop, "state");
  const std::uint64_t all = number(hop, "subscriptions"), shown = list(hop, "matches").size();
  const char* verb = flag(hop, "is_withheld") ? "withholds it from"
                     : !flag(hop, "passes")   ? "has no filter for it in"
                     : state == "live"        ? "delivers it to"
                                              : "owes it to";
  hop.as_object()["verdict"] = fmt::format("{} session {}, which is {}", verb, session, state);
  for (const json::value& match : list(hop, "matches")) {
    reasons.emplace_back("accepted by " + describe(match));
    describe_costs(match, reasons);
  }
  if (number(hop, "accepting") > shown)
    reasons.emplace_back(fmt::format("and by {} more", number(hop, "accepting") - shown));
  if (flag(hop, "passes")) return;
  if (flag(hop, "is_withheld")) {
    reasons.emplace_back("the entitlement of the session's tenant does not accept it");
    return;
  }
  if (all == 0) reasons.emplace_back("it has no subscriptions");
  if (const json::value& nearest = field(hop, "nearest"); !nearest.is_null()) {
    reasons.emplace_back(fmt::format("the nearest of its {} is {}", all, describe(nearest)));
    if (!text(nearest, "unmet").empty()) reasons.emplace_back("which needs: " + text(nearest, "unmet"));
    for (const json::value& mismatch : list(nearest, "wrong_types")) reasons.push_back(mismatch);
    describe_costs(nearest, reasons);
  }
  if (number(hop, "examined") < all)
    reasons.emplace_back(fmt::format("only {} of its selectors were read", number(hop, "examined")));
}

json::value describe_path(std::vector<json::value> hops, const ExplainRequest& request, std::uint64_t stream,
                          const std::string& refusal = "") {
  json::value stopped_at;
  std::ranges::reverse(hops);
  // A session that is not live is served from the log, through a flow of its own, whatever the live flows do.
  const bool is_owed = flag(hops.back(), "passes") && text(hops.back(), "state") != "live";
  if (is_owed && hops.size() > 1) {
    hops.erase(hops.begin() + 1, hops.end() - 1);
    hops.front().as_object()["passes"] = true;
    hops.front().as_object()["verdict"] = "keeps it in its log";
  }
  // A parent has no entries for an event that its stream does not advertise. But nobody can publish that event until
  // the advertisement has been widened, and the parent then forwards whatever its child wants.
  for (std::size_t n = hops.size() - 1; !flag(hops.front(), "advertises") && n > 0; --n) {
    if (flag(hops[n], "passes") || flag(field(hops[n], "summary"), "admits")) hops[n - 1].as_object()["passes"] = true;
  }
  for (std::size_t n = 0; n < hops.size(); ++n) {
    json::array reasons;
    if (n + 1 == hops.size())
      describe_edge(hops[n], request.session, reasons);
    else if (!is_owed)
      describe_forwarding(hops[n], hops[n + 1], reasons);
    hops[n].as_object()["reasons"] = std::move(reasons);
    hops[n].as_object()["reached"] = stopped_at.is_null() && refusal.empty();
    if (stopped_at.is_null() && !flag(hops[n], "passes")) stopped_at = n;
  }
  return {{"session", request.session},
          {"stream", fmt::format("stream-{}", stream)},
          {"refusal", refusal},
          {"outcome", !refusal.empty()       ? "refused"
                      : is_owed              ? "kept"
                      : stopped_at.is_null() ? "delivered"
                                             : "stopped"},
          {"stopped_at", stopped_at},
          {"hops", json::array(hops.begin(), hops.end())}};
}

/// The summaries on the way hold other tenants' filters, so a tenant is shown only the last hop.
Reply explain_to_tenant(Observer& cluster, ExplainRequest request, json::object question) {
  if (request.session.starts_with(request.own_prefix)) request.session.erase(0, request.own_prefix.size());
  question["session"] = request.session;
  question["own"] = true;
  const auto edge = edge_of(cluster, request.session);
  if (!edge) return edge.error();
  if (!request.publisher.empty() && !request.is_published)
    return Error{Code::forbidden, "following a publisher takes the right to administer; leave it out"};
  Reply hop = ask_until_a_selector_accepts(cluster, **edge, question);
  if (!hop) return hop;
  hop->as_object()["broker"] = (*edge)->name;
  hop->as_object()["site"] = (*edge)->site;
  hop->as_object()["site_name"] = (*edge)->site_name;
  json::value explanation = describe_path({*hop}, request, 0);
  explanation.as_object().erase("stream");
  return explanation;
}

}  // namespace

Reply explain(Observer& cluster, const ExplainRequest& request) {
  json::object question{{"op", "explain"},
                        {"event", boost::algorithm::hex(request.event)},
                        {"session", request.session},
                        {"publisher", request.publisher}};
  const Error error = cluster.refresh_membership();
  if (error.code == Code::forbidden) return explain_to_tenant(cluster, request, question);
  if (cluster.membership().brokers.empty()) return error;
  const Result<Ends> ends = locate(cluster, request, question);
  if (!ends && ends.error().code == Code::forbidden) return explain_to_tenant(cluster, request, question);
  if (!ends) return ends.error();
  question["stream"] = *ends->stream;
  auto hops = ask_along_path(cluster, ends->edge, std::move(question));
  if (!hops) return hops.error();
  return describe_path(std::move(*hops), request, *ends->stream, ends->refusal);
}

}  // namespace weir::admin
