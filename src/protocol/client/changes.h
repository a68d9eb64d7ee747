#pragma once

// The messages that change and list a session's subscriptions. answers.h has the outcomes of changes.

#include "protocol/client/frames.h"

namespace weir::wire {

/// A client never has more changes than this unanswered on a channel.
inline constexpr std::uint64_t kMaxUnansweredChanges = 4096;

/// `ensure` is `modify` if the id is live, and otherwise `subscribe`. `renew` is the `modify` that answers a
/// SnapshotOutdated. If the session is too far behind for it, its snapshot ends with `unavailable` and stays owed.
enum class Op : std::uint8_t { subscribe, modify, unsubscribe, ensure, renew };

struct Change {
  static constexpr auto kType = ClientType::change;
  static constexpr std::size_t kRequiredFields = 6;
  Channel channel = 0;
  std::uint64_t number = 0;
  std::uint64_t answered = 0;
  Op op = Op::subscribe;
  SubscriptionId id = 0;
  Bytes selector;
  bool wants_snapshot = false;  ///< Any number of SnapshotRow come before the answer.
  bool wants_leaves = false;    ///< Until its next change, the subscription is sent Left.
};

/// That unanswered `ensure` is a `modify`. The client keeps this as it does a SnapshotRow.
struct Existed {
  static constexpr auto kType = ClientType::existed;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  std::uint64_t change = 0;
};

/// Asks for a session's subscriptions, from the id `first` on. Answered at once by Listed, unless the session is
/// ending.
struct List {
  static constexpr auto kType = ClientType::list;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  SubscriptionId first = 0;
};

/// Answers a List with some subscriptions, in the order of their ids.
struct Listed {
  static constexpr auto kType = ClientType::listed;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  std::vector<SubscriptionId> ids;
  std::vector<Bytes> selectors;  ///< One for each id.
  bool has_more = false;
  SubscriptionId next = 0;  ///< If there are more, the `first` of the next List.
};

}  // namespace weir::wire
