#pragma once

// Orders to the cluster. Once one may have been sent, a copy of it may be obeyed at any later time, so these functions
// have no time limit from then on. They return an error only if the order cannot act, or if the cluster will no longer
// hear the caller, in which case the error says that the outcome is unknown. Each request has `timeout`.

#include <boost/json/object.hpp>

#include "admin/status/observer.h"

namespace weir::admin {

/// Returns the order to give in the state that was read, or the reason to give none.
using MakeOrder = std::function<Result<boost::json::object>(const boost::json::value& state)>;

/// Told why an order's outcome is not known yet, whenever the reason changes.
using OnDoubt = std::function<void(const Error& reason)>;

/// Changes something in the directory by compare-and-swap. It asks `question`, whose reply has a "revision", and gives
/// an order that holds for that revision only. It starts again until that succeeds, which voids every copy of the order
/// that is held up. The order also quotes the reply's "moment", so that it expires if the caller is interrupted.
Reply give_order(ClientOptions cluster, boost::json::object question, const MakeOrder& make_order, Timeout timeout,
                 const OnDoubt& on_doubt);

/// Deletes a publisher's name, and returns whether there was one. A name that a process has open is refused, unless
/// `may_fence` is set. If another process opens it meanwhile, the error is `conflict`.
Result<bool> delete_publisher(Observer& cluster, std::string_view name, bool may_fence, const OnDoubt& on_doubt);

/// What a log is to go on from.
enum class RecoverFrom {
  copy,
  /// The copy, but if it is a session group's and may lack a change, its sessions must give their filters again.
  copy_without_filters,
  nothing,
};

/// Orders the broker at `address` to recover a log. `placement` is the reply to the request of that name, and must have
/// been read before the log's copies were examined. What justified the order may not last, so it is not given again:
/// unless it succeeds, it is voided by a write to the placement, through any broker of `cluster`.
Error order_recovery(const ClientOptions& cluster, const std::string& address, std::string_view log, RecoverFrom from,
                     const boost::json::value& placement, Timeout timeout, const OnDoubt& on_doubt);

}  // namespace weir::admin
