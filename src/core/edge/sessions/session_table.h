#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <exception>
#include <map>
#include <set>

#include "core/cluster/incarnation.h"
#include "core/edge/sessions/exact_start.h"
#include "core/edge/sessions/offset_vector.h"
#include "core/edge/sessions/selectors.h"
#include "core/log/storage/state_machine.h"
#include "core/tenant/widenings.h"
#include "matching/filter/cost.h"
#include "protocol/channel_key.h"
#include "protocol/name_holder.h"
#include "protocol/stored_records.h"

namespace weir {

/// The state machine of a session group's log. It holds a record for each session: its filters, and the offsets up to
/// which its client has confirmed. Each Replica of the log owns one. A log entry is a sequence of notes, which take
/// effect together, and a snapshot is the notes that would rebuild the table.
///
/// Entries are small, and by the time one arrives all that it touches has left the cache. They are therefore queued,
/// and a worker applies many at a time. Whoever reads a record waits for that, and applies the rest. A record is up to
/// date when it is returned, and must not be read after the next work(). Changes and progress do not alter the table's
/// *outline*, which is its history and which sessions it has, so asking for that applies none of them.
class SessionTable : public StateMachine {
 public:
  using Number = std::uint32_t;

  /// Whether a subscription has had a snapshot, and whether its tenant's entitlement has been widened since.
  /// Version 0.2.0 did not record that, and 0.3.0 wrote `none` alike. So a widening outdates an `unknown` one too.
  enum class Snapshot : std::uint8_t { unknown, current, outdated, none };

  struct Session {
    // The fields that a change touches come first, so that they can be prefetched together.
    OffsetVector cursor;  ///< Its confirmed offsets. Null until its first change, before which it is owed nothing.
    Outcomes outcomes;
    Cost cost;  ///< The cost of all its filters, so that its tenant can be charged without compiling them.
    Selectors selectors;

    Number number = 0;
    std::string name;
    std::uint64_t instance = 0;
    std::uint64_t binding = 0;       ///< The revision of the directory's binding from the name to this group.
    std::uint64_t entitlement = 0;   ///< The version of its tenant's entitlement under which it was made.
    Code ended = Code::ok;           ///< If not ok, this is a tombstone, kept so that its client is told of the loss.
    bool is_stopped_at_gap = false;  ///< `cursor` is beyond lost events, which its next process must accept.
    bool lacks_changes = false;      ///< This and the next are as in StoppedAtGap.
    bool needs_filters = false;
    bool has_reached_gap = false;  ///< This and the next two are as in Accepting.
    std::uint32_t gap_filters = 0;
    std::uint64_t accepted_break = 0;
    bool are_loads_blamed = false;  ///< See LoadAttempts.
    /// The brokers that have begun to load it since that last succeeded, and are not known to have survived.
    std::vector<Incarnation> unfinished_loads;
    std::optional<Incarnation> reported_by;  ///< The broker that has crashed or hung in one of its filters.
    wire::Claim claim = wire::kNoClaim;
    wire::Rank rank = wire::kNoRank;
    std::uint64_t log_start = 0;   ///< The latest in which it was opened. See wire::Opened.
    std::uint64_t sure_since = 0;  ///< The latest start of this log before which it is known to have lost no change.
    std::uint64_t opened_in = 0;   ///< The latest start since which it has been opened.
    std::uint64_t told_in = 0;     ///< See StoppedAtGap.
    bool was_meant_new = false;    ///< It was made with OpenMode::create.
    /// For each stream, where it began to be owed events, or the end of the last gap that it was told of. Only the
    /// epochs count.
    OffsetVector read_since;
    /// See wire::Close. A change drops an earlier process's, since the offsets then cover all that it was sent.
    std::string bookmark;
    std::shared_ptr<const ExactStart> exact_start;  ///< Null unless it began with a replay.
    std::map<wire::SubscriptionId, Snapshot> wanting_leaves;
    /// No earlier process of a conflating session was sent anything beyond this. It is null if that is not known.
    OffsetVector sent_through;
    bool has_holder_left = false;                ///< Nor was the process that opened it last.
    std::vector<WideningPoint> widening_points;  ///< Oldest first.

    /// The memory that the record takes, at the group's primary and again at its backup.
    std::size_t bytes_held() const;
    bool has_outdated_snapshot(wire::SubscriptionId id) const {
      const auto found = wanting_leaves.find(id);
      return found != wanting_leaves.end() && found->second == Snapshot::outdated;
    }
    /// Whether the process that opened it last is accepting its gap, and has yet to give some of its filters.
    bool is_accepting() const { return gap_filters > 0; }
    /// One that is stopped may yet be given filters that apply from its offsets.
    bool is_owed_events() const { return cursor && (!selectors.empty() || is_stopped_at_gap); }
    NameHolder holder() const { return {instance, claim, rank}; }
  };

  enum class Note : std::uint8_t {
    session_opened = 1,
    current_offsets,
    offsets_reached,
    filter_put,
    filter_removed,
    refused,
    requests_taken,
    ended,
    erased,
    leaves_wanted = 40,
    widened,
    replay_started,
    sent_through,
    replay_refused,
    started = 50,
    read_since,
    settled,
    timeline_entered,
    snapshot_taken,
    accepting = 60,
    filters_dropped,
    streams_at_break,
    filter_cost = 32,
    load_attempts,
    crash_reported,
    stopped_at_gap,
    filter_run
  };

  /// A process opened the session, which is made if it is new.
  struct SessionOpened {
    static constexpr auto kType = Note::session_opened;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 20, 21, 22};
    Number session;
    Bytes name;
    std::uint64_t instance, binding, entitlement;
    wire::Claim claim = wire::kNoClaim;
    wire::Rank rank = wire::kNoRank;
    std::uint64_t log_start = 0;
    std::uint64_t sure_since = 0, opened_in = 0;
    bool was_meant_new = false;
  };
  /// See LogHistory::note().
  struct Started {
    static constexpr auto kType = Note::started;
    static constexpr int kFieldNumbers[] = {1};
    LogStart start;
  };
  /// See LogHistory::timeline(). The group has logged any break that it calls for.
  struct TimelineEntered {
    static constexpr auto kType = Note::timeline_entered;
    static constexpr int kFieldNumbers[] = {1};
    std::uint64_t timeline;
  };
  /// A snapshot rests on all that the streams have ever saved, so any loss that is found later concerns the session.
  struct SnapshotTaken {
    static constexpr auto kType = Note::snapshot_taken;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    std::uint64_t known_break;  ///< The id of the group's latest.
  };
  struct ReadSince {
    static constexpr auto kType = Note::read_since;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    std::vector<Epoch> epochs;

    static ReadSince at(Number session, Offsets offsets) {
      std::ranges::transform(offsets, offsets.begin(), epoch_of);
      return {session, std::move(offsets)};
    }
  };
  /// Every change that takes effect before these offsets has been logged before this note.
  struct Settled {
    static constexpr auto kType = Note::settled;
    static constexpr int kFieldNumbers[] = {1, 2};
    std::uint64_t start;  ///< The log's latest when it was written.
    Offsets through;
  };
  /// Sets the offsets that the following OffsetsReached notes refer to.
  struct CurrentOffsets {
    static constexpr auto kType = Note::current_offsets;
    static constexpr int kFieldNumbers[] = {1};
    Offsets offset_vector;
  };
  struct OffsetsReached {
    static constexpr auto kType = Note::offsets_reached;
    static constexpr int kFieldNumbers[] = {1, 3};
    Number session;
    Bytes bookmark;  ///< If it is empty, the session keeps the one that it has.
  };
  struct FilterPut {
    static constexpr auto kType = Note::filter_put;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
    Number session;
    wire::SubscriptionId id;
    Bytes selector;
    bool keeps_leaves = false;
  };
  /// It holds until the filter is removed, or put without `keeps_leaves`. Only `current` and `outdated` replace each
  /// other, since a subscription is owed its snapshots for as long as it keeps its leaves.
  struct LeavesWanted {
    static constexpr auto kType = Note::leaves_wanted;
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    Number session;
    wire::SubscriptionId id;
    Snapshot snapshot = Snapshot::unknown;
  };
  /// See Session::sent_through.
  struct SentThrough {
    static constexpr auto kType = Note::sent_through;
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    Number session;
    Offsets offsets;
    bool has_holder_left;
  };
  /// See ExactStart. It is written in the same entry as the replay's filters.
  struct ReplayStarted {
    static constexpr auto kType = Note::replay_started;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 20};
    Number session;
    wire::EventTime time;
    Bytes publisher;
    std::uint64_t number;
    Offsets early_through;
    bool spans_a_restore = false;  ///< The session is then in doubt, like those that existed at that time.

    static ReplayStarted of(Number session, const ExactStart& start, bool spans_a_restore = false) {
      return {session, start.time, start.publisher, start.number, start.early_through, spans_a_restore};
    }
  };
  /// The process's session was erased because its replay was refused. The table keeps the latest few, since the process
  /// may lose its connection before it hears why.
  struct ReplayRefused {
    static constexpr auto kType = Note::replay_refused;
    static constexpr int kFieldNumbers[] = {1, 2};
    std::uint64_t instance;
    Code code;
  };
  /// Does what a FilterPut for each of many filters would. See Selectors::Run.
  struct FilterRun {
    static constexpr auto kType = Note::filter_run;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    Bytes records;
  };
  struct FilterRemoved {
    static constexpr auto kType = Note::filter_removed;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    wire::SubscriptionId id;
  };
  struct Refused {
    static constexpr auto kType = Note::refused;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    Refusal refusal;
  };
  struct RequestsTaken {
    static constexpr auto kType = Note::requests_taken;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
    Number session;
    std::uint64_t through, answered;
    /// The bookmark may have been saved while these changes waited, and so be beyond their offsets.
    bool keeps_bookmark = false;
  };
  struct Ended {
    static constexpr auto kType = Note::ended;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    Code code;
  };
  struct Erased {
    static constexpr auto kType = Note::erased;
    static constexpr int kFieldNumbers[] = {1};
    Number session;
  };
  /// The cost of the session's filters. It is written in the same entry as the changes that altered it.
  struct FilterCost {
    static constexpr auto kType = Note::filter_cost;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    Cost cost;
  };
  struct LoadAttempts {
    static constexpr auto kType = Note::load_attempts;
    static constexpr int kFieldNumbers[] = {1, 3, 4};
    Number session;
    std::vector<Incarnation> unfinished;
    /// Their deaths have led to a quarantine. The next primary might not be able to confirm those, so each counts until
    /// it is disproved.
    bool are_blamed = false;
  };
  struct CrashReported {
    static constexpr auto kType = Note::crash_reported;
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    Number session;
    bool is_reported;
    Incarnation by;
  };
  /// It holds until the session is next opened.
  struct StoppedAtGap {
    static constexpr auto kType = Note::stopped_at_gap;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
    Number session;
    bool lacks_changes = false;  ///< The record may be out of date.
    std::uint64_t told_in = 0;   ///< The log's latest start. Accepting the gap covers no later break.
    bool needs_filters = false;  ///< Its filters are known not to be its last. That holds until the gap is accepted.
  };
  /// The process that has just opened the session accepts its gap. See opening/gap_acceptance.h.
  struct Accepting {
    static constexpr auto kType = Note::accepting;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
    Number session;
    std::uint64_t accepted_break = 0;  ///< See accepted_through().
    /// The session stays stopped until so many of the process's changes are logged. Zero ends the stop.
    std::uint32_t gap_filters = 0;
    bool has_reached_gap = false;  ///< It has had the events that its stored filters are sure to have been owed.
  };
  /// Does what a FilterRemoved for each of the session's filters would.
  struct FiltersDropped {
    static constexpr auto kType = Note::filters_dropped;
    static constexpr int kFieldNumbers[] = {1};
    Number session;
  };
  /// Where the streams were when a fence first passed after the group's latest break.
  struct StreamsAtBreak {
    static constexpr auto kType = Note::streams_at_break;
    static constexpr int kFieldNumbers[] = {1, 2};
    std::uint64_t start = 0;
    Offsets offsets = {};
  };
  /// See WideningPoint. It is dropped if the session is opened under that version again.
  struct Widened {
    static constexpr auto kType = Note::widened;
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    Number session;
    std::uint64_t version;
    Offsets until;
  };

  const std::map<Number, Session>& sessions() const { return current().sessions_; }
  std::size_t size() const { return outline().sessions_.size(); }
  const std::map<std::string_view, Session*>& by_name() const { return current().by_name_; }
  const Session& at(Number number) const { return *current().by_number_.at(number); }
  const Session* find(std::string_view name) const;
  /// Whether applying the note would alter the record.
  static bool would_change(const Session& session, const SessionOpened& note);
  /// Whether the log has a break that may have taken some of the session's changes, and nobody has accepted that.
  bool is_in_doubt(const Session& session) const {
    return history().loss_since(session.sure_since) != LogStart::Loss::none;
  }
  StoppedAtGap note_of_a_stop(Number session, bool lacks_changes = false, bool needs_filters = false) const {
    return {session, lacks_changes, history().latest_id(), needs_filters};
  }
  /// Whether StreamsAtBreak has been logged for the latest break, if there is one.
  bool knows_streams_at_break() const { return outline().streams_at_break_.start == history_.id_of_latest_break(); }
  /// A session that is told of its group's break is told that it may lack any earlier event. Once it has accepted that,
  /// no loss up to these offsets stops it. Null if it has not.
  const Offsets* accepted_through(const Session& session) const;
  /// The offsets up to which a session in doubt cannot have lost a change. They are never below its own.
  Offsets sure_through(const Session& session) const;
  /// See ReplayRefused.
  std::optional<Code> refusal_of_replay(std::uint64_t instance) const;
  /// The offsets up to which no break since that start can have taken a change. Null if none are known.
  OffsetVector settled_through(std::uint64_t start) const;
  /// One more than the highest that has been used, so that no lost entry can make one session take the notes of
  /// another. If there is no such number, it is the lowest that is free. It is never zero.
  Number unused_number() const;
  /// How often a session has been opened, ended or erased.
  std::uint64_t turnover() const { return outline().turnover_; }
  std::uint64_t bytes_applied() const { return bytes_applied_; }
  /// How many of those wait for a worker or a reader.
  std::size_t bytes_queued() const { return unread_.size(); }

  /// Writes some of the session's filters, from the id `first` on. Returns the id to go on from, if any are left.
  static std::optional<wire::SubscriptionId> restate_filters(Buffer& out, const Session& session,
                                                             wire::SubscriptionId first);

  /// What the table shares with a WarmBackup.
  struct Tap {
    Buffer entries;           ///< The table appends each entry that it applies.
    bool is_warming = false;  ///< The WarmBackup will soon be better prepared for a handover.
    bool wants_third_copy = false;
  };
  /// It lasts for as long as the caller keeps it, or until the next call.
  void set_tap(const std::shared_ptr<Tap>& tap) { tap_ = tap; }
  bool has_tap(const Tap& tap) const { return tap_.lock().get() == &tap; }
  bool is_warming() const override { return !tap_.expired() && tap_.lock()->is_warming; }
  bool wants_third_copy() const override { return !tap_.expired() && tap_.lock()->wants_third_copy; }

  std::unique_ptr<StateMachine> make_empty() const override { return std::make_unique<SessionTable>(); }
  bool can_read(Bytes entry) const override;
  bool adds_a_name(Bytes entry) const override;
  void apply(Offset, Bytes entry) override;
  void work(Workers& workers) override;
  /// Has a worker compact every session's selectors, since a new primary begins by counting them.
  void compact(Workers& workers);
  const LogHistory& history() const override { return outline().history_; }
  std::string entry_for_start(const LogStart& start) const override;
  bool write_snapshot_part(Buffer& out, Cursor& cursor) const override;
  void write_snapshot_entry(Buffer& out, Offset, Bytes entry) const override { out.append(entry); }
  void read_snapshot(Bytes parts) override;
  std::size_t divide_snapshot(Bytes parts, std::size_t bytes) const override;

 private:
  using Notes =
      wire::NoteReader<OffsetsReached, FilterPut, RequestsTaken, CurrentOffsets, FilterRemoved, FilterCost,
                       ReplayStarted, SentThrough, SessionOpened, Started, Settled, ReadSince, Refused, Ended, Erased,
                       LoadAttempts, CrashReported, StoppedAtGap, FilterRun, LeavesWanted, Widened, TimelineEntered,
                       SnapshotTaken, ReplayRefused, Accepting, FiltersDropped, StreamsAtBreak>;

  /// Writes the notes that rebuild all of a session except its filters.
  static void restate(Buffer& out, const Session& session);
  const SessionTable& current() const;
  const SessionTable& outline() const { return is_outline_stale_ ? current() : *this; }
  void start_job(Workers& workers, Workers::Priority priority, bool compacts);
  void finish_job();
  void read_and_clear(Buffer& notes);
  void read(Bytes notes);
  void prefetch_sessions(Bytes notes) const;
  Session* find_number(Number number) const;
  void apply(const SessionOpened& note);
  void apply(const Started& note) { history_.note(note.start); }
  void apply(const Settled& note) { settled_[note.start] = offset_vector_at(note.through); }
  void apply(const TimelineEntered& note) { history_.enter(note.timeline); }
  void apply(const ReplayRefused& note);
  void apply(const StreamsAtBreak& note) { streams_at_break_ = note; }
  void apply(const CurrentOffsets& note) { at_ = offset_vector_at(note.offset_vector); }
  template <class AboutOne>
  void apply(const AboutOne& note);
  void apply(Session& session, const OffsetsReached& note);
  void apply(Session& session, const FilterPut& note) {
    session.selectors.put(note.id, note.selector);
    if (!note.keeps_leaves) forget_leaves(session, note.id);
  }
  void apply(Session& session, const FilterRemoved& note) {
    session.selectors.remove(note.id);
    forget_leaves(session, note.id);
  }
  void apply(Session& session, const LeavesWanted& note) {
    Snapshot& snapshot = session.wanting_leaves.try_emplace(note.id, Snapshot::none).first->second;
    if (snapshot == Snapshot::none || note.snapshot == Snapshot::current || note.snapshot == Snapshot::outdated)
      snapshot = note.snapshot;
    has_had_leaves_ = true;
  }
  void forget_leaves(Session& session, wire::SubscriptionId id) const {
    if (has_had_leaves_) session.wanting_leaves.erase(id);
  }
  void apply(Session& session, const ReplayStarted& note);
  void apply(Session& session, const SentThrough& note);
  void apply(Session& session, const FilterRun& note);
  void apply(Session& session, const Refused& note) { session.outcomes.refusals.push_back(note.refusal); }
  void apply(Session& session, const RequestsTaken& note);
  void apply(Session& session, const FilterCost& note);
  void apply(Session& session, const LoadAttempts& note) {
    session.unfinished_loads = note.unfinished;
    session.are_loads_blamed = note.are_blamed;
  }
  void apply(Session& session, const CrashReported& note) {
    session.reported_by = note.is_reported ? std::optional(note.by) : std::nullopt;
  }
  static void apply(Session& session, const StoppedAtGap& note);
  static void apply(Session& session, const Accepting& note);
  static void apply(Session& session, const FiltersDropped&);
  static void apply(Session& session, const SnapshotTaken& note);
  static void apply(Session& session, const ReadSince& note);
  void apply(Session& session, const Widened& note);
  void apply(Session& session, const Ended& note);
  void apply(Session& session, const Erased&);

  Buffer unread_;
  std::weak_ptr<Tap> tap_;
  std::uint64_t bytes_applied_ = 0, bytes_when_compacted_ = 0;
  bool is_outline_stale_ = false;  ///< A note that may alter it has come since the last current().

  // A job has these to itself, except for the outline if that is not stale.
  std::map<Number, Session> sessions_;
  std::map<std::string_view, Session*> by_name_;
  boost::unordered_flat_map<Number, Session*> by_number_;  ///< Every note looks here, and a tree is too slow.
  OffsetVector at_;
  std::map<std::uint64_t, OffsetVector> settled_;  ///< The last Settled note after each start.
  std::vector<ReplayRefused> refused_replays_;     ///< The oldest first.
  StreamsAtBreak streams_at_break_;
  std::uint64_t turnover_ = 0;
  Number highest_number_ = 0;
  Session* last_found_ = nullptr;  ///< Most notes are about the same session as the one before.
  Number last_sought_ = 0;
  /// Until then, a change need not touch those parts of its record.
  bool has_had_leaves_ = false, has_had_bookmarks_ = false;
  Buffer being_read_;
  std::exception_ptr failure_;
  std::unique_ptr<Job> job_;
};

}  // namespace weir
