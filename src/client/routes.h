#pragma once

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "base/prefetch.h"
#include "protocol/client_messages.h"

namespace weir::client {

struct Listener;

/// Which session each channel of a link delivers to. Channels are numbered in turn, so in front of the map is an array
/// indexed by the number's low bits, which is dense and can be prefetched.
class Routes {
 public:
  struct Route {
    wire::Channel channel = 0;
    std::uint32_t column = 0;      ///< In the table of repeats.
    Listener* listener = nullptr;  ///< Null if the channel delivers to nobody.
  };

  void add(const Route& route) {
    all_.emplace(route.channel, route);
    if (all_.size() > front_.size()) front_.assign(std::bit_ceil(all_.size()), {}), mask_ = front_.size() - 1;
    front_[place(route.channel)] = route;
  }
  void erase(wire::Channel channel) {
    if (all_.erase(channel)) front_[place(channel)] = {};
  }

  void prefetch(wire::Channel channel) const { weir::prefetch(&front_[place(channel)]); }
  Route find(wire::Channel channel) {
    Route& front = front_[place(channel)];
    if (front.channel == channel) return front;
    const auto found = all_.find(channel);
    return found == all_.end() ? Route{channel} : front = found->second;
  }

 private:
  std::size_t place(wire::Channel channel) const { return channel & mask_; }

  std::vector<Route> front_ = std::vector<Route>(1);
  std::size_t mask_ = 0;
  boost::unordered_flat_map<wire::Channel, Route> all_;
};

}  // namespace weir::client
