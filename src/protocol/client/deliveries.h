#pragma once

// The messages that bring a session its events, its snapshots and its leaves.

#include "protocol/client/frames.h"
#include "weir/error.h"

namespace weir::wire {

// A `deliveries` frame has no struct. It is a delta-encoded run of events (protocol/delta_encoding.h), and after each
// event come:
//   for each session: varint channel, varint count, and that many zigzag subscription ids
//   a zero, which is no channel
// After a channel is reopened, events may come again. The client drops any whose number is not above the highest that
// the session has had from that publisher.

/// A last value that an unanswered change's filter accepts, as of the point at which that takes effect. The client
/// keeps these until the answer comes. It discards them if the change is beyond the `taken` of a later Opened.
struct SnapshotRow {
  static constexpr auto kType = ClientType::snapshot_row;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  std::uint64_t change = 0;
  Bytes source;
  std::uint64_t number = 0;
  Bytes event;
};

/// That change's snapshot may lack some rows. The client keeps this as it does those.
struct SnapshotIncomplete {
  static constexpr auto kType = ClientType::snapshot_incomplete;
  static constexpr std::size_t kRequiredFields = 4;
  Channel channel = 0;
  std::uint64_t change = 0;
  Code code = Code::ok;
  Bytes message;
};

/// The tenant's entitlement has been widened since that subscription asked for a snapshot and leaves. This follows each
/// Opened and its answers until a new snapshot has been confirmed, and each change of that subscription that brings
/// none, once the session is live. The client renews it with the same selector, to get the values that it lacks.
struct SnapshotOutdated {
  static constexpr auto kType = ClientType::snapshot_outdated;
  static constexpr std::size_t kRequiredFields = 3;
  Channel channel = 0;
  SubscriptionId id = 0;
  Bytes selector;
};

/// That event has deleted its key, or has replaced a value that these subscriptions accepted with one that they reject.
/// It comes directly after any delivery of the event, and may come again as that may.
///
/// One without subscriptions or a key says only that a conflating session was spared that event, or that leave if the
/// source's kind is `replaced`. The client's bookmark must cover it.
struct Left {
  static constexpr auto kType = ClientType::left;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  Bytes source;
  std::uint64_t number = 0;
  Bytes key;  ///< An event that has only the key's attributes.
  std::vector<SubscriptionId> subscriptions;
};

}  // namespace weir::wire
