#include "log/chain.h"

#include <algorithm>

#include "base/check.h"

namespace weir {
namespace {

static_assert(sizeof(Chain::Entry) <= SpaceBudget::kIndexBytesPerRecord);

template <class Run>
auto find_in(Run& run, Position position) {
  // Within an epoch positions count up by one.
  if (const Position back = run.empty() ? 0 : run.back().position - position; back < run.size())
    if (const auto guess = run.end() - 1 - back; guess->position == position) return guess;
  const auto found = std::ranges::lower_bound(run, position, {}, &Chain::Entry::position);
  return found != run.end() && found->position == position ? found : run.end();
}

}  // namespace

bool Chain::passes_through(Position position) const {
  return position == start() || find_in(run_, position) != run_.end();
}

Chain::Iterator Chain::after(Position position) const {
  // Readers are nearly always an entry or two from the head.
  auto entry = run_.end();
  for (int step = 0; step < 4; ++step, --entry)
    if (entry == run_.begin() || std::prev(entry)->position <= position) return entry;
  if (const auto found = find_in(run_, position); found != run_.end()) return found + 1;
  return std::ranges::upper_bound(run_, position, {}, &Entry::position);
}

Bytes Chain::body(const Entry& entry) {
  return entry.cached.empty() ? journal_.read(entry.location, scratch_) : Bytes(entry.cached).substr(1);
}

std::uint64_t Chain::bytes() const {
  std::uint64_t sum = snapshot_bytes_ + entry_bytes_;
  for (auto entry = run_.begin(), kept = after(trimmed_); entry != kept; ++entry) sum -= entry->location.length;
  return sum;
}

Position Chain::last_entry_within(std::uint64_t segment) const {
  if (segment == 0) return 0;
  const auto is_within = [&](const Entry& entry) { return entry.location.segment <= segment; };
  const Iterator kept = after(trimmed_), in_order = std::max(kept, after(out_of_order_to_));
  // History that was fetched from another holder lies in the journal newest first, so it has to be searched in turn.
  for (Iterator entry = std::partition_point(in_order, end(), is_within); entry != kept;)
    if (is_within(*--entry)) return entry->position;
  return 0;
}

std::string Chain::stored_snapshot() {
  std::string state;
  const std::size_t parts = snapshot_.size() - (snapshot_.size() > 1);
  for (std::size_t part = 0; part < parts; ++part) state += journal_.read(snapshot_[part], scratch_);
  return state;
}

void Chain::restore(const Record& record, Location location) {
  note_saved(record.saved);
  Entry entry{record.previous, record.position, location};
  if (record.kind == Record::Kind::entry || record.kind == Record::Kind::older_entry) entry_bytes_ += location.length;
  if (record.kind == Record::Kind::draft_part || record.kind == Record::Kind::draft_end) {
    restore_draft(record, location);
  } else if (record.kind == Record::Kind::snapshot) {
    trim(record.previous);
    adopt_snapshot(record.position, {location});
  } else if (record.kind == Record::Kind::trimmed) {
    trim(record.previous);
    adopt_trimmed_record(location);
  } else if (record.kind == Record::Kind::entry && record.previous == head_) {
    head_ = record.position;
    run_.push_back(std::move(entry));
  } else if (record.position == start() && !is_complete()) {
    out_of_order_to_ = std::max(out_of_order_to_, start());
    run_.push_front(std::move(entry));
    rejoin();
  } else {
    set_aside(std::move(entry));
  }
}

/// A draft may have lost parts, to damage or because it was obsolete. Then it is as if it had never been ended.
void Chain::restore_draft(const Record& record, Location location) {
  const bool is_end = record.kind == Record::Kind::draft_end;
  if (!is_end && record.previous == 0) abandon_draft();
  const bool fits = is_end ? !draft_.empty() && record.body == seal_of_draft() : record.previous == draft_.size();
  draft_.push_back(location);
  if (!fits) return abandon_draft();
  if (!is_end) return;
  trim(record.previous);
  adopt_snapshot(record.position, std::exchange(draft_, {}));
}

/// Where the draft begins and how many parts it has, which tells it from any other.
std::string Chain::seal_of_draft() const {
  Buffer seal;
  for (const std::uint64_t number : {draft_.front().segment, std::uint64_t{draft_.front().offset}, draft_.size()})
    seal.append_varint(number);
  return std::string(seal.view());
}

Chain::Entry Chain::write(Record::Kind kind, Position previous, Position position, Bytes body) {
  Entry entry{previous, position, journal_.write({kind, log_, previous, position, saved_, body})};
  entry.cached.reserve(1 + body.size());
  entry.cached.append(1, '+').append(body);  // The extra byte tells an empty body from an evicted one.
  cache_.push_back({position, entry.location});
  cached_bytes_ += entry.location.length;
  entry_bytes_ += entry.location.length;
  return entry;
}

void Chain::append(Position position, Bytes body) {
  WEIR_CHECK(position > head_);
  WEIR_CHECK(run_.empty() || run_.back().position == head_);
  run_.push_back(write(Record::Kind::entry, head_, position, body));
  head_ = position;
}

void Chain::prepend(Position previous, Bytes body) {
  WEIR_CHECK(!is_complete() && previous < start());
  out_of_order_to_ = std::max(out_of_order_to_, start());
  run_.push_front(write(Record::Kind::older_entry, previous, start(), body));
  rejoin();
  drop_other_branches();
}

void Chain::write_snapshot(Position position, Bytes state) {
  adopt_snapshot(position, {journal_.write({Record::Kind::snapshot, log_, trimmed_, position, saved_, state})});
  drop_other_branches();
}

void Chain::add_to_draft(Bytes part) {
  draft_.push_back(journal_.write({Record::Kind::draft_part, log_, draft_.size(), head_, saved_, part}));
}

void Chain::end_draft(Position position) {
  if (draft_.empty()) add_to_draft({});
  draft_.push_back(journal_.write({Record::Kind::draft_end, log_, trimmed_, position, saved_, seal_of_draft()}));
  adopt_snapshot(position, std::exchange(draft_, {}));
  drop_other_branches();
}

void Chain::write_trimmed() {
  adopt_trimmed_record(journal_.write({Record::Kind::trimmed, log_, trimmed_, 0, saved_}));
  drop_other_branches();
}

void Chain::adopt_trimmed_record(Location location) {
  journal_.release(std::exchange(trimmed_record_, location));
  trimmed_on_disk_ = trimmed_;
}

void Chain::adopt_snapshot(Position position, std::vector<Location> records) {
  WEIR_CHECK(!records.empty());
  release(snapshot_);
  snapshot_ = std::move(records);
  snapshot_bytes_ = 0;
  for (const Location& record : snapshot_) snapshot_bytes_ += record.length;
  snapshot_position_ = position;
  adopt_trimmed_record({});
  if (position != head_) {
    if (!run_.empty()) aside_.push_back(std::exchange(run_, {}));
    head_ = position;
  }
  rejoin();
  for (; !run_.empty() && run_.front().position <= trimmed_; run_.pop_front()) release(run_.front());
  WEIR_CHECK(run_.empty() || run_.back().position == head_);
}

void Chain::set_aside(Entry entry) {
  for (Run& run : aside_) {
    if (run.back().position == entry.previous) return run.push_back(std::move(entry));
    if (run.front().previous == entry.position) return run.push_front(std::move(entry));
  }
  aside_.emplace_back().push_back(std::move(entry));
}

void Chain::rejoin() {
  for (auto run = aside_.begin(); run != aside_.end() && !is_complete();) {
    const auto ancestor = find_in(*run, start());
    if (ancestor == run->end()) {
      ++run;
      continue;
    }
    out_of_order_to_ = std::max(out_of_order_to_, start());
    run_.insert(run_.begin(), std::make_move_iterator(run->begin()), std::make_move_iterator(ancestor + 1));
    run->erase(run->begin(), ancestor + 1);
    if (run->empty()) aside_.erase(run);
    run = aside_.begin();
  }
}

void Chain::drop_other_branches() {
  if (!is_complete()) return;
  for (Run& run : aside_) release(run);
  aside_.clear();
}

bool Chain::wants_snapshot(std::uint64_t segment_bytes) const {
  // The index of entries is in memory, and a restart applies them all again.
  const Iterator kept = after(trimmed_);
  if (static_cast<std::size_t>(kept - run_.begin()) > 4096 + snapshot_bytes_ / 64) return true;
  // A snapshot keeps its own segment alive too, so even an idle log must move on. Large ones do so less often,
  // unless the journal has outgrown its room: publishes are then refused, so nothing else would move it on.
  const auto is_old = [&](Location location) {
    const std::uint64_t worth = location.segment <= journal_.space().remove_now ? 2 : 64;
    return location.segment && journal_.segments_since(location) * segment_bytes > worth * snapshot_bytes_;
  };
  // History is fetched newest first, so any such entry may be the one in the oldest segment. Of the rest, the first is.
  const Iterator in_order = after(out_of_order_to_);
  const Iterator last = in_order < kept ? in_order + 1 : kept;
  return (!snapshot_.empty() && is_old(snapshot_.front())) ||
         std::ranges::any_of(run_.begin(), last, is_old, &Entry::location);
}

void Chain::evict(std::size_t keep_bytes, std::size_t keep_unsaved_bytes) {
  for (; cached_bytes_ > keep_bytes && journal_.is_flushed(cache_.front().location); cache_.pop_front()) {
    if (cache_.front().position > saved_ && cached_bytes_ <= keep_unsaved_bytes) break;
    WEIR_CHECK(cached_bytes_ >= cache_.front().location.length);
    cached_bytes_ -= cache_.front().location.length;
    // The same position may have been written again since, and that record may not be on disk yet.
    const auto entry = find_in(run_, cache_.front().position);
    if (entry != run_.end() && journal_.is_flushed(entry->location)) std::string().swap(entry->cached);
  }
}

void Chain::release(const Entry& entry) {
  entry_bytes_ -= entry.location.length;
  journal_.release(entry.location);
}

void Chain::release(Run& run) {
  for (const Entry& entry : run) release(entry);
  run.clear();
}

void Chain::release(std::vector<Location>& records) {
  for (const Location& record : records) journal_.release(record);
  records.clear();
}

void Chain::discard() {
  release(run_);
  for (Run& run : aside_) release(run);
  aside_.clear();
  release(snapshot_);
  abandon_draft();
  adopt_trimmed_record({});
  snapshot_bytes_ = 0;
  head_ = trimmed_ = trimmed_on_disk_ = saved_ = snapshot_position_ = 0;
}

}  // namespace weir
