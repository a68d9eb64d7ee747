#pragma once

#include <boost/json/object.hpp>

#include "admin/status/observer.h"

namespace weir::admin {

/// Returns the order to give in the state that was read, or the reason to give none.
using MakeOrder = std::function<Result<boost::json::object>(const boost::json::value& state)>;

/// Changes something in the directory by compare-and-swap. It asks `question`, whose reply has a "revision", and gives
/// an order that holds for that revision only. A copy of the order that is held up in the network therefore cannot undo
/// a later one. If another change comes between the two steps, it starts again. Each request has `timeout`.
///
/// The order also quotes the reply's "moment", and so expires. If its outcome is in doubt, this returns only once it
/// has, and the error says so: the broker's own write may still be on its way to etcd.
Reply give_order(ClientOptions cluster, const boost::json::value& question, const MakeOrder& make_order,
                 Timeout timeout);

}  // namespace weir::admin
