#pragma once

#include <memory>

#include "core/edge/sessions/compiled_filter.h"
#include "protocol/client/changes.h"

namespace weir {

/// One version of one subscription's filter, as the FilterTable numbers them.
using FilterVersion = std::uint32_t;
inline constexpr FilterVersion kNoVersion = ~0u;

/// A change on its way from the client's request to its acknowledgement. Only the broker's thread touches it. Each step
/// finds it out of the cache, so it is kept to two lines.
struct alignas(64) Change {
  wire::Op op = wire::Op::unsubscribe;
  bool ends_batch = false;  ///< It is the last change of an open batch.
  bool wants_snapshot : 1 = false, wants_leaves : 1 = false;
  bool is_renewal : 1 = false;              ///< See wire::Op::renew.
  bool is_fit_for_a_full_disk : 1 = false;  ///< It was admitted though room was lacking.
  bool has_found_id : 1 = false;            ///< The client is to be told that its `ensure` has become a `modify`.
  bool is_held_up : 1 = false;              ///< See QuotaKeeper::note_held_up().
  bool is_paid_for : 1 = false;             ///< It has been taken from its tenant's rate of changes.
  std::uint32_t record_growth = 0;          ///< How many bytes it will add to its session's record.
  wire::SubscriptionId id = 0;
  Instant arrived;
  MemoryReservation reservation;  ///< Counts the change against its tenant's limit on pending bytes.
  std::string selector;
  std::unique_ptr<const Error> refusal;
  /// The fence that must pass before it takes effect. Until it is admitted, this is the first after its arrival.
  std::uint64_t fence = 0;

  // These are known once it has been admitted.
  FilterVersion adds = kNoVersion, replaces = kNoVersion;
  Cost cost_growth;  ///< What it adds to the cost in the session's record. A fall wraps around.

  void refuse(Error why) { refusal = std::make_unique<const Error>(std::move(why)); }
  bool needs_compiling() const { return op != wire::Op::unsubscribe && !refusal; }
  std::size_t bytes_to_log() const { return selector.size() + (refusal ? refusal->message.size() : 0); }
  std::size_t bytes_held() const {
    return sizeof *this + selector.capacity() + (refusal ? sizeof(Error) + refusal->message.size() : 0);
  }
  void prefetch_selector() const { prefetch(selector.data(), std::min<std::size_t>(selector.size(), 512)); }
};
static_assert(sizeof(Change) == 128);

using ChangePtr = std::unique_ptr<Change>;

}  // namespace weir
