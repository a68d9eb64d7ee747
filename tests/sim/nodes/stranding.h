#pragma once

#include <optional>

#include "protocol/client/opening.h"

namespace weir::sim {

/// Returns the first Open among the frames that a client is sending, for use in SimNetwork::strands.
inline std::optional<wire::Open> first_open_in(Bytes bytes) {
  std::optional<wire::Open> found;
  for (Bytes frame; !found && wire::split_frame(bytes, frame, bytes.size()) == wire::Split::frame;)
    wire::dispatch<wire::Open>(frame, [&](const wire::Open& open) { found = open; });
  return found;
}

}  // namespace weir::sim
