#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>

#include "base/step_marker.h"
#include "base/time.h"
#include "core/edge/sessions/diversion.h"
#include "core/edge/sessions/load_causes.h"
#include "core/edge/sessions/owned_by.h"
#include "core/edge/sessions/requested_options.h"
#include "core/edge/sessions/route.h"
#include "core/edge/sessions/session_changes.h"
#include "core/edge/sessions/session_progress.h"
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
class Retention;
class SessionGroup;
struct ClientConnection;
struct Suspect;

/// What a crash report says of any session of one group. A signal handler on any thread may read it, so what it points
/// at never changes, and both last as long as the edge. It is null until the CrashGuard has set it.
using GroupSuspect = std::atomic<const Suspect*>;

/// What a session that borrows its filters has yet to load. It may change those that it has loaded.
struct LeftToLoad {
  std::size_t filters = 0;
  /// Their part of what its tenant is charged, and of the cost in its record. The second may wrap around.
  Cost charged, logged;
  wire::SubscriptionId first_id = std::numeric_limits<wire::SubscriptionId>::min();  ///< None has a lower id.
  /// The changes up to this number concern none of them, and so can be admitted.
  std::uint64_t spared_by_changes = 0;
  Instant load_by;  ///< Until then they are loaded only for its changes, and only while it is live.
};

/// A session while a client has it open at this edge. Its durable state is a SessionTable::Session, called its record.
///
/// The SessionRegistry creates it and sets the plain fields, of which only `state` and the two flags change. Every
/// other field names the one class that may change it. Work queues hold references that keep a session alive after it
/// has ended, so whoever takes one from a queue must check its state. `connection` and `group` may dangle once it is
/// `gone`.
///
/// An owner keeps its fields in a struct with a header of its own. Only those that must share the first two cache
/// lines, and owners' single fields, are declared here.
struct alignas(64) Session {
  /// FilterLoader moves a session to `joining` or on to `at_gap`, CatchUp moves it among the three states after those,
  /// and SessionRegistry can end it in any state.
  enum class State : std::uint8_t {
    opening,      ///< Its group's log has yet to save that this process has opened it.
    at_gap,       ///< It is sent nothing while its process gives the filters that apply from its gap.
    joining,      ///< Its stored filters are being indexed, or are waiting for a fence to pass.
    behind,       ///< It is sent nothing until it has a place in a replay group.
    catching_up,  ///< It is sent a replay, and no live events.
    live,         ///< It is sent events as they arrive.
    ending,       ///< It is sent no more events. The client will be told why once the log has been saved.
    gone,
  };

  // The first cache line holds all that a delivery touches. Workers read it, so a change does not write to it.
  State state = State::opening;  ///< Change it with set_state().
  bool is_saving_bookmark : 1 = false;
  bool has_written_bookmark : 1 = false;  ///< Since it was opened here.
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
  /// It fell behind through costly filters or long searches, so until it is live its tenant shares no replay group.
  OwnedBy<Overflows, bool> needs_own_replay;
  /// Which of the BorrowedIndexes serves it while its stored filters are being loaded, or zero.
  OwnedBy<BorrowedFilters, std::uint8_t> borrows_from;
  /// The number of its record. It is zero unless the session is attached to its group.
  OwnedBy<SessionGroup, SessionTable::Number> number;
  /// The fence that was requested when its stored filters had all been indexed or borrowed. Zero until then.
  OwnedBy<FilterLoader, std::uint64_t> join_fence;
  OwnedBy<DeliveryWriter, std::unique_ptr<Diversion>> diversion;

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

  OwnedBy<ChangeStep, SessionChanges> changes;
  OwnedBy<CatchUp, SessionProgress> progress;
  OwnedBy<DeliveryWriter, Buffer> held;  ///< Whole frames of deliveries.
  std::string name;                      ///< A copy of the name in its record, which a signal handler cannot read.
  RequestedOptions options;
  OwnedBy<SessionGroup, OffsetVector> unlogged;  ///< Confirmed offsets beyond `logged`, if there are any.
  OwnedBy<FilterLoader, LoadCause> load_cause;
  OwnedBy<FilterLoader, std::unique_ptr<LeftToLoad>> left_to_load;  ///< It is set if the session is borrowing.
  /// Its stored filters have waited for their tenant's share of time for a whole time limit, and wait for it no more.
  OwnedBy<Retention, bool> is_load_overdue;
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
  /// Whether its record is known to be its own.
  bool has_record() const { return number() != 0 && state != State::opening; }
  bool is_behind() const { return state == State::behind || state == State::catching_up; }
  /// Its offsets then say nothing of what it has been sent. See Diversion.
  bool is_looking_ahead() const { return is_diverted() && diversion()->looking_from(); }
  bool is_borrowing() const { return borrows_from() != 0; }
  /// Whether they are all either loaded or borrowed.
  bool has_its_filters() const { return join_fence() != 0; }
  bool is_loaded() const { return has_its_filters() && !is_borrowing(); }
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
