#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "base/probed_map.h"
#include "core/edge/sessions/change.h"
#include "core/edge/sessions/exact_start.h"
#include "core/edge/sessions/offset_vector.h"

namespace weir {

/// The changes of a Session that are under way. The steps of the ChangePipeline own it.
struct SessionChanges {
  using Pending = boost::container::small_vector<ChangePtr, 4>;
  enum class Reminder : std::uint8_t { owed, sent };

  /// The unanswered changes, in the order of their numbers.
  Pending pending;
  std::uint32_t admitted = 0;  ///< How many of the first `pending` have been admitted.
  std::uint16_t logged = 0;    ///< How many of those have been written to its group's log.
  bool wants_to_close = false;
  bool may_need_queries = false;  ///< It replays the past, or a change has asked for a snapshot or for leaves.
  bool is_owed_caught_up = false;
  bool is_owed_reminder = false;  ///< Some of `reminders` are to be sent once it is live.
  bool awaits_reader = false;     ///< A snapshot stands still until the client has read more of it.
  bool is_on_its_way = false;     ///< It waits to have changes compiled or admitted, or a worker has them.
  /// Its subscriptions as they will be when all admitted changes have taken effect.
  ProbedMap<wire::SubscriptionId, KeyedHash, kNoVersion> versions;
  std::uint64_t answered = 0;        ///< The number of the last change that has left `pending`.
  std::uint64_t client_has = 0;      ///< The number of the last change whose answer the client says it has.
  std::uint64_t record_growth = 0;   ///< The sum of that of the admitted changes.
  std::uint64_t admitted_bytes = 0;  ///< The sum of their bytes_to_log().
  /// How many more subscriptions it is charged for than `versions` has, because their removal is not yet saved.
  std::uint32_t unsaved_removals = 0;
  /// The size of the refusals in its record that the client has not shown that it has heard.
  std::uint32_t unheard_refusal_bytes = 0;
  /// Unless it is zero, the changes up to this one take effect at the session's stored offsets, and replace its
  /// filters.
  std::uint32_t gap_filters = 0;
  std::uint64_t last_fence = 0;          ///< Once it has a gap, it is served up to this fence and then stopped.
  OffsetVector first_batch_at;           ///< Until `logged` is set, this is where its only open batch takes effect.
  std::vector<Filter> snapshot_filters;  ///< Of the admitted changes that want snapshots and are not yet open.
  std::shared_ptr<const ExactStart> exact_start;  ///< That of its record, or of the replay that it is beginning.
  /// The outdated snapshots that the client is to be told of, or has been told of and not yet renewed.
  std::map<wire::SubscriptionId, Reminder> reminders;

  /// Whether its stored filters are only kept in case the first of those is refused.
  bool replaces_stored_filters() const { return gap_filters > 0 && answered == 0; }
};

}  // namespace weir
