#include "core/directory/local_copy.h"

#include "base/check.h"
#include "protocol/stored_records.h"

namespace weir::directory {
namespace {

constexpr std::size_t kMostUpdates = 4096;
/// A snapshot is written to free at least this many times its own size, as a log's is. Less will do
/// once the journal has outgrown its room.
constexpr std::uint64_t kLeastGain = 64, kLeastGainWhenFull = 2;

}  // namespace

void LocalCopy::restore(const Record& record, Location location) {
  auto update = proto::decoded<Update>(record.body);
  if (!update) throw UnreadableRecord("the journal's copy of the directory");
  if (update->is_snapshot) {
    values_.clear();
    marks_.clear();
  }
  header_ = update->header;
  add_unconfirmed(header_.newest.generation, {header_.newest.write});
  for (Update::Entry& entry : update->entries) values_[entry.key] = std::move(entry.value);
  for (const auto& [log, saved] : update->marks) marks_[log] = saved;
  note_record(*update, location);
}

void LocalCopy::end_restoring(std::uint64_t copy_id, std::vector<LogId> logs) {
  const bool is_copy = std::exchange(header_.copy_id, copy_id) != copy_id;
  if (is_copy) header_.broken_seals = std::move(logs);
  header_.is_unsealed |= is_copy || !header_.has_cluster;
}

Directory::Revision LocalCopy::revision_of(std::string_view key) const {
  const auto found = values_.find(key);
  return found == values_.end() ? 0 : found->second.revision;
}

void LocalCopy::set_cluster(std::uint64_t identity) {
  WEIR_CHECK(!header_.has_cluster || header_.identity == identity);
  if (header_.has_cluster) return;
  header_.has_cluster = true;
  header_.identity = identity;
  write({.header = header_});
}

void LocalCopy::forget_cluster() {
  header_ = {.enrolment = header_.enrolment, .copy_id = header_.copy_id, .is_unsealed = true};
  marks_.clear();
  forget_values();
}

void LocalCopy::set_unchecked_streams(std::vector<LogPosition> streams) {
  header_.unchecked_streams = std::move(streams);
  write({.header = header_});
}

Journal::Mark LocalCopy::set_left_behind(bool is_left_behind) {
  if (std::exchange(header_.is_left_behind, is_left_behind) != is_left_behind) write({.header = header_});
  return journal_.written();
}

void LocalCopy::set_broken_seals(const std::vector<LogId>& logs) {
  header_.broken_seals = logs;
  write({.header = header_});
}

void LocalCopy::note_etcd_checked() {
  if (std::exchange(header_.is_unsealed, false)) write({.header = header_});
}

void LocalCopy::set_enrolment(Enrolment enrolment) {
  if (header_.enrolment == enrolment) return;
  header_.enrolment = enrolment;
  write({.header = header_});
  enrolment_mark_ = journal_.written();
}

void LocalCopy::set_folder(std::uint64_t id) {
  header_.folder = id;
  write({.header = header_});
  enrolment_mark_ = journal_.written();
}

void LocalCopy::set_recorded_folder(std::uint64_t id) {
  if (std::exchange(header_.recorded_folder, id) != id) write({.header = header_});
}

void LocalCopy::set_newest(const KnownWrite& newest) {
  const KnownWrite& before = header_.newest;
  WEIR_CHECK(std::pair(newest.generation, newest.write.revision) > std::pair(before.generation, before.write.revision));
  if (newest.generation != before.generation) {
    header_.confirmed = {};
    header_.unconfirmed.clear();
  }
  header_.newest = newest;
  write({.header = header_});
  newest_write_mark_ = journal_.written();
}

/// This only forgets, so it can reach the journal with the next record.
void LocalCopy::set_confirmed(const Store::WriteId& write) {
  header_.confirmed = write;
  std::erase_if(header_.unconfirmed, [&](const Store::WriteId& kept) { return kept.revision <= write.revision; });
}

void LocalCopy::add_unconfirmed(std::uint64_t generation, const Store::Writes& writes) {
  if (!header_.has_cluster || generation != header_.newest.generation) return;
  Store::Writes& kept = header_.unconfirmed;
  for (const Store::WriteId& added : writes) {
    if (added.revision <= header_.confirmed.revision || std::ranges::count(kept, added)) continue;
    kept.insert(std::ranges::upper_bound(kept, added.revision, {}, &Store::WriteId::revision), added);
    // A restart takes the newest write for an unconfirmed one, so most polls need no record of their own.
    has_unwritten_evidence_ |= added != header_.newest.write;
  }
}

void LocalCopy::write_unconfirmed() {
  if (has_unwritten_evidence_) write({.header = header_});
}

void LocalCopy::merge_unconfirmed(const Store::Writes& shown) {
  std::erase_if(header_.unconfirmed,
                [&](const Store::WriteId& kept) { return std::ranges::count(shown, kept) && kept != shown.back(); });
}

void LocalCopy::set_contributed_to(std::uint64_t generation, std::uint64_t time_of_day_ns) {
  if (header_.contributed_to == generation) return;
  header_.contributed_to = generation;
  header_.contributed_at = time_of_day_ns;
  write({.header = header_});
  contribution_mark_ = journal_.written();
}

bool LocalCopy::remember(const std::string& key, const Directory::Value& value) {
  const auto [kept, is_new] = values_.try_emplace(key);
  if (!is_new && kept->second.revision >= value.revision) return false;
  kept->second = value;
  write({.header = header_, .entries = {{key, value}}});
  newest_value_mark_ = journal_.written();
  if (is_new && key == Membership::kKey) first_membership_mark_ = journal_.written();
  return true;
}

void LocalCopy::keep_mark(LogId log, LogPosition saved) {
  if (saved <= mark_of(log)) return;
  marks_[log] = saved;
  if (!journal_.is_exhausted()) write({.header = header_, .marks = {{log, saved}}});
}

bool LocalCopy::is_any_membership_on_disk() const {
  return values_.contains(Membership::kKey) && is_on_disk(first_membership_mark_);
}

void LocalCopy::forget_values() {
  values_.clear();
  write_snapshot();
}

void LocalCopy::compact(std::uint64_t segment_bytes) {
  if (records_.empty()) return;
  const auto is_damaged = [this](Location record) { return journal_.is_damaged(record); };
  if (!journal_.damaged_segments().empty() && std::ranges::any_of(records_, is_damaged)) return write_snapshot();
  const std::uint64_t bytes_held = journal_.segments_since(records_.front()) * segment_bytes;
  const bool is_in_the_way = records_.front().segment <= journal_.space().remove_now || journal_.is_nearly_full();
  const std::uint64_t gain = is_in_the_way ? kLeastGainWhenFull : kLeastGain;
  const bool holds_a_sparse_segment = journal_.space().is_up_to_a_sparse_one(records_.front().segment);
  if (records_.size() > kMostUpdates || holds_a_sparse_segment || bytes_held > gain * snapshot_bytes_) write_snapshot();
}

void LocalCopy::write_snapshot() {
  Update snapshot{.is_snapshot = true, .header = header_};
  for (const auto& [key, value] : values_) snapshot.entries.push_back({key, value});
  for (const auto& [log, saved] : marks_) snapshot.marks.push_back({log, saved});
  write(snapshot);
}

void LocalCopy::write(const Update& update) {
  const std::string body = proto::encoded(update);
  note_record(update, journal_.write({.log = kLog, .body = body}));
  if (std::exchange(has_unwritten_evidence_, false)) newest_write_mark_ = journal_.written();
}

void LocalCopy::note_record(const Update& update, Location location) {
  if (update.is_snapshot) {
    for (const Location replaced : records_) journal_.release(replaced);
    records_.clear();
    snapshot_bytes_ = location.length;
  }
  records_.push_back(location);
}

}  // namespace weir::directory
