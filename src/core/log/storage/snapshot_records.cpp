#include "core/log/storage/snapshot_records.h"

#include "base/check.h"
#include "core/log/storage/entry_records.h"

namespace weir {

std::string SnapshotRecords::read() const {
  std::string state, scratch;
  const std::size_t parts = records_.size() - (records_.size() > 1);
  for (std::size_t part = 0; part < parts; ++part) state += read_or_throw(journal_, records_[part], scratch);
  return state;
}

void SnapshotRecords::replace(Offset offset, std::vector<Location> records) {
  WEIR_CHECK(!records.empty());
  release_records();
  records_ = std::move(records);
  std::size_t bytes = 0;
  for (const Location& record : records_) bytes += record.length;
  set_size(offset, bytes);
}

void SnapshotRecords::release() {
  release_records();
  set_size(0, 0);
}

void SnapshotRecords::discard() {
  for (const Location& record : std::exchange(records_, {})) journal_.discard(record.segment, 1);
  abandon_draft();
  set_size(0, 0);
}

void SnapshotRecords::release_records() {
  for (const Location& record : std::exchange(records_, {})) {
    if (journal_.is_session_group(log_)) journal_.note_replaced(record);
    journal_.release(record);
  }
}

void SnapshotRecords::set_size(Offset offset, std::size_t bytes) {
  offset_ = offset;
  journal_.note_snapshot(std::exchange(bytes_, bytes), bytes);
}

std::string SnapshotRecords::draft_identity() const {
  Buffer identity;
  for (const std::uint64_t number : {draft_.front().segment, std::uint64_t{draft_.front().byte_offset}, draft_.size()})
    identity.append_varint(number);
  return std::string(identity.view());
}

bool SnapshotRecords::is_draft_backed_up() const {
  constexpr std::size_t kMostUnflushedBytes = 2 << 20;
  std::size_t bytes = 0;
  for (auto part = draft_.rbegin(); part != draft_.rend() && !journal_.is_flushed(*part); ++part) bytes += part->length;
  return bytes > kMostUnflushedBytes;
}

void SnapshotRecords::abandon_draft() {
  for (const Location& part : take_draft()) journal_.discard(part.segment, 1);
}

}  // namespace weir
