#include "admin/status/sessions.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "admin/status/fields.h"

namespace weir::admin {
namespace {

namespace json = boost::json;

/// An answer about sessions is complete only if every group's leader has given its part.
class Coverage {
 public:
  explicit Coverage(std::string_view logs = "session groups") : logs_(logs) {}

  void add(const Reply& reply) {
    if (!reply) {
      trouble_ = reply.error();
      return;
    }
    all_ = number(*reply, "group_count");
    for (const json::value& group : list(*reply, "groups")) seen_.insert(number(group));
  }

  Error shortfall() const {
    if (all_ == 0) return trouble_;
    if (seen_.size() >= all_) return {};
    return {Code::unavailable,
            fmt::format("{} of the {} {} have no leader that answers", all_ - seen_.size(), all_, logs_)};
  }

 private:
  std::string_view logs_;
  std::set<std::uint64_t> seen_;
  std::uint64_t all_ = 0;
  Error trouble_{Code::unavailable, "no broker is in service"};
};

/// Returns the first page, once it has read the later ones too.
Reply read_pages(Observer& cluster, const BrokerHealth& broker, json::object question, const Reply& first,
                 Listing& found) {
  const std::string kind = text(question, "op");
  for (Reply page = first; page; page = cluster.ask_patiently(broker, question)) {
    if (field(*page, "groups") != field(*first, "groups")) return Error{Code::unavailable, kind + " are moving"};
    if (list(*page, kind).empty()) return first;
    for (const json::value& session : list(*page, kind)) {
      if (!session.is_object()) continue;
      question["after"] = text(session, "name");
      (found.rows[text(session, "name")] = session.get_object())["broker"] = broker.name;
    }
  }
  return Error{Code::unavailable, broker.name + " does not answer"};
}

Result<Listing> list_all(Observer& cluster, std::string_view kind, std::string_view tenant, Coverage coverage) {
  if (Error error = cluster.read_brokers(); error.code != Code::ok) return error;
  const json::object question{{"op", kind}, {"tenant", tenant}};
  std::vector<std::pair<std::size_t, Reply>> first_pages;
  cluster.ask_all(
      question, [&](std::size_t index, const Reply& reply) { first_pages.emplace_back(index, reply); }, kCheckTimeout);
  Listing found;
  for (const auto& [index, first] : first_pages)
    coverage.add(first ? read_pages(cluster, cluster.membership().brokers[index], question, first, found) : first);
  found.shortfall = coverage.shortfall();
  return found;
}

}  // namespace

Result<Listing> list_sessions(Observer& cluster, std::string_view tenant) {
  return list_all(cluster, "sessions", tenant, Coverage());
}

Result<Listing> list_publishers(Observer& cluster, std::string_view tenant) {
  return list_all(cluster, "publishers", tenant, Coverage("streams"));
}

Result<PublisherAt> find_publisher(Observer& cluster, std::string_view name) {
  PublisherAt found;
  Coverage coverage("streams");
  const auto on_reply = [&](std::size_t index, const Reply& reply) {
    coverage.add(reply);
    if (reply && field(*reply, "publisher").is_object()) found = {&cluster.membership().brokers[index], *reply};
  };
  cluster.ask_all(json::object{{"op", "publisher"}, {"name", name}}, on_reply, kCheckTimeout);
  if (Error error = coverage.shortfall(); !found.broker && error.code != Code::ok) return error;
  return found;
}

Error await_widening(Observer& cluster, std::string_view tenant, Duration patience) {
  const json::object question{{"op", "tenant"}, {"action", "refresh"}, {"name", tenant}};
  const Instant deadline = Instant::clock::now() + patience;
  Coverage coverage;
  for (;; std::this_thread::sleep_for(20ms)) {
    cluster.ask_all(
        question, [&](std::size_t, const Reply& reply) { coverage.add(reply); }, kCheckTimeout);
    if (coverage.shortfall().code == Code::ok || Instant::clock::now() > deadline) return coverage.shortfall();
  }
}

Result<const BrokerHealth*> edge_of(Observer& cluster, std::string_view session) {
  if (Error error = cluster.read_brokers(); error.code != Code::ok) return error;
  const BrokerHealth* edge = nullptr;
  Coverage coverage;
  const auto on_reply = [&](std::size_t index, const Reply& reply) {
    coverage.add(reply);
    if (reply && field(*reply, "subscriptions").is_array()) edge = &cluster.membership().brokers[index];
  };
  cluster.ask_all(json::object{{"op", "session"}, {"session", session}, {"first", INT64_MAX}}, on_reply, kCheckTimeout);
  if (edge) return edge;
  if (Error error = coverage.shortfall(); error.code != Code::ok) return error;
  return Error{Code::no_such_session, fmt::format("there is no session \"{}\"", session)};
}

Reply show_session(Observer& cluster, std::string_view session) {
  const auto edge = edge_of(cluster, session);
  if (!edge) return edge.error();
  json::array subscriptions;
  for (json::value first = INT64_MIN;;) {
    const Reply page =
        cluster.ask_patiently(**edge, json::object{{"op", "session"}, {"session", session}, {"first", first}});
    if (!page) return page.error();
    if (!field(*page, "subscriptions").is_array())
      return Error{Code::unavailable, "the session has just moved or gone"};
    std::ranges::copy(list(*page, "subscriptions"), std::back_inserter(subscriptions));
    first = field(*page, "next");
    if (first.is_null()) {
      return json::value{{"name", session},
                         {"broker", (*edge)->name},
                         {"state", text(*page, "state")},
                         {"subscriptions", std::move(subscriptions)}};
    }
  }
}

}  // namespace weir::admin
