#include "core/log/local_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "base/check.h"

namespace weir {

bool LocalLog::passes_through(Offset offset) const { return offset == start() || run_.contains(offset); }

LocalLog::Cached* LocalLog::find_cached(Location location) {
  const auto order = [](Location of) { return std::pair(of.segment, of.byte_offset); };
  if (cache_.empty() || order(location) < order(cache_.front().location)) return nullptr;
  if (order(location) == order(cache_.back().location)) return &cache_.back();
  const auto found = std::ranges::partition_point(
      cache_, [&](const Cached& cached) { return order(cached.location) < order(location); });
  // Every entry that is written goes into the cache, and the oldest leave first.
  WEIR_CHECK(found != cache_.end() && order(found->location) == order(location));
  return &*found;
}

std::optional<Bytes> LocalLog::try_body(const Entry& entry) {
  if (const Cached* cached = find_cached(entry.location)) return Bytes(cached->body);
  return journal_.read(entry.location, scratch_);
}

Bytes LocalLog::body(const Entry& entry) {
  if (const Cached* cached = find_cached(entry.location)) return cached->body;
  return read_or_throw(entry.location);
}

Bytes LocalLog::read_or_throw(Location location) {
  const std::optional<Bytes> body = journal_.read(location, scratch_);
  if (!body) throw DiskError(fmt::format("a record in journal segment {} cannot be read", location.segment));
  return *body;
}

const EntryIndex* LocalLog::run_with(Offset offset) const {
  if (run_.contains(offset)) return &run_;
  const auto branch = std::ranges::find_if(other_branches_, [offset](const Run& run) { return run.contains(offset); });
  return branch == other_branches_.end() ? nullptr : &*branch;
}

std::uint64_t LocalLog::bytes() const {
  std::uint64_t sum = snapshot_bytes_ + entry_bytes_;
  for (auto entry = run_.begin(), kept = after(trimmed_); entry != kept; ++entry) sum -= entry->location.length;
  return sum;
}

Offset LocalLog::trim_to_free(std::uint64_t segment) const {
  if (segment == 0) return 0;
  const Offset last = run_.end_of_oldest(run_.bytes_within(segment));
  return last > trimmed_ ? last : 0;
}

std::string LocalLog::stored_snapshot() {
  std::string state;
  const std::size_t parts = snapshot_.size() - (snapshot_.size() > 1);
  for (std::size_t part = 0; part < parts; ++part) state += read_or_throw(snapshot_[part]);
  return state;
}

void LocalLog::restore(const Record& record, Location location) {
  forget_abandoned_recovery(record);
  note_saved(record.saved);
  if (record.saved <= head_) saved_and_applied_ = std::max(saved_and_applied_, record.saved);
  const Entry entry{record.previous, record.offset, location};
  if (record.kind == Record::Kind::entry || record.kind == Record::Kind::older_entry) {
    entry_bytes_ += location.length;
    supersede_placeholders(record);
    note_if_placeholder(entry, record.body);
  }
  if (record.kind == Record::Kind::entry) furthest_ = record.offset;
  if (record.kind == Record::Kind::draft_part || record.kind == Record::Kind::draft_end) {
    restore_draft(record, location);
  } else if (record.kind == Record::Kind::snapshot) {
    trim(record.previous);
    adopt_snapshot(record.offset, {location});
  } else if (record.kind == Record::Kind::trimmed && !record.body.empty()) {
    restore_epoch_ends(record, location);
  } else if (record.kind == Record::Kind::trimmed && record.offset != 0) {
    adopt_withdrawal_record(record.previous, location);
  } else if (record.kind == Record::Kind::trimmed) {
    trim(record.previous);
    adopt_trimmed_record(location);
  } else if (record.kind == Record::Kind::entry && record.previous == head_) {
    head_ = record.offset;
    run_.push_back(entry);
  } else if (record.offset == start() && !is_complete()) {
    out_of_order_to_ = std::max(out_of_order_to_, start());
    run_.push_front(entry);
    rejoin();
  } else {
    set_aside(entry);
  }
}

void LocalLog::end_restoring() {
  saved_in_journal_ = saved_;
  abandon_draft();
  set_target(furthest_);
  settle_doubt();
  // Damage may have taken the snapshot and all entries after it. The history that was fetched below it is still needed.
  if (furthest() < saved_) aim_for(newest_below(saved_ + 1));
  advance();
  drop_other_branches();
}

void LocalLog::note_remains(const Remains& remains) {
  // The fields may be damaged too, so they must fit what is known.
  const Offset previous = remains.previous;
  if (count_of(remains.offset) != count_of(previous) + 1 || !is_plausible(remains.offset)) return;
  if (previous != head_ && previous != last_remains_ && !run_with(previous)) return;
  last_remains_ = std::max(last_remains_, remains.offset);
  if (remains.was_written_whole) spoiled_ = std::max(spoiled_, remains.offset);
}

/// A draft may have lost parts, to damage or because it was obsolete. Then it is as if it had never been ended.
void LocalLog::restore_draft(const Record& record, Location location) {
  const bool is_end = record.kind == Record::Kind::draft_end;
  if (!is_end && record.previous == 0) abandon_draft();
  const bool fits = is_end ? !draft_.empty() && record.body == draft_identity() : record.previous == draft_.size();
  draft_.push_back(location);
  if (!fits) return abandon_draft();
  if (!is_end) {
    head_of_draft_ = record.offset;
    return;
  }
  trim(record.previous);
  const bool is_received = record.offset != head_of_draft_;
  if (has_overtaken_an_entry(record, location)) {
    abandon_draft();
  } else if (is_received && head_ != 0 && is_complete() && passes_through(saved_) &&
             !has_set_aside(saved_, record.offset)) {
    drop_doubtful_snapshot();
    doubtful_ = {record.offset, saved_, head_, std::exchange(draft_, {})};
  } else {
    adopt_snapshot(record.offset, std::exchange(draft_, {}));
  }
  furthest_ = record.offset;
}

bool LocalLog::has_set_aside(Offset oldest, Offset newest) const {
  while (newest > oldest) {
    const Run* run = run_with(newest);
    if (!run) return false;
    newest = run->start();
  }
  return true;
}

/// A power cut may keep a received snapshot and lose an unsaved entry that was sent with it. Nobody was told then that
/// we had either, and the snapshot would make the copy hang on an entry that only its sender has. So we stay with the
/// copy that we had, unless later records have supplied the entry, or show that more was saved than that copy holds.
void LocalLog::settle_doubt() {
  const bool has_gone_on = head_ != doubtful_.head_before || (target_ > head_ && reached_ == head_);
  if (doubtful_.records.empty() || has_gone_on ||
      (head_ >= saved_ && !has_set_aside(doubtful_.saved, doubtful_.offset)))
    return drop_doubtful_snapshot();
  const Offset furthest = furthest_;
  const Location trimmed_record = std::exchange(trimmed_record_, {});  // It may be newer than the snapshot.
  adopt_snapshot(doubtful_.offset, std::exchange(doubtful_.records, {}));
  trimmed_record_ = trimmed_record;
  set_target(furthest_ = furthest);
}

void LocalLog::drop_doubtful_snapshot() {
  for (const Location& record : std::exchange(doubtful_.records, {})) journal_.discard(record.segment, 1);
}

/// Whether a power cut may have kept a snapshot of our own and lost an unsaved entry below it. No other copy need have
/// that entry, so the snapshot could leave this one incomplete for good. Nothing is lost by ignoring it, since no entry
/// beyond the head had been trimmed.
bool LocalLog::has_overtaken_an_entry(const Record& end, Location location) const {
  return end.offset == head_of_draft_ && end.offset > head_ && head_ >= saved_ && is_complete() &&
         journal_.follows_damage(location);
}

/// Returns the body of a draft's end record: where the draft begins and how many parts it has. No other draft has the
/// same.
std::string LocalLog::draft_identity() const {
  Buffer identity;
  for (const std::uint64_t number : {draft_.front().segment, std::uint64_t{draft_.front().byte_offset}, draft_.size()})
    identity.append_varint(number);
  return std::string(identity.view());
}

LocalLog::Entry LocalLog::write(Record::Kind kind, Offset previous, Offset offset, Bytes body) {
  disown_earlier_placeholders();
  const Entry entry{previous, offset, journal_.write({kind, log_, previous, offset, saved_, body})};
  saved_in_journal_ = saved_;
  note_if_placeholder(entry, body);
  cache_.push_back({offset, entry.location, std::string(body)});
  cached_bytes_ += entry.location.length;
  entry_bytes_ += entry.location.length;
  return entry;
}

void LocalLog::append(Offset offset, Bytes body) {
  WEIR_CHECK(offset > head_);
  WEIR_CHECK(run_.empty() || run_.last() == head_);
  run_.push_back(write(Record::Kind::entry, head_, offset, body));
  head_ = furthest_ = offset;
  withdrawn_ = 0;
  drop_other_branches();
}

void LocalLog::prepend(Offset previous, Bytes body) {
  WEIR_CHECK(!is_complete() && previous < start());
  out_of_order_to_ = std::max(out_of_order_to_, start());
  run_.push_front(write(Record::Kind::older_entry, previous, start(), body));
  rejoin();
  drop_other_branches();
}

std::optional<LocalLog::Entry> LocalLog::next_to_rewrite(Offset offset, std::span<const std::uint64_t> segments) const {
  // A restart finds the head by following entries on from the snapshot in the journal's order, so those must stay where
  // they are. It finds older entries by following predecessors backward, wherever they lie.
  const std::optional<Entry> entry = run_.first_range_in(segments, std::max(offset, trimmed_));
  return entry && entry->offset <= snapshot_offset_ ? entry : std::nullopt;
}

bool LocalLog::rewrite(const Entry& entry) {
  const std::optional<Bytes> body = try_body(entry);
  if (body) move(entry, *body);
  return body.has_value();
}

void LocalLog::move(const Entry& entry, Bytes body) {
  WEIR_CHECK(entry.offset <= snapshot_offset_);
  run_.relocate(entry.offset, write(Record::Kind::older_entry, entry.previous, entry.offset, body).location);
  out_of_order_to_ = std::max(out_of_order_to_, entry.offset);
  journal_.note_gap(entry.location.segment, entry.location.length);
  release(entry);
}

void LocalLog::write_snapshot(Offset offset, Bytes state) {
  disown_earlier_placeholders();
  adopt_snapshot(offset, {journal_.write({Record::Kind::snapshot, log_, trimmed_, offset, saved_, state})});
  drop_other_branches();
}

void LocalLog::add_to_draft(Bytes part) {
  disown_earlier_placeholders();
  draft_.push_back(journal_.write({Record::Kind::draft_part, log_, draft_.size(), head_, saved_, part}));
}

bool LocalLog::is_draft_backed_up() const {
  constexpr std::size_t kMostUnflushedBytes = 2 << 20;
  std::size_t bytes = 0;
  for (auto part = draft_.rbegin(); part != draft_.rend() && !journal_.is_flushed(*part); ++part) bytes += part->length;
  return bytes > kMostUnflushedBytes;
}

void LocalLog::end_draft(Offset offset) {
  if (draft_.empty()) add_to_draft({});
  draft_.push_back(journal_.write({Record::Kind::draft_end, log_, trimmed_, offset, saved_, draft_identity()}));
  adopt_snapshot(offset, std::exchange(draft_, {}));
  drop_other_branches();
}

void LocalLog::write_trimmed() {
  adopt_trimmed_record(journal_.write({Record::Kind::trimmed, log_, trimmed_, 0, saved_}));
  drop_other_branches();
}

void LocalLog::write_saved() {
  if (head_ == 0 || std::exchange(saved_in_journal_, saved_) >= saved_) return;
  const Location record = journal_.write({Record::Kind::trimmed, log_, trimmed_on_disk_, 0, saved_});
  journal_.release(std::exchange(trimmed_record_, record));
}

void LocalLog::adopt_trimmed_record(Location location) {
  journal_.release(std::exchange(trimmed_record_, location));
  trimmed_on_disk_ = trimmed_;
}

void LocalLog::adopt_snapshot(Offset offset, std::vector<Location> records) {
  WEIR_CHECK(!records.empty());
  drop_doubtful_snapshot();
  release(snapshot_);
  snapshot_ = std::move(records);
  const std::size_t bytes_before = std::exchange(snapshot_bytes_, 0);
  for (const Location& record : snapshot_) snapshot_bytes_ += record.length;
  journal_.note_snapshot(bytes_before, snapshot_bytes_);
  snapshot_offset_ = furthest_ = offset;
  withdrawn_ = 0;
  saved_in_journal_ = saved_;
  adopt_trimmed_record({});
  if (offset != head_) {
    if (!run_.empty()) other_branches_.push_back(std::exchange(run_, {}));
    head_ = offset;
  }
  rejoin();
  release_trimmed();
  WEIR_CHECK(run_.empty() || run_.back().offset == head_);
}

void LocalLog::release_trimmed() {
  if (run_.empty() || run_.front().offset > trimmed_) return;
  const std::optional<std::uint64_t> first_needed = run_.first_segment_after(trimmed_);
  for (; !run_.empty() && run_.front().offset <= trimmed_; run_.pop_front()) {
    const Entry entry = run_.front();
    if (first_needed && entry.location.segment > *first_needed)
      journal_.note_gap(entry.location.segment, entry.location.length);
    release(entry);
  }
}

void LocalLog::set_aside(const Entry& entry) {
  // Rewriting leaves many short runs, and an entry nearly always belongs to one of the latest.
  for (Run& run : boost::adaptors::reverse(other_branches_)) {
    if (run.back().offset == entry.previous) return run.push_back(entry);
    if (run.front().previous == entry.offset) return run.push_front(entry);
  }
  other_branches_.emplace_back().push_back(entry);
}

void LocalLog::rejoin(Offset down_to) {
  for (auto run = other_branches_.begin(); run != other_branches_.end() && start() > down_to;) {
    if (!run->contains(start())) {
      ++run;
      continue;
    }
    out_of_order_to_ = std::max(out_of_order_to_, start());
    Run other_branch;
    for (; run->back().offset != start(); run->pop_back()) other_branch.push_front(run->back());
    run_.join(std::exchange(*run, std::move(other_branch)));
    if (run->empty()) other_branches_.erase(run);
    run = other_branches_.begin();
  }
}

void LocalLog::trim_other_branches() {
  for (Run& run : other_branches_) {
    if (run.last() <= trimmed_on_disk_) release(run);
    for (; !run.empty() && run.front().offset <= trimmed_on_disk_; run.pop_front()) release(run.front());
  }
  std::erase_if(other_branches_, [](const Run& run) { return run.empty(); });
}

void LocalLog::drop_other_branches() {
  if (withdrawal_record_.segment && !withdrawn_ && is_complete())
    journal_.release(std::exchange(withdrawal_record_, {}));
  if (other_branches_.empty()) return;
  if (!is_complete()) return trim_other_branches();
  if (furthest_ > head_) return;
  // After a restart these include the trimmed history that is still on disk, and the spare one of each rewritten pair.
  const std::optional<std::uint64_t> first_needed = run_.first_segment_after(trimmed_);
  for (Run& run : other_branches_) {
    run.for_each_segment([&](std::uint64_t segment, std::uint64_t, std::uint64_t bytes) {
      if (first_needed && segment > *first_needed) journal_.note_gap(segment, bytes);
    });
    release(run);
  }
  other_branches_.clear();
}

bool LocalLog::wants_snapshot(std::uint64_t segment_bytes) const {
  // The index of entries is in memory, and a restart applies them all again.
  const Iterator kept = after(trimmed_);
  if (static_cast<std::size_t>(kept - run_.begin()) > 4096 + snapshot_bytes_ / 64) return true;
  // The budget counts on sparse segments being emptied, and only a snapshot lets go of these records.
  const SpaceBudget::Assessment& space = journal_.space();
  const auto is_in_the_way = [&](Location location) {
    return location.segment != 0 && space.is_up_to_a_sparse_one(location.segment);
  };
  if (!space.sparse.empty()) {
    const Iterator since_snapshot = after(snapshot_offset_);
    if (is_in_the_way(trimmed_record_) || (since_snapshot != end() && is_in_the_way(since_snapshot->location)))
      return true;
  }
  // A snapshot keeps its own segment in use, so even an idle log must write a new one in time. Large snapshots are
  // rewritten less often, unless the journal has outgrown its room. Publishes are then refused, so no new entries would
  // prompt a snapshot.
  const bool is_full = journal_.is_nearly_full();
  const auto is_old = [&](Location location) {
    if (is_in_the_way(location)) return true;
    const std::uint64_t worth = is_full || location.segment <= space.remove_now ? 2 : 64;
    return location.segment && journal_.segments_since(location) * segment_bytes > worth * snapshot_bytes_;
  };
  // The state may have shrunk, and then a snapshot that takes most of the room is itself what there is to free.
  // The entries since then keep their segments in use too, and must be let go of before those have taken all the room.
  const std::uint64_t most_kept =
      std::clamp<std::uint64_t>(journal_.spare_bytes(), snapshot_bytes_ / 8, snapshot_bytes_ / 2);
  if (!snapshot_.empty() && head_ != snapshot_offset_ && snapshot_.front().segment <= journal_.space().remove_now &&
      journal_.segments_since(snapshot_.back()) * segment_bytes > most_kept)
    return true;
  // Counting segments says too little of entries that are larger than a segment, so their bytes are counted too.
  if (is_full || space.remove_now != 0) {
    const std::uint64_t trimmed_bytes = snapshot_bytes_ + entry_bytes_ - bytes();
    if (trimmed_bytes > std::max<std::uint64_t>(segment_bytes, snapshot_bytes_ / 4)) return true;
    // What was trimmed in answer to the shortage may be fetched history, which does not lie in the oldest segments.
    const std::uint64_t asked_for = run_.bytes_within(space.remove_now);
    if (asked_for > 0 && trimmed_bytes >= asked_for && run_.front().location.segment > space.remove_now) return true;
  }
  // History is fetched newest first, so any such entry may be the one in the oldest segment. Of the rest, the first is.
  const Iterator in_order = after(out_of_order_to_);
  const Iterator last = in_order < kept ? in_order + 1 : kept;
  return (!snapshot_.empty() && is_old(snapshot_.front())) ||
         std::any_of(run_.begin(), last, [&](const Entry& entry) { return is_old(entry.location); });
}

void LocalLog::evict(std::size_t keep_bytes, std::size_t keep_unsaved_bytes) {
  for (; cached_bytes_ > keep_bytes && journal_.is_flushed(cache_.front().location); cache_.pop_front()) {
    if (cache_.front().offset > saved_ && cached_bytes_ <= keep_unsaved_bytes) break;
    WEIR_CHECK(cached_bytes_ >= cache_.front().location.length);
    cached_bytes_ -= cache_.front().location.length;
  }
}

void LocalLog::release(const Entry& entry) {
  entry_bytes_ -= entry.location.length;
  // A stream's entries go oldest first, which leaves no gap unless we have said so.
  if (journal_.is_session_group(log_)) {
    journal_.note_replaced(entry.location);
    journal_.release(entry.location);
  } else {
    journal_.release(entry.location.segment, 1);
  }
  if (Cached* cached = find_cached(entry.location)) std::string().swap(cached->body);
}

void LocalLog::release(Run& run) {
  // A run may have a day's entries, which would take seconds to release one by one. evict() drops their bodies from the
  // cache later.
  run.for_each_segment([this](std::uint64_t segment, std::uint64_t count, std::uint64_t bytes) {
    entry_bytes_ -= bytes;
    journal_.release(segment, count);
  });
  run = {};
}

void LocalLog::release(std::vector<Location>& records) {
  for (const Location& record : records) {
    if (journal_.is_session_group(log_)) journal_.note_replaced(record);
    journal_.release(record);
  }
  records.clear();
}

void LocalLog::abandon_draft() {
  for (const Location& part : std::exchange(draft_, {})) journal_.discard(part.segment, 1);
}

void LocalLog::discard() {
  other_branches_.push_back(std::exchange(run_, {}));
  for (const Run& run : std::exchange(other_branches_, {}))
    run.for_each_segment([this](std::uint64_t segment, std::uint64_t count, std::uint64_t bytes) {
      journal_.note_gap(segment, bytes);  // Other logs may keep the segment for long.
      journal_.discard(segment, count);
    });
  cache_.clear();
  for (const Location& record : std::exchange(snapshot_, {})) journal_.discard(record.segment, 1);
  abandon_draft();
  for (const Location record : {std::exchange(trimmed_record_, {}), std::exchange(withdrawal_record_, {}),
                                std::exchange(epoch_ends_, {}).record})
    if (record.segment) journal_.discard(record.segment, 1);
  cached_bytes_ = entry_bytes_ = 0;
  clear_marks();
}

/// Call it once the snapshot's records have been let go of.
void LocalLog::clear_marks() {
  journal_.note_snapshot(std::exchange(snapshot_bytes_, 0), 0);
  placeholders_.clear();
  out_of_order_to_ = 0;
  unreadable_.reset();
  spoiled_ = last_remains_ = saved_and_applied_ = withdrawn_ = 0;
  head_ = furthest_ = trimmed_ = trimmed_on_disk_ = saved_ = saved_in_journal_ = snapshot_offset_ = 0;
}

}  // namespace weir
