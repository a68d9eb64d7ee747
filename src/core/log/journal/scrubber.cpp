#include "core/log/journal/scrubber.h"

#include "core/cluster/settings.h"

namespace weir {
namespace {

constexpr std::uint64_t kScrubbedPieceBytes = 512 << 10, kBytesPerSecond = 8 << 20;
constexpr Duration kListingInterval = 1s, kPauseBetweenPasses = 10s;
/// An error may pass, so a piece is read this often before its segment is given up.
constexpr int kReadAttempts = 5;
constexpr Duration kPauseAfterFailure = 1s;

}  // namespace

void Scrubber::work() {
  while (awaited_ != Awaited::nothing || begin_inspection()) {
    const std::optional<Disk::Inspection> inspection = disk_.take_inspection();
    if (!inspection) {
      if (awaited_ == Awaited::piece) context_.clock.wake_at(context_.clock.now + 10ms);
      return;
    }
    if (std::exchange(awaited_, Awaited::nothing) == Awaited::listing)
      check_listing(*inspection);
    else
      check_piece(*inspection);
  }
}

/// Returns false if none is due.
bool Scrubber::begin_inspection() {
  const Instant now = context_.clock.now;
  if (now >= next_listing_) {
    next_listing_ = now + kListingInterval;
    flushed_before_listing_ = journal_.flushed();
    awaited_ = Awaited::listing;
    disk_.inspect_segments();
    return true;
  }
  if (now < next_piece_) return false;
  if (checked_ == 0) end_of_pass_ = journal_.flushed();
  const std::optional<Location> extent = journal_.next_extent(checked_, end_of_pass_);
  if (!extent) {
    checked_ = 0;
    next_piece_ = now + kPauseBetweenPasses;
    return false;
  }
  extent_ = *extent;
  piece_bytes_ =
      std::min<std::uint64_t>(extent_.length, std::max(kScrubbedPieceBytes, std::exchange(next_record_bytes_, 0)));
  // An idle broker has a turn only once a heartbeat, and may then make up for that much time.
  next_piece_ = std::max(next_piece_, now - context_.settings[setting::heartbeat]) +
                1us * static_cast<std::int64_t>(piece_bytes_ * 1'000'000 / kBytesPerSecond);
  awaited_ = Awaited::piece;
  disk_.inspect_bytes(extent_.segment, extent_.byte_offset, piece_bytes_);
  return true;
}

void Scrubber::check_listing(const Disk::Inspection& inspection) {
  if (inspection.has_failed) return;
  for (Journal::Mark from = 0; const auto extent = journal_.next_extent(from, flushed_before_listing_);) {
    if (!std::ranges::binary_search(inspection.segments, extent->segment))
      journal_.note_damage(extent->segment, "is missing");
    from = Journal::end_of(*extent);
  }
}

void Scrubber::check_piece(const Disk::Inspection& inspection) {
  if (inspection.has_failed && ++failures_ < kReadAttempts) {
    next_piece_ = context_.clock.now + kPauseAfterFailure;
    return;
  }
  failures_ = 0;
  if (inspection.has_failed) return journal_.note_damage(extent_.segment, "cannot be read");
  if (inspection.bytes.size() < piece_bytes_) return journal_.note_damage(extent_.segment, "has been cut short");

  Location at{extent_.segment, extent_.byte_offset};
  Bytes rest = inspection.bytes;
  for (; parse_record(rest, at); at.byte_offset += at.length) rest.remove_prefix(at.length);
  checked_ = Journal::end_of({at.segment, at.byte_offset});
  const std::uint64_t left = Journal::end_of(extent_) - checked_;
  if (left == 0) return;
  const std::uint64_t needed = rest.size() < kRecordHeaderBytes ? kRecordHeaderBytes : claimed_record_bytes(rest);
  if (rest.size() < needed && needed <= left)
    next_record_bytes_ = needed;
  else
    journal_.note_damage(extent_.segment, "has a record that fails its checksum");
}

}  // namespace weir
