#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>

#include "base/probed_map.h"
#include "base/step_marker.h"
#include "base/time.h"
#include "core/edge/sessions/change.h"
#include "core/edge/sessions/diversion.h"
#include "core/edge/sessions/load_causes.h"
#include "core/edge/sessions/owned_by.h"
#include "core/edge/sessions/route.h"
#include "core/edge/sessions/session_table.h"

namespace weir {

class AddressTable;
class BorrowedFilters;
class CatchUp;
class ChangeStep;
class Checkpoints;
class CrashGuard;
class DeliveryWriter;
class FilterLoader;
class FilterTable;
class Overflows;
class SessionGroup;
struct ClientConnection;
struct Suspect;

/// What a crash report says of any session of one group. A signal handler on any thread may read it, so what it points
/// at never changes, and both last as long as the edge. It is null until the CrashGuard has set it.
using GroupSuspect = std::atomic<const Suspect*>;

/// A session while a client has it open at this edge. Its durable state is a SessionTable::Session, called its record.
///
/// The SessionRegistry creates it and sets the plain fields, of which only `state` and the two flags change. Every
/// other field names the one class that may change it. Work queues hold references that keep a session alive after it
/// has ended, so whoever takes one from a queue must check its state. `connection` and `group` may dangle once it is
/// `gone`.
struct alignas(64) Session {
  /// FilterLoader moves a session to `joining`, CatchUp moves it among the next three states, and SessionRegistry can
  /// end it in any state.
  enum class State : std::uint8_t {
    opening,      ///< Its group's log has yet to save that this process has opened it.
    joining,      ///< Its stored filters are being indexed, or are waiting for a fence to pass.
    behind,       ///< It is sent nothing until it has a place in a replay group.
    catching_up,  ///< It is sent a replay, and no live events.
    live,         ///< It is sent events as they arrive.
    ending,       ///< It is sent no more events. The client will be told why once the log has been saved.
    gone,
  };

  /// What its process has asked for. See wire::Open.
  struct Options {
    bool takes_leaves = false;
    Duration conflate{};
    std::uint32_t replayed_changes = 0;
    std::int64_t from_time = 0;
    std::string from_publisher;
    std::uint64_t from_number = 0;
    bool wants_caught_up = false, takes_existed = false;
    std::string position = {};
    bool takes_receipts = false, has_had_no_events = false;
    Duration conflate_left{};
  };
  struct Changes {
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
    std::uint64_t last_fence = 0;          ///< Once it has a gap, it is served up to this fence and then stopped.
    OffsetVector first_batch_at;           ///< Until `logged` is set, this is where its only open batch takes effect.
    std::vector<Filter> snapshot_filters;  ///< Of the admitted changes that want snapshots and are not yet open.
    std::shared_ptr<const ExactStart> exact_start;  ///< That of its record, or of the replay that it is beginning.
    /// The outdated snapshots that the client is to be told of, or has been told of and not yet renewed.
    std::map<wire::SubscriptionId, Reminder> reminders;
  };
  /// A fence that has passed, and the edge's offsets at that time. A session that is behind cannot have been sent any
  /// event beyond those offsets, except by its replay.
  struct Barrier {
    std::uint64_t fence = 0;
    OffsetVector offsets;
  };
  /// How far the session has been sent its events. LiveOffsets::reached() gives the answer for a session in any state.
  struct Progress {
    OffsetVector sent;                  ///< All up to here has been sent. It is not updated for each live event.
    const Offsets* replayed = nullptr;  ///< The cursor of its replay group, while it is catching up.
    OffsetVector joined;                ///< The edge's summary has covered its filters from here on.
    Barrier barrier;
    bool has_joined_early = false;  ///< Before its fence had passed on every stream, so `joined` is too low for some.
    bool is_ahead_of_sent = false;  ///< The client may also have some events beyond `sent`, up to the barrier.
    /// Its replay has sent it part of a batch of events, which `replayed` does not show.
    bool is_within_batch = false;
    bool has_gap = false;        ///< `sent` has kStoppedAtGap in it. It will not be live until it is opened again.
    OffsetVector beyond_gaps;    ///< For each stream at which it has stopped, where the lost events end.
    OffsetVector last_in_reach;  ///< See CatchUp::check_streams_in_reach().
  };
  struct Addressing {
    Route* route = nullptr;  ///< It has one while it has `versions` that are not retired.
    std::uint32_t number = 0, versions = 0;
  };

  // The first cache line holds all that a delivery touches. Workers read it, so a change does not write to it.
  State state = State::opening;  ///< Change it with set_state().
  bool is_saving_bookmark : 1 = false;
  bool has_written_bookmark : 1 = false;  ///< Since it was opened here.
  bool wants_sources = false;             ///< See wire::Open. It is the same for all the sessions of a connection.
  /// It has a `diversion`. A round treats it as if it were holding its events.
  OwnedBy<DeliveryWriter, bool> is_diverted;
  wire::Channel channel = 0;
  ClientConnection* connection = nullptr;
  SessionGroup* group = nullptr;
  Account* account = nullptr;         ///< Null in a cluster without security.
  std::uint32_t connection_slot = 0;  ///< A copy of that of `connection`.
  /// Live events go to `held` until all open change batches are acknowledged.
  OwnedBy<DeliveryWriter, bool> is_holding;
  /// An event for it was dropped, so it is about to fall behind.
  OwnedBy<Overflows, bool> has_overflowed;
  /// It fell behind through searching long strings, so until it is live again its tenant shares no replay group.
  OwnedBy<Overflows, bool> needs_own_replay;
  /// Which of the BorrowedIndexes serves it while its stored filters are being loaded, or zero.
  OwnedBy<BorrowedFilters, std::uint8_t> borrows_from;
  /// The number of its record. It is zero unless the session is attached to its group.
  OwnedBy<SessionGroup, SessionTable::Number> number;
  /// How many replay groups it has had to leave for its tenant's costly filters, since it was last live.
  OwnedBy<CatchUp, std::uint32_t> replay_tier;
  /// The fence that was requested when its stored filters had all been indexed or borrowed. Zero until then.
  OwnedBy<FilterLoader, std::uint64_t> join_fence;

  // The second holds the rest of what a routine checkpoint touches.
  alignas(64) mutable std::uint32_t references = 0;  ///< Those of SessionRefs, which stay on the broker's thread.
  /// Its record may be keeping refusals of changes that the client has already heard.
  OwnedBy<Checkpoints, bool> was_refused;
  /// How many of the first pending changes are in open change batches. Zero if none is open.
  OwnedBy<ChangeStep, std::uint16_t> batch_size;
  /// The last offsets written to the group's log. If it opened with no filters, they are null until its first change.
  OwnedBy<SessionGroup, OffsetVector> logged;
  /// The cost of its filters as last written to the group's log.
  OwnedBy<SessionGroup, Cost> logged_cost;
  /// The cost of all its versions that are not retired, and what they count for in summaries. See KeyCounts::Counted.
  OwnedBy<FilterTable, Cost> loaded;
  OwnedBy<FilterTable, std::uint64_t> summary_share;
  OwnedBy<AddressTable, Addressing> addressing;

  OwnedBy<ChangeStep, Changes> changes;
  OwnedBy<CatchUp, Progress> progress;
  OwnedBy<DeliveryWriter, Buffer> held;  ///< Whole frames of deliveries.
  std::string name;                      ///< A copy of the name in its record, which a signal handler cannot read.
  Options options;
  OwnedBy<SessionGroup, OffsetVector> unlogged;  ///< Confirmed offsets beyond `logged`, if there are any.
  OwnedBy<FilterLoader, LoadCause> load_cause;
  OwnedBy<DeliveryWriter, std::unique_ptr<Diversion>> diversion;
  std::shared_ptr<const EarlierEntitlements> earlier_entitlements;  ///< Its tenant's, when it was opened.
  const GroupSuspect* group_suspect = nullptr;
  /// While the log says that the session is being loaded here, these are the unfinished attempts before this one.
  OwnedBy<CrashGuard, std::optional<std::vector<Incarnation>>> earlier_loads;

  friend void intrusive_ptr_add_ref(const Session* session) { ++session->references; }
  friend void intrusive_ptr_release(const Session* session) {
    if (--session->references == 0) session->destroy();
  }
  std::uint32_t use_count() const { return references; }

  void set_state(State next) {
    state = next;
    update_route();
  }
  /// Whether live events go straight to its connection. Whoever changes that must call update_route().
  bool is_direct() const { return state == State::live && !is_holding() && !is_diverted(); }
  void update_route() const {
    if (Route* route = addressing().route) route->is_direct = is_direct();
  }

  bool is_active() const { return state != State::ending && state != State::gone; }
  bool is_behind() const { return state == State::behind || state == State::catching_up; }
  /// Its offsets then say nothing of what it has been sent. See Diversion.
  bool is_looking_ahead() const { return is_diverted() && diversion()->looking_from(); }
  bool is_borrowing() const { return borrows_from() != 0; }
  bool is_loaded() const { return join_fence() != 0 && !is_borrowing(); }
  /// False if it has had no filter since it was opened, in which case it cannot miss an event.
  bool may_be_owed_events() const { return logged() || batch_size(); }
  /// The session must be attached. This is too slow to call for every change, since it brings the table up to date.
  const SessionTable::Session& record() const;
  /// Fetches what a routine checkpoint needs.
  void prefetch_head() const { weir::prefetch(this, 128); }
  /// These three fetch what any step of a change needs. Each reads what the one before has fetched.
  void prefetch() const {
    weir::prefetch(this,
                   reinterpret_cast<const char*>(&changes().first_batch_at) - reinterpret_cast<const char*>(this));
  }
  void prefetch_pending() const { weir::prefetch(changes().pending.data()); }
  void prefetch_changes(std::size_t first = 0) const {
    for (std::size_t at = first; at < std::min(changes().pending.size(), first + kChangesPrefetched); ++at)
      weir::prefetch(changes().pending[at].get(), sizeof(Change));
  }
  static constexpr std::size_t kChangesPrefetched = 8;

 private:
  void destroy() const;
};

using SessionRef = boost::intrusive_ptr<Session>;

/// Records which session's filter is being compiled, summarised or indexed, so that a crash can be blamed on it.
using LoadMarker = StepMarker<const Session*>;
struct alignas(64) SpacedLoadMarker : LoadMarker {};
using LoadMarkers = std::vector<SpacedLoadMarker>;  ///< One for each of the Workers.

}  // namespace weir
