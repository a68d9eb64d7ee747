#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <deque>

#include "base/step_marker.h"
#include "base/time.h"
#include "core/cluster/context.h"
#include "core/edge/sessions/session_table.h"
#include "core/tenant/account.h"
#include "matching/filter/filter.h"
#include "protocol/delta_encoding.h"

namespace weir {

class Group;
struct Line;

/// One version of one subscription's filter, as the Dispatcher numbers them.
using Version = std::uint32_t;
inline constexpr Version kNoVersion = ~0u;

/// A change on its way from the client's request to its acknowledgement.
struct Change {
  wire::Op op;
  wire::SubscriptionId id;
  std::string selector;
  Instant arrived;
  MemoryReservation reservation;

  // Known once it has been admitted.
  std::uint64_t fence = 0;
  Error error;
  Filter filter;
  Version brings = kNoVersion, replaces = kNoVersion;
};

/// A session while a client has it open at this edge. Work queues keep it alive past its end, and skip it then.
struct alignas(64) Session : boost::intrusive_ref_counter<Session, boost::thread_unsafe_counter> {
  enum class State : std::uint8_t {
    opening,      ///< Waiting for the log to show that this edge may speak for it.
    joining,      ///< Its filters are going into the index, and then through a fence.
    behind,       ///< Gets nothing until it has a place in a replay.
    catching_up,  ///< Gets a replay, and no live events.
    live,
    ending,  ///< Waiting for the log before it is told why.
    gone,
  };

  // The first cache line is what every delivery and every routine checkpoint touches.
  State state = State::opening;
  bool is_holding = false;         ///< Live events go to `held`.
  std::uint16_t change_batch = 0;  ///< How many of the first `changes` are between their cut and their acknowledgement.
  wire::Channel channel = 0;
  std::uint32_t first_match = 0;
  Line* line = nullptr;
  std::uint64_t last_event = 0;
  Group* group = nullptr;
  SessionTable::Number number = 0;  ///< Zero unless it is attached to its group.
  bool has_overflowed = false;      ///< An event for it was dropped, and it is about to fall behind.
  bool was_refused = false;         ///< Its log may be keeping refusals that the client has heard.
  OffsetVector logged;  ///< The last cursor noted in the group's log. Null until a change, if it has no filter.

  Account* account = nullptr;  ///< Null in a cluster without security.
  std::string name;            ///< As in its record, which a signal handler cannot read.
  /// Its subscriptions as they will be when all admitted changes have taken effect.
  boost::unordered_flat_map<wire::SubscriptionId, Version> versions;
  std::vector<Change> changes;
  std::size_t admitted = 0;      ///< How many of the first `changes`.
  std::uint64_t answered = 0;    ///< The number of the last change that is no longer in `changes`.
  std::uint64_t client_has = 0;  ///< The last answer that the client says it got.
  std::uint64_t join_fence = 0;
  /// While it is behind: a fence that has passed, and where the edge was by then. The client can have had nothing from
  /// beyond there, unless the replay has brought it.
  struct Barrier {
    std::uint64_t fence = 0;
    OffsetVector offset_vector;
  } barrier;
  bool wants_to_close = false, is_queued_to_admit = false;
  bool is_within_batch = false;  ///< Its replay has sent it a part of a batch, which `replayed` does not show.
  /// It has fallen behind through searching long strings, so until it is live again its tenant replays alone.
  bool needs_own_replay = false;

  Cost loaded;                      ///< Of all its versions that are not retired.
  std::uint64_t summary_share = 0;  ///< Of the same. See KeyCounts::share().
  Cost charged;  ///< Of its filters as they are in the log, with any window that has been noted there.
  std::optional<std::uint32_t> failed_loads_before;  ///< Set while the log says that it is being loaded.

  /// Everything up to here has been sent. It is not kept up to date while events flow freely.
  OffsetVector sent;
  bool is_ahead_of_sent = false;      ///< The client may also have later events, up to its barrier.
  const Offsets* replayed = nullptr;  ///< How far its replay has got.
  OffsetVector joined;                ///< What the edge pulls has covered its filters from here on.
  OffsetVector first_change_batch;    ///< Until `logged` is set: the cut that its open window will be logged with.
  Buffer held;                        ///< Whole frames.

  bool is_active() const { return state != State::ending && state != State::gone; }
  bool is_behind() const { return state == State::behind || state == State::catching_up; }
  /// Most that are behind are live in a moment, and are quicker for letting their changes wait until then.
  bool awaits_barrier(const Context& context) const {
    return wants_to_close ||
           (admitted && context.clock.now - changes.front().arrived >= 4 * context.settings.checkpoint);
  }
  ChannelKey channel_key() const;
  /// Only while it is attached. Too slow to ask at every change, since it makes the session table catch up.
  const SessionTable::Session& record() const;
  void prefetch() const { weir::prefetch(this, sizeof *this); }
  void prefetch_changes() const {
    weir::prefetch(changes.data(), std::min<std::size_t>(changes.size(), 2) * sizeof(Change));
  }
  Result<Filter> compile(Bytes selector) const {
    return account ? account->entitlement.confine(selector) : Filter::parse(selector);
  }
};

/// Marks the compiling, summarising or indexing of one of a session's filters, in case it is fatal.
using LoadMarker = StepMarker<const Session*>;

using SessionRef = boost::intrusive_ptr<Session>;

/// What a client's Confirm will prove of one session.
struct Claim {
  enum class Kind { routine, change_batch, farewell };
  Kind kind;
  SessionRef session;
  OffsetVector offset_vector;
  std::uint64_t answered = 0;  ///< If not zero, the client has heard the answers to this many changes.
};

/// A client's connection, with the sessions that share it.
struct alignas(64) Line {
  static constexpr std::size_t kNoFrame = ~std::size_t{0};

  // The first cache line is what every delivery touches.
  Buffer* output = nullptr;  ///< Null unless it has been written to in this turn.
  std::uint64_t last_event = 0;
  std::size_t frame_start = kNoFrame;  ///< Of the frame that events are being added to.
  wire::DeltaEncoder delta_encoder;
  bool has_unconfirmed = false;  ///< Something was delivered since the last checkpoint.

  ConnectionId connection{};
  boost::container::flat_map<wire::Channel, SessionRef> sessions;
  std::size_t backlog = 0;

  struct Checkpoint {
    std::uint64_t number;
    std::vector<Claim> claims;
    Instant sent_at;
  };
  std::vector<Claim> gathering;
  std::deque<Checkpoint> awaiting;
  /// Each connection has its own numbers. Gaps in shared ones would tell a tenant when others were sent something.
  std::uint64_t last_checkpoint = 0;
  Instant written_at;
  Instant backed_up_at = Instant::min();  ///< When the client last had too much unread to be sent a replay.
  Instant unread_at = Instant::min();     ///< When the broker was last seen not to be reading from it.
};

inline ChannelKey Session::channel_key() const { return {line->connection, channel}; }

}  // namespace weir
