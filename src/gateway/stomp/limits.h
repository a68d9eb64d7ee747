#pragma once

// All that one connection can make the gateway hold or wait for. docs/limits.md lists these for users.
// The gateway also adds up what each tenant's connections hold (gateway/service/tenants.h).

#include "base/time.h"
#include "gateway/stomp/frame.h"
#include "matching/filter/filter.h"

namespace weir::stomp {

/// The limits on a frame before CONNECTED has been sent, and after.
inline constexpr FrameLimits kUnauthenticatedLimits{.headers = 64, .head_bytes = 16 << 10, .body_bytes = 1 << 10};
inline constexpr FrameLimits kFrameLimits{kMaxAttributes + 8, kMaxSelectorBytes + (64 << 10), kMaxEventBytes};

/// The limit on each header that is stored: receipts, ids and destinations.
inline constexpr std::size_t kMostKeptHeaderBytes = 512;
inline constexpr std::size_t kMostSubscriptions = 65'536, kMostDurables = 1024;
/// So many durable subscriptions may be opening while the receipts of earlier frames are still due.
inline constexpr std::size_t kMostOpeningEarly = 64;

// Beyond these the connection is not read until the cluster has answered.
inline constexpr std::size_t kMostUnanswered = 16'384, kMostUnansweredBytes = 4 << 20;

// Beyond these no more MESSAGE frames are made, and the cluster is not read, until the client has caught up. The
// brokers keep what it is owed.
inline constexpr std::size_t kPauseAtBacklog = 64 << 10, kPauseAtUnacknowledged = 10'000;

/// Beyond this much unsent output the connection is not read. Only receipts can reach it, since messages pause earlier.
inline constexpr std::size_t kMostBacklog = 8 << 20;

/// A frame that has grown beyond this is counted as if it had the greatest size, so that it can always be finished.
inline constexpr std::size_t kSmallFrameBytes = 64 << 10;
inline constexpr std::size_t kLargeFrameBytes = kFrameLimits.head_bytes + kFrameLimits.body_bytes;

/// An empty buffer keeps no more memory than this once its connection is idle.
inline constexpr std::size_t kSpareBytes = 16 << 10;

inline constexpr Duration kConnectTimeout = 10s;
/// A connection that is ending waits this long without any progress from the cluster.
inline constexpr Duration kCloseTimeout = 20s;
/// It waits much longer for a client that has yet to read its last frames, because TCP shows a slow reader's progress
/// only in steps of up to some megabytes.
inline constexpr Duration kSlowReaderTimeout = 600s;
/// How long a subscription may stand still for want of an ACK that its client has skipped.
inline constexpr std::chrono::seconds kSkippedAckTimeout = 60s;
/// How long a frame may wait while ACKs may be unread behind it.
inline constexpr std::chrono::seconds kUnreadAckTimeout = 60s;
/// How long CONNECTED waits for the earlier connections of its client-id, and how long one of those is still read once
/// a later one has a SEND.
inline constexpr Duration kHandoverTimeout = 5s;
/// How often a stream is told that a SEND is being held back. It stops waiting for a publisher after a second.
inline constexpr Duration kKeepAliveInterval = 250ms;
/// A connection that has to end first reads the SENDs that have queued up for it, but no more than this, which is more
/// than the socket buffers of two machines hold.
inline constexpr std::size_t kMostQueuedInput = 16 << 20;
inline constexpr std::chrono::milliseconds kShortestHeartbeat = 100ms, kLongestHeartbeat = 24h;

}  // namespace weir::stomp
