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
struct Change : boost::intrusive_ref_counter<Change, boost::thread_unsafe_counter> {
  wire::Op op = wire::Op::unsubscribe;
  wire::SubscriptionId id = 0;
  Instant arrived;
  MemoryReservation reservation;  ///< Counts the change against its tenant's limit on pending bytes.
  std::string selector;
  Error error;  ///< Set if it is refused.

  // These are known once it has been admitted.
  std::uint64_t fence = 0;         ///< The fence that must pass before it takes effect.
  std::uint64_t index_ticket = 0;  ///< It must also wait for this. See IndexUpdater.
  Version adds = kNoVersion, replaces = kNoVersion;
  std::uint32_t record_growth = 0;  ///< How many bytes it will add to its session's record.

  // A worker sets these.
  bool is_invalid = false;  ///< `error` is the compiler's.
  Work work_to_compile = 0;
  CompiledFilter compiled;  ///< Its filter is kept only until the change is admitted.

  bool needs_compiling() const { return op != wire::Op::unsubscribe && error.code == Code::ok; }
  std::size_t bytes_to_log() const { return selector.size() + error.message.size(); }
  std::size_t bytes_held() const {
    return sizeof *this + selector.capacity() + error.message.size() +
           compiled.keys.hashes.capacity() * sizeof(std::uint64_t);
  }
};

using ChangeRef = boost::intrusive_ptr<Change>;

}  // namespace weir
