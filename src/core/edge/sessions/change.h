#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "core/edge/sessions/compiled_filter.h"
#include "protocol/client_messages.h"

namespace weir {

/// One version of one subscription's filter, as the FilterTable numbers them.
using Version = std::uint32_t;
inline constexpr Version kNoVersion = ~0u;

/// A change on its way from the client's request to its acknowledgement. It never moves, so that a worker can compile
/// it in place, and the ChangePipeline uses it again for a later change.
struct alignas(64) Change : boost::intrusive_ref_counter<Change, boost::thread_unsafe_counter> {
  wire::Op op = wire::Op::unsubscribe;
  bool is_invalid = false;  ///< `error` is the compiler's.
  bool wants_snapshot = false, wants_leaves = false;
  wire::SubscriptionId id = 0;
  Instant arrived;
  MemoryReservation reservation;  ///< Counts the change against its tenant's limit on pending bytes.

  // These are known once it has been admitted.
  std::uint64_t fence = 0;         ///< The fence that must pass before it takes effect.
  std::uint64_t index_ticket = 0;  ///< It must also wait for this. See IndexUpdater.
  Version adds = kNoVersion, replaces = kNoVersion;
  Cost cost_added, cost_replaced;   ///< What those two count for in the session's record.
  std::uint32_t record_growth = 0;  ///< How many bytes it will add to that record.

  std::string selector;
  Error error;  ///< Set if it is refused.

  // A worker sets these, and they are not read once it has been admitted.
  Work work_to_compile = 0;
  CompiledFilter compiled;
  Filter snapshot_filter;  ///< If it wants a snapshot, its filter is kept here until its batch is opened.

  /// Fetches all but those.
  void prefetch() const {
    weir::prefetch(this, reinterpret_cast<const char*>(&work_to_compile) - reinterpret_cast<const char*>(this));
  }
  bool needs_compiling() const { return op != wire::Op::unsubscribe && error.code == Code::ok; }
  std::size_t bytes_to_log() const { return selector.size() + error.message.size(); }
  std::size_t bytes_held() const { return sizeof *this + selector.capacity() + error.message.size(); }
};

using ChangeRef = boost::intrusive_ptr<Change>;

}  // namespace weir
