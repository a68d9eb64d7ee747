#pragma once

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "base/prefetch.h"
#include "protocol/client/frames.h"

namespace weir::client {

struct Listener;

/// Maps each channel of a link to the session that gets its deliveries. The Link owns it. Channels are numbered
/// consecutively, so a direct-mapped cache, indexed by the number's low bits, stands in front of the map. It is dense,
/// and can be prefetched.
class Routes {
 public:
  struct Route {
    wire::Channel channel = 0;
    std::uint32_t column = 0;      ///< The session's column in the DedupTable.
    Listener* listener = nullptr;  ///< Null if the channel delivers to nobody.
  };

  void add(const Route& route) {
    all_.emplace(route.channel, route);
    if (all_.size() > cache_.size()) {
      cache_.assign(std::bit_ceil(all_.size()), {});
      mask_ = cache_.size() - 1;
    }
    cache_[slot_of(route.channel)] = route;
  }
  void erase(wire::Channel channel) {
    if (all_.erase(channel)) cache_[slot_of(channel)] = {};
  }

  /// Prefetches all the routes, unless they take more than so many bytes.
  void prefetch(std::size_t most_bytes) const {
    if (const std::size_t bytes = cache_.size() * sizeof(Route); bytes <= most_bytes)
      weir::prefetch(cache_.data(), bytes);
  }
  Route find(wire::Channel channel) {
    const Route& cached = cache_[slot_of(channel)];
    return cached.channel == channel ? cached : find_uncached(channel);
  }

 private:
  [[gnu::noinline]] Route find_uncached(wire::Channel channel) {
    const auto found = all_.find(channel);
    if (found == all_.end()) return Route{channel};
    cache_[slot_of(channel)] = found->second;
    return found->second;
  }
  std::size_t slot_of(wire::Channel channel) const { return channel & mask_; }

  std::vector<Route> cache_ = std::vector<Route>(1);
  std::size_t mask_ = 0;
  boost::unordered_flat_map<wire::Channel, Route> all_;
};

}  // namespace weir::client
