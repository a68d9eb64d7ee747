#include "core/log/journal/journal.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/check.h"
#include "base/protobuf.h"
#include "core/log/journal/bad_record.h"
#include "core/log/journal/segment_scanner.h"
#include "core/log/metrics.h"
#include "core/log/settings.h"

namespace weir {

void Journal::load(const std::function<void(const Record&, Location)>& found) {
  WEIR_CHECK(written_ == 0);
  for (const std::uint64_t segment : disk_.segments()) {
    segment_ = segment;
    live_records_[segment] = 0;
    load_segment(found);
    start_segment();
  }
  if (segment_ == 0) start_segment();
  written_ = requested_ = flushed_ = end_of({segment_});
  budget_.note_free_bytes(free_bytes());
}

void Journal::load_segment(const std::function<void(const Record&, Location)>& found) {
  SegmentScanner scanner(disk_, segment_);
  while (const std::optional<Record> record = scanner.next()) {
    const Location at = scanner.location();
    ++live_records_[segment_];
    add_to_extents(at);
    budget_.add_record(segment_, at.length, /*is_growth=*/false);
    if (record->kind == Record::Kind::test)
      release(at);
    else
      found(*record, at);
  }
  std::ranges::copy(scanner.remains(context_.settings[setting::segment_bytes]), std::back_inserter(remains_));
}

void Journal::add_to_extents(Location location) {
  const Mark start = end_of({location.segment, location.byte_offset});
  if (!extents_.empty() && extents_.rbegin()->second == start)
    extents_.rbegin()->second = end_of(location);
  else
    extents_.emplace(start, end_of(location));
}

bool Journal::follows_damage(Location location) const {
  const auto first = extents_.find(end_of({location.segment}));
  return first == extents_.end() || first->second < end_of(location);
}

std::optional<Location> Journal::next_extent(Mark from, Mark to) const {
  auto extent = extents_.upper_bound(from);
  if (extent != extents_.begin()) --extent;
  for (; extent != extents_.end() && extent->first < to; ++extent) {
    const Mark start = std::max(extent->first, from), end = std::min(extent->second, to);
    const Location found{start >> 32, static_cast<std::uint32_t>(start), static_cast<std::uint32_t>(end - start)};
    if (start < end && !is_damaged(found)) return found;
  }
  return std::nullopt;
}

void Journal::note_damage(std::uint64_t segment, std::string_view how) {
  if (!is_in_use(segment) || is_damaged({segment})) return;
  damaged_.insert(std::ranges::upper_bound(damaged_, segment), segment);
  context_.telemetry.notice("journal_damaged", fmt::format("segment {} {}", segment, how));
  context_.clock.wake_at(context_.clock.now);
  if (segment == segment_) start_segment();
}

void Journal::start_segment() {
  pass_to_disk();
  byte_offset_ = 0;
  retire_if_unused(segment_++);
}

Location Journal::write(Record record) {
  if (byte_offset_ > 0 && byte_offset_ + record.body.size() > context_.settings[setting::segment_bytes])
    start_segment();
  record.nonce = secret_ ? nonce_of_erased_file(XXH3_64bits_withSeed(&segment_, sizeof segment_, secret_)) : 0;
  record.check = secret_ ? check_of(record, byte_offset_) : 0;
  if (unsent_.capacity() == 0) unsent_ = disk_.take_buffer();
  const std::size_t start = unsent_.size();
  unsent_.room(kRecordHeaderBytes + proto::max_size(record));
  unsent_.commit(kRecordHeaderBytes);
  proto::encode(unsent_, record);
  const Bytes bytes = unsent_.view().substr(start + kRecordHeaderBytes);
  WEIR_CHECK(segment_ != 0);  // The journal has been loaded.
  WEIR_CHECK(byte_offset_ + kRecordHeaderBytes + bytes.size() <= kLastByteOffset);
  const Location at{segment_, static_cast<std::uint32_t>(byte_offset_),
                    static_cast<std::uint32_t>(kRecordHeaderBytes + bytes.size())};
  store(unsent_.data() + start, static_cast<std::uint32_t>(bytes.size()));
  store(unsent_.data() + start + sizeof(std::uint32_t), record_checksum(bytes, at));
  byte_offset_ += at.length;
  written_ = end_of(at);
  if (record.kind == Record::Kind::entry && context_.cluster.membership.is_stream(record.log))
    events_written_ = written_;
  add_to_extents(at);
  bytes_written_ += at.length;
  entries_written_ += record.kind == Record::Kind::entry && raw(record.log) < context_.cluster.membership.log_count();
  ++live_records_[segment_];
  const bool is_growth = record.kind != Record::Kind::older_entry;
  budget_.add_record(segment_, at.length, is_growth);
  if (is_growth) budget_.charge_growth(record.log, at.length);
  return at;
}

bool Journal::could_overtake(Mark mark) const {
  constexpr std::uint64_t kSmallRecordBytes = 256;
  const bool shares_its_segment =
      mark > end_of({segment_}) && byte_offset_ + kSmallRecordBytes <= context_.settings[setting::segment_bytes];
  return mark > flushed_ && !shares_its_segment;
}

Journal::Mark Journal::write_test_record() {
  release(write({.kind = Record::Kind::test}));
  return written_;
}

std::optional<Bytes> Journal::read(Location location, std::string& scratch) {
  WEIR_CHECK(is_flushed(location));
  std::optional<std::string> bytes = disk_.read(location.segment, location.byte_offset, location.length);
  if (bytes) {
    scratch = std::move(*bytes);
    if (const std::optional<Record> record = parse_record(scratch, location)) return record->body;
  }
  note_damage(location.segment, bytes ? "has a record that fails its checksum" : "cannot be read");
  return std::nullopt;
}

bool Journal::fetch(Location location) {
  const bool is_in_memory = disk_.fetch(location.segment, location.byte_offset, location.length);
  if (!is_in_memory) context_.clock.wake_at(context_.clock.now + 1ms);
  return is_in_memory;
}

void Journal::release(Location location) {
  if (location.segment == 0) return;
  // A full disk cannot afford to keep a whole segment of replaced records for the sake of a stream's stray entry.
  if (budget_.was_written_while_full(location.segment)) note_gap(location.segment, location.length);
  release(location.segment, 1);
}

void Journal::release(std::uint64_t segment, std::uint64_t count) {
  replaced_at_[segment] = written_;
  discard(segment, count);
}

void Journal::discard(std::uint64_t segment, std::uint64_t count) {
  std::uint64_t& live_records = live_records_.at(segment);
  WEIR_CHECK(live_records >= count);  // Otherwise a segment that is still needed could be removed.
  live_records -= count;
  budget_.release_records(count);
  if (segment != segment_) retire_if_unused(segment);
}

void Journal::retire_if_unused(std::uint64_t segment) {
  const auto found = live_records_.find(segment);
  if (found == live_records_.end() || found->second > 0) return;
  live_records_.erase(found);
  extents_.erase(extents_.lower_bound(end_of({segment})), extents_.lower_bound(end_of({segment + 1})));
  std::erase(damaged_, segment);
  const auto replaced = replaced_at_.extract(segment);
  const Mark own_end = std::min(written_, end_of({segment + 1}));
  awaiting_removal_.emplace_back(segment, std::max(own_end, replaced ? replaced.mapped() : 0));
}

std::uint64_t Journal::free_bytes() const {
  const std::uint64_t on_disk = disk_.free_bytes();
  return on_disk - std::min(on_disk, unflushed_bytes() + snapshot_bytes_);
}

std::uint64_t Journal::unclaimed_bytes() const {
  const std::uint64_t on_disk = disk_.free_bytes();
  return on_disk - std::min(on_disk, unflushed_bytes() + claimed_bytes_);
}

void Journal::pass_to_disk() {
  if (!unsent_.empty()) disk_.append(segment_, std::exchange(unsent_, {}));
}

void Journal::on_flushed(Mark mark) {
  WEIR_CHECK(mark == requested_ && mark > flushed_);  // One flush is under way at a time.
  flushed_ = mark;
  bytes_flushed_ = bytes_requested_;
  context_.telemetry.timings[metric::flush].record(context_.clock.now - flush_began_);
}

void Journal::test_idle_disk() {
  if (written_ == flushed_ && monitor_.wants_test_write()) write_test_record();
}

void Journal::work() {
  WEIR_CHECK(flushed_ <= requested_ && requested_ <= written_);
  std::erase_if(awaiting_removal_, [this](const auto& awaiting) {
    const auto [segment, mark] = awaiting;
    if (mark > flushed_) return false;
    disk_.remove(segment);
    budget_.remove_segment(segment);
    return true;
  });
  // Otherwise brokers that share a file system would all count on the same room for their next snapshots.
  // Holding what those may grow by takes a system call for every few entries, so it waits until room is getting short.
  constexpr std::uint64_t kAmpleRoomForGrowth = 64;
  const bool is_room_ample = free_bytes() / kAmpleRoomForGrowth > possible_growth_;
  disk_.hold_space(snapshot_bytes_ + (is_room_ample ? 0 : possible_growth_));
  const std::uint64_t needed = unflushed_bytes() + snapshot_bytes_;
  budget_.note_shortfall(needed - std::min(needed, disk_.free_bytes()));
  budget_.note_free_bytes(free_bytes());
  if (context_.clock.now >= next_assessment_) {
    next_assessment_ = context_.clock.now + context_.settings[setting::watermark_interval];
    budget_.assess(free_bytes(), live_records_, unclaimed_bytes());
  }
  // Only one flush is under way at a time. Whatever is written meanwhile shares the next (group commit).
  if (requested_ < written_ && flushed_ == requested_) begin_flush();
  watch_disk();
}

void Journal::begin_flush() {
  // A backup does not keep events for its own tick, since they have waited for their primary's.
  if (events_written_ <= requested_ && !context_.clock.is_hurrying() && !context_.clock.at_tick()) return;
  pass_to_disk();
  requested_ = written_;
  disk_.flush(requested_);
  bytes_requested_ = bytes_written_;
  flush_began_ = context_.clock.now;
}

void Journal::watch_disk() {
  const DiskMonitor::Request flush = flushed_ < requested_ ? requested_ : 0, read = disk_.read_in_progress();
  const DiskHealth before = monitor_.health();
  monitor_.observe(context_.clock.now, flush, read);
  const DiskHealth after = monitor_.health();
  if (flush || read || after.is_slow())
    context_.clock.wake_at(context_.clock.now + context_.settings[setting::slow_disk] / 2);
  if (after.state == before.state) return;
  if (after.is_slow())
    context_.telemetry.notice("disk_became_slow", fmt::format("a read or a flush has waited {} ms", after.latency_ms));
  if (after.is_healthy()) context_.telemetry.notice("disk_became_healthy", "this broker takes logs again");
}

}  // namespace weir
