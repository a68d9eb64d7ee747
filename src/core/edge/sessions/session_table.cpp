#include "core/edge/sessions/session_table.h"

#include "base/check.h"
#include "base/pipelined.h"
#include "base/prefetch.h"

namespace weir {
namespace {

constexpr Duration kTimeToReadAByte = 4ns;
/// A job takes this many times the least that is worth a worker, so that it finds most records in the cache.
constexpr int kLeastPartsInAJob = 4;
/// If the workers are too busy, the broker's thread does not let more than this pile up. It takes a millisecond or two.
constexpr std::size_t kMostUnreadBytes = 512 << 10;

bool may_alter_outline(Bytes notes) {
  using enum SessionTable::Note;
  for (Bytes note; wire::split_frame(notes, note, notes.size()) == wire::Split::frame;) {
    const auto type = static_cast<SessionTable::Note>(note[0]);
    if (type == session_opened || type == ended || type == erased) return true;
    if (type == started || type == timeline_entered || type == streams_at_break) return true;
  }
  return false;
}

}  // namespace

std::size_t SessionTable::Session::bytes_held() const {
  std::size_t bytes = sizeof *this + selectors.bytes_held() + outcomes.refusals.capacity() * sizeof(Refusal);
  for (const Refusal& refusal : outcomes.refusals) bytes += refusal.message.capacity();
  for (const WideningPoint& point : widening_points) bytes += sizeof point + point.until.size() * sizeof(Offset);
  if (exact_start) bytes += exact_start->bytes_held();
  constexpr std::size_t kBytesOfANode = 48;
  return bytes + bookmark.size() + wanting_leaves.size() * kBytesOfANode;
}

const SessionTable::Session* SessionTable::find(std::string_view name) const {
  const auto found = current().by_name_.find(name);
  return found == by_name_.end() ? nullptr : found->second;
}

void SessionTable::apply(const SessionOpened& note) {
  // A recovery may have lost the entry that erased the name's or the number's earlier session.
  if (const auto named = by_name_.find(note.name); named != by_name_.end() && named->second->number != note.session)
    apply(*named->second, Erased{});
  if (Session* numbered = find_number(note.session); numbered && numbered->name != note.name)
    apply(*numbered, Erased{});
  highest_number_ = std::max(highest_number_, note.session);
  auto [found, is_new] = sessions_.try_emplace(
      note.session, Session{.number = note.session, .name = std::string(note.name), .binding = note.binding});
  Session& session = found->second;
  if (is_new) by_name_.emplace(session.name, by_number_[note.session] = &session);
  last_sought_ = note.session;
  last_found_ = &session;
  ++turnover_;
  session.is_stopped_at_gap = false;
  session.gap_filters = 0;
  if (std::exchange(session.entitlement, note.entitlement) != note.entitlement)
    for (auto& [id, snapshot] : session.wanting_leaves)
      if (snapshot != Snapshot::none) snapshot = Snapshot::outdated;
  std::erase_if(session.widening_points, [&](const WideningPoint& point) { return point.version >= note.entitlement; });
  session.claim = note.claim;
  session.rank = note.rank;
  session.log_start = note.log_start;
  session.sure_since = note.sure_since;
  session.opened_in = note.opened_in;
  session.was_meant_new = note.was_meant_new;
  if (!std::exchange(session.has_holder_left, false) && session.instance != note.instance)
    session.sent_through = nullptr;
  // A new process numbers its changes from one again.
  if (std::exchange(session.instance, note.instance) != note.instance) session.outcomes = {};
}

bool SessionTable::would_change(const Session& session, const SessionOpened& note) {
  const auto fields_of = [](const auto& either) {
    return std::tie(either.instance, either.entitlement, either.claim, either.rank, either.log_start, either.sure_since,
                    either.opened_in);
  };
  return fields_of(session) != fields_of(note) || session.is_stopped_at_gap || session.has_holder_left ||
         !session.widening_points.empty();
}

SessionTable::Session* SessionTable::find_number(Number number) const {
  const auto found = by_number_.find(number);
  return found == by_number_.end() ? nullptr : found->second;
}

template <class AboutOne>
void SessionTable::apply(const AboutOne& note) {
  if (std::exchange(last_sought_, note.session) != note.session) last_found_ = find_number(note.session);
  if (last_found_) apply(*last_found_, note);
}

void SessionTable::apply(Session& session, const OffsetsReached& note) {
  if (!session.cursor || session.selectors.empty()) session.read_since = at_;
  session.cursor = at_;
  if (note.bookmark.empty()) return;
  std::string(note.bookmark).swap(session.bookmark);  // A longer one's room is freed.
  has_had_bookmarks_ = true;
}

void SessionTable::apply(Session& session, const ReadSince& note) {
  Offsets offsets;
  for (const Epoch epoch : note.epochs) offsets.push_back(offset_at(epoch, 0));
  if (session.cursor) offsets.resize(session.cursor->size());
  session.read_since = offset_vector_at(std::move(offsets));
}

void SessionTable::apply(Session& session, const StoppedAtGap& note) {
  session.is_stopped_at_gap = true;
  session.lacks_changes = note.lacks_changes;
  session.told_in = note.told_in;
  session.needs_filters |= note.needs_filters;
  session.gap_filters = 0;
}

void SessionTable::apply(Session& session, const Accepting& note) {
  session.accepted_break = note.accepted_break;
  session.gap_filters = note.gap_filters;
  session.has_reached_gap = note.has_reached_gap;
  session.is_stopped_at_gap = session.is_accepting();
  if (session.is_accepting()) return;
  session.needs_filters = false;
  session.sure_since = std::max(session.sure_since, session.told_in);
}

void SessionTable::apply(Session& session, const FiltersDropped&) {
  session.selectors = {};
  session.wanting_leaves.clear();
}

const Offsets* SessionTable::accepted_through(const Session& session) const {
  const bool has_accepted = session.accepted_break != 0 && session.accepted_break == current().streams_at_break_.start;
  return has_accepted ? &streams_at_break_.offsets : nullptr;
}

/// Holes may lie before the last Settled note, which then proves nothing.
Offsets SessionTable::sure_through(const Session& session) const {
  Offsets sure = *session.cursor;
  const OffsetVector settled = settled_through(session.sure_since);
  if (settled && history().loss_since(session.sure_since) != LogStart::Loss::holes) raise(sure, *settled);
  return sure;
}

void SessionTable::apply(Session& session, const SnapshotTaken& note) {
  session.sure_since = std::min(session.sure_since, note.known_break);
  session.accepted_break = 0;
  if (session.cursor) session.read_since = offset_vector_at(Offsets(session.cursor->size()));
}

void SessionTable::apply(Session& session, const ReplayStarted& note) {
  session.exact_start = std::make_shared<const ExactStart>(
      ExactStart{note.time, std::string(note.publisher), note.number, note.early_through});
  if (note.spans_a_restore)
    session.sure_since = std::min<std::uint64_t>(session.sure_since, std::max<wire::EventTime>(note.time, 0));
}

void SessionTable::apply(const ReplayRefused& note) {
  constexpr std::size_t kMostKept = 256;
  std::erase_if(refused_replays_, [&](const ReplayRefused& kept) { return kept.instance == note.instance; });
  if (refused_replays_.size() == kMostKept) refused_replays_.erase(refused_replays_.begin());
  refused_replays_.push_back(note);
}

std::optional<Code> SessionTable::refusal_of_replay(std::uint64_t instance) const {
  const auto found = std::ranges::find(current().refused_replays_, instance, &ReplayRefused::instance);
  return found == refused_replays_.end() ? std::nullopt : std::optional(found->code);
}

void SessionTable::apply(Session& session, const SentThrough& note) {
  session.sent_through = offset_vector_at(note.offsets);
  session.has_holder_left = note.has_holder_left;
}

void SessionTable::apply(Session& session, const FilterRun& note) {
  if (!session.selectors.put_run(note.records)) throw UnreadableRecord("a run of filters in a session group's log");
}

void SessionTable::apply(Session& session, const RequestsTaken& note) {
  // Only a new change comes with offsets that are beyond the bookmark.
  if (has_had_bookmarks_ && !note.keeps_bookmark && note.through > session.outcomes.taken)
    std::string().swap(session.bookmark);
  session.outcomes.take(note.through, note.answered);
}

/// Removing a long filter does not fill its block, so its text would stay although its tenant has been refunded.
void SessionTable::apply(Session& session, const FilterCost& note) {
  constexpr std::size_t kFewBytes = 4096;
  const bool has_fallen = note.cost.bytes < session.cost.bytes;
  session.cost = note.cost;
  if (has_fallen && session.selectors.bytes_held() > kFewBytes + 2 * note.cost.bytes) session.selectors.release_spare();
}

void SessionTable::apply(Session& session, const Widened& note) {
  std::vector<WideningPoint>& points = session.widening_points;
  if (!points.empty() && points.back().version >= note.version) return;
  if (session.cursor && points.size() >= kLeastWideningsKept)
    std::erase_if(points, [&](const WideningPoint& point) {
      return std::ranges::equal(point.until, *session.cursor, std::less_equal());
    });
  if (points.size() == kMostWideningsKept) points.erase(points.begin());
  points.push_back({note.version, note.until});
}

void SessionTable::apply(Session& session, const Ended& note) {
  ++turnover_;
  session.ended = note.code;
  session.cursor = session.read_since = nullptr;
  session.outcomes = {};
  apply(session, FiltersDropped{});
  std::string().swap(session.bookmark);
  session.cost = {};
}

void SessionTable::apply(Session& session, const Erased&) {
  ++turnover_;
  last_found_ = nullptr;
  by_number_.erase(session.number);
  by_name_.erase(session.name);
  sessions_.erase(Number{session.number});
}

/// Each of these loops is so short that the cache misses of many sessions overlap. A session's notes usually begin with
/// OffsetsReached, whose first field is its number.
void SessionTable::prefetch_sessions(Bytes notes) const {
  struct Named {
    Number number;
    bool is_changed = false;
    const Session* session = nullptr;
  };
  boost::container::small_vector<Named, 1024> named;
  for (Bytes note; wire::split_frame(notes, note, notes.size()) == wire::Split::frame;) {
    const auto type = static_cast<Note>(note[0]);
    if (type == Note::offsets_reached && note.size() > 2)
      named.push_back({static_cast<Number>(Reader(note.substr(2)).varint())});
    else if (type == Note::requests_taken && !named.empty())
      named.back().is_changed = true;
  }
  for (Named& one : named) one.session = find_number(one.number);
  for_each_pipelined(
      named,
      [](const Named& one) {
        constexpr std::size_t kBytesChanged =
            sizeof(OffsetVector) + sizeof(Outcomes) + sizeof(Cost) + sizeof(Selectors);
        if (one.session) prefetch_to_write(one.session, one.is_changed ? kBytesChanged : sizeof(OffsetVector));
      },
      [](const Named& one) {
        if (!one.session) return;
        prefetch_references(one.session->cursor);
        if (one.is_changed) one.session->selectors.prefetch();
      });
}

void SessionTable::read(Bytes notes) {
  Notes::read(notes, "a session group's log", [this](const auto& read) { apply(read); });
}

/// The const_cast is safe: applying the queued entries changes nothing that a caller could tell, and no session table
/// is defined as const.
const SessionTable& SessionTable::current() const {
  SessionTable& self = const_cast<SessionTable&>(*this);
  self.finish_job();
  if (!unread_.empty()) self.read_and_clear(self.unread_);
  self.is_outline_stale_ = false;
  return *this;
}

void SessionTable::read_and_clear(Buffer& notes) {
  prefetch_sessions(notes.view());
  read(notes.view());
  WEIR_CHECK(by_number_.size() == sessions_.size());
  if (notes.capacity() > kMostUnreadBytes / 2)
    notes.release();
  else
    notes.clear();
}

void SessionTable::finish_job() {
  if (!job_) return;
  job_->wait();
  job_.reset();
  if (failure_) std::rethrow_exception(failure_);
}

void SessionTable::work(Workers& workers) {
  if (unread_.size() * kTimeToReadAByte < kLeastPartsInAJob * workers.least_part()) return;
  start_job(workers, Workers::Priority::background, /*compacts=*/false);
}

void SessionTable::compact(Workers& workers) {
  if (bytes_when_compacted_ != bytes_applied_) start_job(workers, Workers::Priority::live, /*compacts=*/true);
}

void SessionTable::start_job(Workers& workers, Workers::Priority priority, bool compacts) {
  if (job_ && !job_->is_done()) return;
  finish_job();
  std::swap(unread_, being_read_);
  if (compacts) bytes_when_compacted_ = bytes_applied_;
  job_ = workers.start(priority, 1, [this, compacts](std::size_t, Worker) {
    try {
      read_and_clear(being_read_);
      if (!compacts) return;
      for (auto& [number, session] : sessions_) session.selectors.release_spare();
    } catch (const UnreadableRecord&) {
      failure_ = std::current_exception();
    }
  });
}

void SessionTable::read_snapshot(Bytes parts) {
  current();
  read(parts);
}

bool SessionTable::can_read(Bytes entry) const {
  bool has_run = false;  // Only snapshots have those.
  return Notes::can_read(entry, [&]<class Kind>(const Kind&) { has_run |= std::is_same_v<Kind, FilterRun>; }) &&
         !has_run;
}

std::string SessionTable::entry_for_start(const LogStart& start) const {
  Buffer entry;
  wire::write(entry, Started{start});
  return std::string(entry.view());
}

bool SessionTable::adds_a_name(Bytes entry) const {
  bool adds = false;
  Notes::can_read(entry, [&]<class Kind>(const Kind& note) {
    if constexpr (std::is_same_v<Kind, SessionOpened>) {
      // A session that was deleted and made again in one entry has a new binding.
      const Session* known = find(note.name);
      adds |= !known || note.binding > known->binding;
    }
  });
  return adds;
}

void SessionTable::apply(Offset, Bytes entry) {
  if (const std::shared_ptr<Tap> tap = tap_.lock()) tap->entries.append(entry);
  unread_.append(entry);
  is_outline_stale_ = is_outline_stale_ || may_alter_outline(entry);
  bytes_applied_ += entry.size();
  if (unread_.size() > kMostUnreadBytes) current();
}

/// A snapshot can be divided between any two notes, so a session with very many filters is not read in one turn.
std::size_t SessionTable::divide_snapshot(Bytes parts, std::size_t bytes) const {
  Bytes rest = parts, note;
  while (parts.size() - rest.size() < bytes)
    if (wire::split_frame(rest, note, rest.size()) != wire::Split::frame) return parts.size();
  return parts.size() - rest.size();
}

SessionTable::Number SessionTable::unused_number() const {
  if (current().highest_number_ < std::numeric_limits<Number>::max()) return highest_number_ + 1;
  Number lowest = 1;
  for (auto used = sessions_.begin(); used != sessions_.end() && used->first == lowest; ++used) ++lowest;
  return lowest;
}

void SessionTable::restate(Buffer& out, const Session& session) {
  const Number number = session.number;
  wire::write(out, Erased{number});  // This discards whatever entries within the snapshot have built of it.
  wire::write(out, SessionOpened{number, session.name, session.instance, session.binding, session.entitlement,
                                 session.claim, session.rank, session.log_start, session.sure_since, session.opened_in,
                                 session.was_meant_new});
  wire::write(out, RequestsTaken{number, session.outcomes.taken, 0});
  for (const Refusal& refusal : session.outcomes.refusals) wire::write(out, Refused{number, refusal});
  wire::write(out, FilterCost{number, session.cost});
  if (!session.unfinished_loads.empty())
    wire::write(out, LoadAttempts{number, session.unfinished_loads, session.are_loads_blamed});
  if (session.reported_by) wire::write(out, CrashReported{number, true, *session.reported_by});
  if (session.accepted_break != 0) wire::write(out, Accepting{number, session.accepted_break});
  if (session.is_stopped_at_gap)
    wire::write(out, StoppedAtGap{number, session.lacks_changes, session.told_in, session.needs_filters});
  if (session.is_accepting())
    wire::write(out, Accepting{number, session.accepted_break, session.gap_filters, session.has_reached_gap});
  for (const auto& [version, until] : session.widening_points) wire::write(out, Widened{number, version, until});
  if (session.exact_start) wire::write(out, ReplayStarted::of(number, *session.exact_start));
  if (session.sent_through) wire::write(out, SentThrough{number, *session.sent_through, session.has_holder_left});
  if (session.ended != Code::ok) wire::write(out, Ended{number, session.ended});
  if (!session.cursor) return;
  wire::write(out, CurrentOffsets{*session.cursor});
  wire::write(out, OffsetsReached{number, session.bookmark});
  if (!std::ranges::equal(*session.read_since, *session.cursor, {}, epoch_of, epoch_of))
    wire::write(out, ReadSince::at(number, *session.read_since));
}

/// Entries that come between two parts put and remove filters by id, so they are right whether or not that id has been
/// written yet.
std::optional<wire::SubscriptionId> SessionTable::restate_filters(Buffer& out, const Session& session,
                                                                  wire::SubscriptionId first) {
  constexpr std::size_t kBytes = 64 << 10;
  const Selectors::Run run = session.selectors.run_from(first, kBytes);
  if (!run.records.empty()) wire::write(out, FilterRun{session.number, run.records});
  return run.next;
}

OffsetVector SessionTable::settled_through(std::uint64_t start) const {
  const std::vector<LogStart>& starts = current().history_.starts();
  const auto next_break =
      std::ranges::find_if(starts, [start](const LogStart& later) { return later.id > start && later.is_break(); });
  const auto end = next_break == starts.end() ? settled_.end() : settled_.lower_bound(next_break->id);
  return end == settled_.begin() ? nullptr : std::prev(end)->second;
}

bool SessionTable::write_snapshot_part(Buffer& out, Cursor& cursor) const {
  constexpr std::size_t kSessions = 8, kBytes = 32 << 10;
  current();
  if (cursor.number == 0) {
    for (const LogStart& start : history().starts()) wire::write(out, Started{start});
    for (const auto& [start, through] : settled_) wire::write(out, Settled{start, *through});
    if (history().timeline() != 0) wire::write(out, TimelineEntered{history().timeline()});
    if (streams_at_break_.start != 0) wire::write(out, streams_at_break_);
    for (const ReplayRefused& refused : refused_replays_) wire::write(out, refused);
  }
  auto next = sessions().lower_bound(cursor.number);
  for (std::size_t count = 0, end = out.size() + kBytes; next != sessions_.end(); ++next) {
    if (cursor.number != next->first) cursor.item.reset();
    cursor.number = next->first;
    if (count++ == kSessions || out.size() > end) return false;
    if (!cursor.item) restate(out, next->second);
    const wire::SubscriptionId first = cursor.item.value_or(std::numeric_limits<wire::SubscriptionId>::min());
    cursor.item = restate_filters(out, next->second, first);
    const auto& leaves = next->second.wanting_leaves;
    for (auto at = leaves.lower_bound(first); at != leaves.end() && (!cursor.item || at->first < *cursor.item); ++at)
      wire::write(out, LeavesWanted{next->first, at->first, at->second});
    if (cursor.item) return false;
  }
  return true;
}

}  // namespace weir
