#pragma once

// All that one connection can make the gateway hold or wait for. docs/stomp.md lists these for users.

#include "base/time.h"
#include "filter/filter.h"
#include "stomp/frame.h"

namespace weir::stomp {

/// Until a credential has been accepted, and after.
inline constexpr FrameLimits kStrangerLimits{.headers = 64, .head_bytes = 16 << 10, .body_bytes = 1 << 10};
inline constexpr FrameLimits kFrameLimits{kMaxAttributes + 8, kMaxSelectorBytes + (64 << 10), kMaxEventBytes};

/// Of the headers that are kept: receipts, ids and destinations.
inline constexpr std::size_t kMostLabelBytes = 512;
inline constexpr std::size_t kMostSubscriptions = 65'536, kMostDurables = 64;

// Beyond these the connection is not read until the cluster has answered.
inline constexpr std::size_t kMostUnanswered = 16'384, kMostUnansweredBytes = 4 << 20;

// Beyond these the cluster is not read until the client has caught up. The brokers keep what it is owed.
inline constexpr std::size_t kPauseAtBacklog = 1 << 20, kPauseAtUnacknowledged = 10'000;

/// Pausing comes too late if one read from the cluster is copied for very many subscriptions. The connection ends.
inline constexpr std::size_t kMostBacklog = 64 << 20;

inline constexpr Duration kConnectPatience = 10s, kFarewellPatience = 20s;
inline constexpr std::chrono::milliseconds kShortestBeat = 100ms, kLongestBeat = 24h;

}  // namespace weir::stomp
