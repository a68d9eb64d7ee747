#pragma once

#include <deque>
#include <map>

#include "client/reactor.h"
#include "gateway/gateway.h"

namespace weir::gateway {

/// What all of a gateway's visits share.
struct Commons {
  /// A native client's connections to a broker or two, and the other end of one of them.
  static constexpr std::size_t kDescriptorsPerClient = 2;

  Options options;
  Figures& figures;
  std::shared_ptr<client::Reactor> reactor = std::make_shared<client::Reactor>();
  Buffer input;  ///< Where every visit reads to.
  std::size_t descriptors = 0;
  /// Each name counts against its firm's quota, so no firm is given more than it has had in use at once.
  struct Names {
    std::size_t made = 0;
    std::deque<std::string> spare;
  };
  std::map<std::string, Names> names;  ///< By firm.

  bool has_room_for(std::size_t more) const { return descriptors + more <= options.most_descriptors; }
};

}  // namespace weir::gateway
