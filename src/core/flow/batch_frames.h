#pragma once

// Sends and receives batches without copying their events, wherever those have an owner (base/shared_bytes.h).

#include "core/cluster/peers.h"
#include "core/flow/messages.h"

namespace weir::flow {

void send(Peers& peers, Link link, const Batch& batch);

/// Completes a batch that has just been decoded from a frame of that link: counts its events, and gives them an owner
/// if that needs no copy. Call it once for every such frame. Returns false if the events are malformed.
[[nodiscard]] bool complete(Peers& peers, Link from, Batch& batch);

}  // namespace weir::flow
