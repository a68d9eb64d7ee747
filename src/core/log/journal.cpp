#include "core/log/journal.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <limits>

#include "base/check.h"
#include "protocol/stored_records.h"

namespace weir {
namespace {

// On disk: a 32-bit length, a 64-bit checksum, and that many bytes of Record.
constexpr std::size_t kHeaderBytes = 12;
/// No record can end beyond this, since places within a segment are 32 bits.
constexpr std::uint64_t kLastByteOffset = std::numeric_limits<std::uint32_t>::max();
constexpr std::size_t kBytesLoadedAtOnce = 4 << 20;

/// The checksum is seeded with the record's location, so that the old contents of a reused file never pass for a
/// record.
std::uint64_t checksum(Bytes bytes, Location at) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), at.segment << 32 ^ at.byte_offset);
}

/// Reads the record at the start of `bytes`, and completes `at` with its length. Returns nothing if it is damaged.
std::optional<Record> parse(Bytes bytes, Location& at) {
  Reader in(bytes);
  const auto length = in.fixed<std::uint32_t>();
  const auto expected = in.fixed<std::uint64_t>();
  const Bytes record = in.bytes(length);
  if (record.empty() || checksum(record, at) != expected) return std::nullopt;
  at.length = kHeaderBytes + length;
  const std::optional<Record> parsed = proto::decoded<Record>(record);
  if (!parsed || parsed->kind > Record::kLastKind)
    throw UnreadableRecord(fmt::format("the record at byte {} of journal segment {}", at.byte_offset, at.segment));
  return parsed;
}

}  // namespace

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
}

/// It reads a piece at a time, since a segment may be far larger than the memory that a broker should use.
void Journal::load_segment(const std::function<void(const Record&, Location)>& found) {
  Location at{segment_};
  for (std::uint64_t wanted = kBytesLoadedAtOnce;;) {
    const std::string piece = disk_.read(segment_, at.byte_offset, std::min(wanted, kLastByteOffset - at.byte_offset));
    Bytes rest = piece;
    for (; const auto record = parse(rest, at); at.byte_offset += at.length) {
      rest.remove_prefix(at.length);
      ++live_records_[segment_];
      budget_.add_record(segment_, at.length, /*is_growth=*/false);
      if (record->kind == Record::Kind::probe)
        release(at);
      else
        found(*record, at);
    }
    // Go on only if the next record was cut short by the end of the piece, and not by the segment's end or by damage.
    const std::uint64_t needed = kHeaderBytes + Reader(rest).fixed<std::uint32_t>();
    if (piece.size() < wanted || needed <= rest.size()) return;
    wanted = std::max<std::uint64_t>(needed, kBytesLoadedAtOnce);
  }
}

void Journal::start_segment() {
  pass_to_disk();
  byte_offset_ = 0;
  retire_if_unused(segment_++);
}

Location Journal::write(const Record& record) {
  if (byte_offset_ > 0 && byte_offset_ + record.body.size() > context_.settings.segment_bytes) start_segment();
  const std::size_t start = unsent_.size();
  unsent_.room(kHeaderBytes + proto::max_size(record));
  unsent_.commit(kHeaderBytes);
  proto::encode(unsent_, record);
  const Bytes bytes = unsent_.view().substr(start + kHeaderBytes);
  WEIR_CHECK(segment_ != 0);  // The journal has been loaded.
  WEIR_CHECK(byte_offset_ + kHeaderBytes + bytes.size() <= kLastByteOffset);
  const Location at{segment_, static_cast<std::uint32_t>(byte_offset_),
                    static_cast<std::uint32_t>(kHeaderBytes + bytes.size())};
  store(unsent_.data() + start, static_cast<std::uint32_t>(bytes.size()));
  store(unsent_.data() + start + sizeof(std::uint32_t), checksum(bytes, at));
  byte_offset_ += at.length;
  written_ = end_of(at);
  bytes_written_ += at.length;
  ++live_records_[segment_];
  const bool is_growth = record.kind != Record::Kind::older_entry;
  budget_.add_record(segment_, at.length, is_growth);
  if (is_growth) budget_.charge_growth(record.log, at.length);
  return at;
}

bool Journal::could_overtake(Mark mark) const {
  constexpr std::uint64_t kSmallRecordBytes = 256;
  const bool shares_its_segment =
      mark > end_of({segment_}) && byte_offset_ + kSmallRecordBytes <= context_.settings.segment_bytes;
  return mark > flushed_ && !shares_its_segment;
}

Journal::Mark Journal::write_probe() {
  release(write({.kind = Record::Kind::probe}));
  return written_;
}

Bytes Journal::read(Location location, std::string& scratch) {
  WEIR_CHECK(is_flushed(location));
  scratch = disk_.read(location.segment, location.byte_offset, location.length);
  const auto record = parse(scratch, location);
  // If the disk has corrupted the record, we abort. Our logs then fail over to their other copies, and the next start
  // repairs this one.
  const bool disk_returned_what_was_written = record.has_value();
  WEIR_CHECK(disk_returned_what_was_written);
  return record->body;
}

bool Journal::fetch(Location location) {
  const bool is_in_memory = disk_.fetch(location.segment, location.byte_offset, location.length);
  if (!is_in_memory) context_.clock.wake_at(context_.clock.now + 1ms);
  return is_in_memory;
}

void Journal::release(Location location) {
  if (location.segment != 0) release(location.segment, 1);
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
  const auto replaced = replaced_at_.extract(segment);
  const Mark own_end = std::min(written_, end_of({segment + 1}));
  awaiting_removal_.emplace_back(segment, std::max(own_end, replaced ? replaced.mapped() : 0));
}

std::uint64_t Journal::free_bytes() const {
  const std::uint64_t on_disk = disk_.free_bytes();
  return on_disk - std::min(on_disk, unflushed_bytes());
}

void Journal::pass_to_disk() {
  if (unsent_.empty()) return;
  const std::size_t likely = std::min<std::size_t>(2 * unsent_.size(), 256 << 10);
  disk_.append(segment_, std::exchange(unsent_, {}));
  unsent_.room(likely);  // Growing by steps would copy every record again.
}

void Journal::on_flushed(Mark mark) {
  WEIR_CHECK(mark == requested_ && mark > flushed_);  // One flush is under way at a time.
  flushed_ = mark;
  bytes_flushed_ = bytes_requested_;
  context_.telemetry.timings.flush.record(context_.clock.now - flush_began_);
}

void Journal::probe_idle_disk() {
  if (written_ == flushed_ && monitor_.wants_probe()) write_probe();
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
  budget_.note_free_bytes(free_bytes());
  if (context_.clock.now >= next_assessment_) {
    next_assessment_ = context_.clock.now + context_.settings.watermark_interval;
    budget_.assess(free_bytes(), live_records_);
  }
  // Only one flush is under way at a time. Whatever is written meanwhile shares the next (group commit).
  if (requested_ < written_ && flushed_ == requested_) begin_flush();
  watch_disk();
}

void Journal::begin_flush() {
  const Duration tick = context_.settings.flush_tick;
  // A stream's entries are made only once a turn, and turns are paced already.
  if (!context_.clock.due(flush_began_ + (is_next_flush_urgent_ ? tick / 4 : context_.clock.priority.stretched(tick))))
    return;
  is_this_flush_urgent_ = std::exchange(is_next_flush_urgent_, false);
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
  if (flush || read || after.is_slow()) context_.clock.wake_at(context_.clock.now + context_.settings.slow_disk / 2);
  if (after.state == before.state) return;
  if (after.is_slow())
    context_.telemetry.notice("disk_became_slow", fmt::format("a read or a flush has waited {} ms", after.latency_ms));
  if (after.is_healthy()) context_.telemetry.notice("disk_became_healthy", "this broker takes logs again");
}

}  // namespace weir
