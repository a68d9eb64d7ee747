#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/client/progress.h"

namespace weir::client {

/// The tokens for a session's next Open.
struct KeptPosition {
  std::string position, evidence;
};

/// The latest wire::Position of one link, which owns it. A session copies the token only when it leaves the link, or
/// when a later position does not hold for it.
class LinkPosition {
 public:
  /// No position that has come so far holds for this channel.
  void on_opened(wire::Channel channel) {
    if (!token_.empty()) behind_.insert(channel);
  }
  /// Updates the channel's tokens, if it keeps any, as it leaves the link.
  void on_leaving(wire::Channel channel, KeptPosition* kept) {
    if (kept && holds_for(channel)) kept->position = token_;
    if (kept && !evidence_.empty()) kept->evidence = evidence_;
    behind_.erase(channel);
  }

  /// `token_of` returns where a channel keeps its token, or null.
  void take(const wire::Position& position, const auto& token_of) {
    evidence_ = position.token;
    if (position.is_only_evidence) return;
    for (const wire::Channel channel : position.behind)
      if (KeptPosition* kept = holds_for(channel) ? token_of(channel) : nullptr) kept->position = token_;
    token_ = position.token;
    behind_.clear();
    behind_.insert(position.behind.begin(), position.behind.end());
  }

 private:
  bool holds_for(wire::Channel channel) const { return !token_.empty() && !behind_.contains(channel); }

  std::string token_, evidence_;
  boost::unordered_flat_set<wire::Channel> behind_;
};

}  // namespace weir::client
