#pragma once

// The headers by which a STOMP client asks for sequence numbers, keys, strings, JSON bodies, conflation, snapshots,
// leaves and replay.

#include "gateway/stomp/stomp_client.h"

namespace weir::stomp {

/// The client's `client_id` must have been set.
Error read_connect_options(const Frame& connect, bool is_padded, StompClient& client);

struct SubscribeOptions {
  ChangeOptions change;
  std::optional<ReplayStart> from;
};
Result<SubscribeOptions> read_subscribe_options(const Frame& subscribe, bool is_durable);

}  // namespace weir::stomp
