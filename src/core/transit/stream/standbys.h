#pragma once

#include <map>
#include <set>
#include <string>

#include "base/time.h"
#include "protocol/channel_key.h"

namespace weir {

/// The processes that wait for a publisher's name without fencing its holder, and how long a holder that has lost its
/// channel is given to come back. PublisherChannels owns it.
///
/// None of this is logged, and safety does not depend on it: a holder that is given up too soon is fenced, as it would
/// be by any later process.
class Standbys {
 public:
  /// How often standbys are told how far the name has got, and an idle holder is asked for a sign of life.
  static constexpr Duration kProbeInterval = 250ms;
  /// Probes are counted and not timed, so that a broker's own stall is not held against the holder.
  static constexpr int kMostUnansweredProbes = 4;
  /// For a holder whose connection has closed. If it is alive, it dials again at once.
  static constexpr Duration kReconnectTime = 500ms;
  static constexpr std::size_t kMostForAName = 16;

  using Waiting = std::map<std::string, std::set<ChannelKey>, std::less<>>;

  const Waiting& waiting() const { return waiting_; }
  /// Returns false if the name has too many already.
  bool add(std::string_view name, ChannelKey key) {
    std::set<ChannelKey>& keys = waiting_[std::string(name)];
    return keys.size() < kMostForAName && keys.insert(key).second;
  }
  void remove(const std::string& name, ChannelKey key) {
    std::set<ChannelKey>& keys = waiting_.at(name);
    keys.erase(key);
    if (keys.empty()) waiting_.erase(name);
  }

  void expect_holder_by(const std::string& name, Instant time) { returns_by_[name] = time; }
  void expect_all_holders_by(Instant time) {
    all_return_by_ = time;
    returns_by_.clear();
  }
  /// Until when a name that has no channel is kept for its holder.
  Instant kept_until(std::string_view name) const {
    const auto found = returns_by_.find(name);
    return found == returns_by_.end() ? all_return_by_ : found->second;
  }
  void expire(Instant now) {
    if (now >= all_return_by_) std::erase_if(returns_by_, [now](const auto& entry) { return entry.second <= now; });
  }

  Instant next_probe;

 private:
  Waiting waiting_;
  std::map<std::string, Instant, std::less<>> returns_by_;
  Instant all_return_by_;
};

}  // namespace weir
