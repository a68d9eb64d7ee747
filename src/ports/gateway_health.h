#pragma once

#include <functional>
#include <set>
#include <string>

namespace weir {

/// Hears the addresses of the brokers that a gateway's clients are still waiting for. The last call has none.
using OnGatewayProgress = std::function<void(std::set<std::string> awaited)>;

/// Has the broker's STOMP gateway prove a round trip on every connection that it needs. The callback runs on the
/// broker's thread, and never from inside the call. One check must end before the next begins.
using CheckGateway = std::function<void(OnGatewayProgress)>;

}  // namespace weir
