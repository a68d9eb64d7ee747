#include "admin/status/order.h"

#include "base/time.h"

namespace weir::admin {

Reply give_order(const ClientOptions& cluster, const boost::json::value& question, const MakeOrder& make_order,
                 Timeout timeout) {
  for (Instant deadline = kNever;;) {
    const Reply state = ask(cluster, question, timeout);
    if (!state) return state.error();
    Result<boost::json::object> order = make_order(*state);
    if (!order) return order.error();
    if (const auto* revision = state->as_object().if_contains("revision")) (*order)["revision"] = *revision;
    Reply reply = ask(cluster, *order, timeout);
    if (reply || reply.error().code != Code::conflict || Instant::clock::now() > deadline) return reply;
    deadline = std::min(deadline, Instant::clock::now() + timeout);
  }
}

}  // namespace weir::admin
