#include "admin/status/order.h"

#include <algorithm>
#include <thread>

#include "protocol/order_lifetime.h"

namespace weir::admin {

Reply give_order(ClientOptions cluster, const boost::json::value& question, const MakeOrder& make_order,
                 Timeout timeout) {
  Instant expiry;  // Until then, a copy of an order that has been given may still be obeyed.
  bool was_sent = false;
  const auto fail = [&](Error error) {
    if (!was_sent || (error.code != Code::unavailable && error.code != Code::conflict)) return error;
    std::this_thread::sleep_until(expiry);
    error.message +=
        ". The outcome is unknown: the change may have been made, or may still be. Give this order or the opposite one "
        "until it succeeds";
    return error;
  };
  for (Instant deadline = kNever;;) {
    // Only the broker that gave the moment accepts it. A conflict may mean that two connections reached two brokers, so
    // from then on both steps share one.
    std::optional<Conversation> shared;
    if (deadline != kNever) shared.emplace(cluster);
    const auto send = [&](const boost::json::value& request) {
      return shared ? shared->ask(request, timeout) : ask(cluster, request, timeout);
    };
    const Reply state = send(question);
    if (!state) return fail(state.error());
    Result<boost::json::object> order = make_order(*state);
    if (!order) return fail(order.error());
    if (const auto* revision = state->as_object().if_contains("revision")) (*order)["revision"] = *revision;
    if (const auto* moment = state->as_object().if_contains("moment")) {
      (*order)["moment"] = *moment;
      expiry = Instant::clock::now() + kOrderLifetime;
    }
    was_sent = true;
    Reply reply = send(*order);
    if (reply) return reply;
    if (reply.error().code != Code::conflict || Instant::clock::now() > deadline) return fail(reply.error());
    // If the first broker is not fit for both steps, another may be.
    if (deadline != kNever) std::rotate(cluster.servers.begin(), cluster.servers.begin() + 1, cluster.servers.end());
    deadline = std::min(deadline, Instant::clock::now() + timeout);
  }
}

}  // namespace weir::admin
