#include "tests/sim/world/drive.h"

#include "base/check.h"

namespace weir::sim {

void Drive::mount(std::function<void(std::uint64_t)> flushed) {
  flushed_ = std::move(flushed);
  found_.clear();
  deleted_.clear();
  inspection_.reset();
  for (const auto& [segment, bytes] : files_) found_.push_back(segment);
  lowest_appendable_ = found_.empty() ? 0 : found_.back() + 1;
}

void Drive::unmount(bool power_lost) {
  Random& random = world_.random();
  ++mounts_;
  busy_until_ = slowed_until_ = {};
  hung_flush_.reset();
  has_hung_read_ = has_run_out_ = false;
  if (!unflushed_.empty()) world_.count("disk.unflushed_writes_at_crash");
  unflushed_.resize(power_lost && random.percent(50) ? 0 : random.below(unflushed_.size() + 1));
  for (Write& write : unflushed_) {
    const bool spoiled = (power_lost || &write == &unflushed_.back()) && random.percent(30);
    if (spoiled && write.removal) continue;
    if (write.bytes.size() > free_bytes()) break;
    if (spoiled) tear(write);
    perform(write);
  }
  unflushed_.clear();
  recycled_.clear();
}

// Pages reach the platter in any order, so a later write may survive this one.
void Drive::tear(Write& write) {
  const std::size_t size = write.bytes.size();
  write.bytes.resize(world_.random().below(size + 1));
  write.bytes.resize(size);
}

void Drive::restore_backup_of(const Drive& other) {
  files_ = other.backup_.files;
  copy_id_ = other.backup_.copy_id;
}

void Drive::swap_with_backup() {
  std::swap(files_, backup_.files);
  std::swap(copy_id_, backup_.copy_id);
}

void Drive::copy_files() {
  world_.count("disk.files_copied");
  copy_id_ = world_.random("copy_id").next() | 1;
}

void Drive::damage(Damage damage) {
  Random& random = world_.random();
  if (damage == Damage::rolled_back || damage == Damage::put_back) {
    restore_backup_of(*this);
    if (damage == Damage::put_back) copy_files();
    return;
  }
  if (damage == Damage::emptied) {
    files_.clear();
    copy_id_ = 0;
  }
  for (auto times = random.between(1, 3); times > 0 && !files_.empty(); --times) {
    auto& [segment, bytes] = random.percent(40) ? *files_.rbegin() : random.pick(files_);
    if (damage == Damage::segment_missing) {
      files_.erase(std::uint64_t{segment});
    } else if (damage == Damage::truncated) {
      bytes.resize(random.below(bytes.size() + 1));
    } else if (!bytes.empty()) {
      random.pick(bytes) ^= static_cast<char>(1 << random.below(8));
    }
  }
}

void Drive::flip_bit(std::uint64_t segment, std::uint64_t byte_offset) {
  files_.at(segment).at(byte_offset) ^= static_cast<char>(1 << world_.random().below(8));
}

void Drive::erase(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  files_.at(segment).replace(byte_offset, length, length, '\0');
}

void Drive::overwrite(std::uint64_t segment, std::uint64_t byte_offset, Bytes bytes) {
  files_.at(segment).replace(byte_offset, bytes.size(), bytes);
}

void Drive::delete_file(std::uint64_t segment) {
  files_.erase(segment);
  deleted_.insert(segment);
}

bool Drive::is_being_removed(std::uint64_t segment) const {
  return std::ranges::any_of(unflushed_, [&](const Write& write) { return write.removal && write.segment == segment; });
}

std::uint64_t Drive::used_bytes() const {
  std::uint64_t used = 0;
  for (const auto& [segment, bytes] : files_) used += is_being_removed(segment) ? 0 : bytes.size();
  return used;
}

std::uint64_t Drive::free_bytes() const {
  if (!capacity_) return free_bytes_;
  std::uint64_t stored = 0;
  for (const auto& [segment, bytes] : files_) stored += bytes.size();
  return std::min(free_bytes_, *capacity_ - std::min(*capacity_, stored));
}

std::size_t Drive::segment_count() const {
  return std::ranges::count_if(files_, [this](const auto& file) { return !is_being_removed(file.first); });
}

std::optional<std::string> Drive::read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  blocking_reads_ += reads_hang_;
  const auto file = files_.find(segment);
  if (reads_fail_ || file == files_.end() || is_being_removed(segment)) return std::nullopt;
  return file->second.substr(std::min<std::size_t>(byte_offset, file->second.size()), length);
}

void Drive::inspect_bytes(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  inspection_ = {.has_failed = reads_fail_};
  const auto file = files_.find(segment);
  if (!reads_fail_ && file != files_.end() && byte_offset < file->second.size())
    inspection_->bytes = file->second.substr(byte_offset, length);
}

void Drive::inspect_segments() {
  inspection_ = {.has_failed = reads_fail_};
  if (reads_fail_) return;
  for (const auto& [segment, bytes] : files_) inspection_->segments.push_back(segment);
}

std::optional<Disk::Inspection> Drive::take_inspection() {
  return reads_hang_ ? std::nullopt : std::exchange(inspection_, std::nullopt);
}

// The choice is a hash and not a random draw, so that this call does not change the rest of the run.
bool Drive::fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t) {
  has_hung_read_ = reads_hang_;
  if (reads_hang_) return false;
  const std::uint64_t moment = world_.now() / 1ms;
  return ((segment + byte_offset / 1024 + moment) * 0x9e3779b97f4a7c15 >> 61) != 0;
}

void Drive::append(std::uint64_t segment, Buffer bytes) {
  WEIR_CHECK(segment >= lowest_appendable_);
  lowest_appendable_ = segment;
  unflushed_.push_back({segment, false, std::string(bytes.view())});
}

void Drive::remove(std::uint64_t segment) { unflushed_.push_back({segment, true, {}}); }

void Drive::flush(std::uint64_t token) {
  std::int64_t bytes = 0;
  for (const Write& write : unflushed_) bytes += write.bytes.size();
  const Duration takes = world_.random().between(flush_time_ / 2, flush_time_ + extra_flush_time_) +
                         crawl_for_each_flush_ + crawl_for_each_kib_ * bytes / 1024;
  busy_until_ = std::max(busy_until_, world_.now() + takes);
  if (extra_flush_time_ + crawl_for_each_flush_ + crawl_for_each_kib_ > Duration{}) slowed_until_ = busy_until_;
  end_flush_after(busy_until_ - world_.now(), {token, flushed_writes_ + unflushed_.size()});
}

void Drive::end_flush_after(Duration delay, Flush flush) {
  world_.after(delay, [this, flush, mount = mounts_] {
    if (mount == mounts_) end_flush(flush);
  });
}

bool Drive::has_room_for(Flush flush) {
  std::uint64_t bytes = 0;
  for (std::uint64_t write = flushed_writes_; write < flush.through; ++write)
    bytes += unflushed_[write - flushed_writes_].bytes.size();
  if (bytes <= free_bytes()) return true;
  // Removals overtake the writes that wait for room.
  for (const Write& write : unflushed_)
    if (write.removal) perform(write);
  return bytes <= free_bytes();
}

void Drive::end_flush(Flush flush) {
  if (writes_hang_) {
    hung_flush_ = flush;
    return;
  }
  const bool had_run_out = std::exchange(has_run_out_, !has_room_for(flush));
  if (has_run_out_ && !had_run_out) world_.count("disk.ran_out");
  if (has_run_out_) return end_flush_after(50ms, flush);
  for (; flushed_writes_ < flush.through; ++flushed_writes_, unflushed_.pop_front()) perform(unflushed_.front());
  flushed_(flush.token);
}

void Drive::hang_writes(bool hung) {
  writes_hang_ = hung;
  if (const std::optional<Flush> flush = std::exchange(hung_flush_, std::nullopt)) end_flush(*flush);
}

void Drive::hang_reads(bool hung) {
  reads_hang_ = hung;
  has_hung_read_ &= hung;
}

void Drive::perform(const Write& write) {
  if (write.removal) {
    auto file = files_.extract(write.segment);
    // As on a real disk, a file that a large record has stretched is not used again.
    constexpr std::uint64_t kBlockBytes = 4096;
    if (file && !std::ranges::binary_search(found_, write.segment) &&
        file.mapped().size() <= 2 * (segment_bytes_ + kBlockBytes))
      recycled_.assign(file.mapped().size(), 0);
    return;
  }
  if (deleted_.contains(write.segment)) return;
  // A new segment is a removed one's erased file, or a preallocated one, so the end of what was written is not marked.
  const auto [file, is_new] = files_.try_emplace(write.segment);
  if (is_new) {
    file->second = std::exchange(recycled_, {});
    if (file->second.empty() && world_.random().percent(50)) file->second.resize(300);
    write_byte_offset_ = 0;
  }
  file->second.replace(write_byte_offset_, write.bytes.size(), write.bytes);
  write_byte_offset_ += write.bytes.size();
}

}  // namespace weir::sim
