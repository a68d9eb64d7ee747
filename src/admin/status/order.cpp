#include "admin/status/order.h"

#include <algorithm>
#include <random>
#include <thread>
#include <utility>

#include "admin/status/fields.h"
#include "admin/status/sessions.h"
#include "base/time.h"
#include "protocol/order_lifetime.h"

namespace weir::admin {
namespace {

namespace json = boost::json;

constexpr Duration kBetweenAttempts = 100ms, kTimeForAFailover = 10s;

Error unknown_outcome(Error error) {
  error.message +=
      ". The outcome is unknown: the change may have been made, or may still be. Have an administrator give the order "
      "again until it succeeds";
  return error;
}

void try_next_server(ClientOptions& cluster) {
  std::this_thread::sleep_for(kBetweenAttempts);
  std::rotate(cluster.servers.begin(), cluster.servers.begin() + 1, cluster.servers.end());
}

/// Returns the id of the order that the log's placement records, once that no longer has `revision`.
Result<std::uint64_t> settle(ClientOptions cluster, std::string_view log, std::uint64_t revision, Timeout timeout,
                             const OnDoubt& on_doubt) {
  for (std::string told;; try_next_server(cluster)) {
    const Reply reply = ask(cluster, {{"op", "settle"}, {"log", log}, {"revision", revision}}, timeout);
    if (reply) return number(*reply, "order");
    if (reply.error().code != Code::unavailable) return unknown_outcome(reply.error());
    if (std::exchange(told, reply.error().message) != reply.error().message) on_doubt(reply.error());
  }
}

}  // namespace

Reply give_order(ClientOptions cluster, json::object question, const MakeOrder& make_order, Timeout timeout,
                 const OnDoubt& on_doubt) {
  question["before_order"] = true;  // A caller without the right is then refused before any order is in doubt.
  std::string told;
  for (bool was_sent = false;; was_sent = true) {
    // Only the broker that gave the moment accepts it. A conflict may mean that two connections reached two brokers, so
    // from then on both steps share one.
    std::optional<Conversation> shared;
    if (was_sent) shared.emplace(cluster);
    const auto send = [&](const json::value& request) {
      return shared ? shared->ask(request, timeout) : ask(cluster, request, timeout);
    };
    const Reply state = send(question);
    if (!state && !was_sent) return state.error();
    Reply reply = state;
    if (state) {
      Result<json::object> order = make_order(*state);
      if (!order) return order.error();
      for (const char* field : {"revision", "moment"})
        if (const json::value* seen = state->as_object().if_contains(field)) (*order)[field] = *seen;
      reply = send(*order);
      if (reply) return reply;
    }
    const Error& error = reply.error();
    if (error.code != Code::unavailable && error.code != Code::conflict) {
      // Every copy of an order is refused alike, unless an earlier one has locked the caller out.
      const bool was_judged = state && error.code != Code::unauthenticated && error.code != Code::forbidden;
      return was_judged ? error : unknown_outcome(error);
    }
    if (!was_sent && error.code == Code::conflict) continue;
    if (std::exchange(told, error.message) != error.message) on_doubt(error);
    try_next_server(cluster);
  }
}

/// A name that is shown as deleted may not be saved as that yet, so only the answer to an order counts.
Result<bool> delete_publisher(Observer& cluster, std::string_view name, bool may_fence, const OnDoubt& on_doubt) {
  const auto state_of = [](const PublisherAt& at) { return text(field(at.state, "publisher"), "state"); };
  Result<PublisherAt> first = find_publisher(cluster, name);
  for (const Instant deadline = Instant::clock::now() + kTimeForAFailover;
       !first && first.error().code == Code::unavailable && Instant::clock::now() < deadline;
       first = find_publisher(cluster, name))
    std::this_thread::sleep_for(kBetweenAttempts);
  if (!first) return first.error();
  if (!first->broker) return false;
  if (state_of(*first) == "connected" && !may_fence)
    return Error{Code::invalid_request, "a process has the name open. Stop it, or give --force to fence it out"};
  std::string told;
  for (Result<PublisherAt> at = first;; at = find_publisher(cluster, name)) {
    if (at && !at->broker) return true;
    if (at && field(at->state, "revision") != field(first->state, "revision") && state_of(*at) != "deleted")
      return Error{Code::conflict, "another process has opened the name meanwhile, before or after it was deleted"};
    const Reply reply = !at ? Reply(at.error())
                            : cluster.ask(*at->broker, {{"op", "delete_publisher"},
                                                        {"name", name},
                                                        {"revision", field(at->state, "revision")},
                                                        {"moment", field(at->state, "moment")}});
    if (reply) return state_of(*first) != "deleted";
    const Error& error = reply.error();
    if (error.code != Code::unavailable && error.code != Code::conflict) return unknown_outcome(error);
    if (error.code == Code::unavailable && std::exchange(told, error.message) != error.message) on_doubt(error);
    std::this_thread::sleep_for(kBetweenAttempts);
  }
}

Error order_recovery(const ClientOptions& cluster, const std::string& address, std::string_view log, RecoverFrom from,
                     const json::value& placement, Timeout timeout, const OnDoubt& on_doubt) {
  ClientOptions chosen = cluster;
  chosen.servers = {address};
  const Reply fresh = ask(chosen, {{"op", "placement"}, {"log", log}}, timeout);
  if (!fresh) return fresh.error();
  std::random_device random;
  // Any reader of JSON can hold such a number.
  const std::uint64_t id = std::uniform_int_distribution<std::uint64_t>(1, std::uint64_t{1} << 53)(random);
  const std::uint64_t revision = number(placement, "revision");
  json::object order{{"op", "recover"}, {"log", log},           {"empty", from == RecoverFrom::nothing},
                     {"order", id},     {"revision", revision}, {"moment", field(*fresh, "moment")}};
  if (from == RecoverFrom::copy_without_filters) order["void_filters"] = true;
  Reply reply = ask(chosen, order, timeout);
  // The broker waits a while for the holders each time, which paces this.
  for (bool has_told = false; !reply && reply.error().message == kHoldersMayBeCutOff; has_told = true) {
    if (!has_told) on_doubt(reply.error());
    reply = ask(chosen, {{"op", "placement"}, {"log", log}}, timeout);
    if (!reply) break;
    order["moment"] = field(*reply, "moment");
    reply = ask(chosen, order, timeout);
  }
  if (reply) return {};

  // Even a refusal speaks only for one copy of the order.
  const Result<std::uint64_t> recorded = settle(cluster, log, revision, timeout, on_doubt);
  if (!recorded) return recorded.error();
  if (*recorded == id) return {};
  if (*recorded != 0 && *recorded != number(placement, "order"))
    return {Code::conflict, "another order to recover this log has taken the place of this one"};
  return reply.error();
}

}  // namespace weir::admin
