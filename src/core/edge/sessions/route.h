#pragma once

#include "protocol/client/frames.h"

namespace weir {

struct Session;

/// All that a round needs of a session for an ordinary delivery. An edge's routes lie together, so that they stay in
/// the workers' caches. The AddressTable owns them.
struct alignas(16) Route {
  Session* session = nullptr;
  std::uint32_t connection : 31 = 0;  ///< ClientConnection::slot
  bool is_direct : 1 = false;         ///< A copy of Session::is_direct().
  wire::Channel channel = 0;
};

/// The AddressTable's part of a Session.
struct Addressing {
  Route* route = nullptr;  ///< It has one while it has `versions` that are not retired.
  std::uint32_t number = 0, versions = 0;
};

}  // namespace weir
