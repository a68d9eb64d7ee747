#pragma once

#include <set>

#include "core/edge/sessions/session_registry.h"

namespace weir {

/// Tells a client what its session holds, a page at a time.
class SubscriptionLister {
 public:
  SubscriptionLister(Network& network, SessionRegistry& sessions) : network_(network), sessions_(sessions) {}

  void list(ChannelKey channel_key, wire::SubscriptionId first);
  void end_turn() { served_.clear(); }

 private:
  Network& network_;
  SessionRegistry& sessions_;
  /// These get only empty pages for the rest of the turn, so that a few bytes of requests cannot make much output.
  std::set<ChannelKey> served_;
};

}  // namespace weir
