#include "runtime/disk/file_disk.h"

#include <sys/eventfd.h>
#include <sys/stat.h>

#include <fstream>

namespace weir::disk {
namespace {

constexpr Duration kHousekeepingInterval = 250ms;
/// A broker counts as busy if it appends this much in one housekeeping interval.
constexpr std::uint64_t kBusyBytes = 64 << 10;
constexpr std::size_t kLargestSpareBuffer = 4 << 20;

/// A device's number means something only to one running kernel, which its containers share.
std::string name_of_file_system(const os::Descriptor& folder) {
  std::string kernel;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> kernel;
  struct stat status {};
  if (kernel.empty() || fstat(*folder, &status) != 0) return {};
  return kernel + "/" + std::to_string(status.st_dev);
}

}  // namespace

FileDisk::FileDisk(os::Descriptor folder, Options options)
    : event_fd_(options.event_fd),
      file_system_(name_of_file_system(folder)),
      writer_(std::move(folder), options.segment_bytes, options.reserve_bytes, options.predates_seals),
      reader_(writer_.folder()),
      recent_(options.recent_bytes),
      least_room_for_pins_(2 * options.reserve_bytes + 4 * options.segment_bytes),
      free_bytes_(writer_.do_housekeeping(Instant::clock::now())),
      worker_("weir-disk", [this] { do_housekeeping(); }) {
  if (!options.always_on_thread) aio_.emplace(event_fd_);
}

FileDisk::~FileDisk() {
  stopping_ = true;
  resume();
  flush(0);
  for (take_flushed(); executor_ != Executor::none; take_flushed()) std::this_thread::sleep_for(1ms);
  // A copy that was taken meanwhile then has an earlier seal, and shows even if it is written over these very files.
  worker_.post([this] { writer_.renew_seal(); });
}

std::optional<std::string> FileDisk::read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  return recent_.holds(segment, byte_offset) ? recent_.read(segment, byte_offset, length)
                                             : reader_.read(segment, byte_offset, length);
}

bool FileDisk::fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  return recent_.holds(segment, byte_offset) || reader_.fetch(segment, byte_offset, length);
}

void FileDisk::append(std::uint64_t segment, Buffer bytes) { appends_.emplace_back(segment, std::move(bytes)); }

void FileDisk::flush(std::uint64_t token) {
  next_.token = token;
  if (executor_ == Executor::none) begin_batch();
}

void FileDisk::remove(std::uint64_t segment) {
  reader_.forget(segment);  // A file that is open keeps its space.
  {
    const std::lock_guard lock(removals_mutex_);
    removals_to_do_.insert(segment);
  }
  // Pending appends may hold the data that replaces this segment, so the removal must wait for them.
  if (executor_ == Executor::none && appends_.empty()) return post_removal(segment);
  next_.removals.push_back(segment);
  if (executor_ == Executor::none) begin_batch();
}

void FileDisk::post_removal(std::uint64_t segment) {
  recent_.forget(segment);
  reader_.forget(segment);
  worker_.post([this, segment] {
    if (!gave_up_) remove_now(segment);
  });
}

void FileDisk::remove_now(std::uint64_t segment) {
  writer_.remove(segment, /*may_reuse=*/!pinned_.keep_if_pinned(segment));
  free_pinned_room_if_short();
  writer_.hold_space(bytes_to_hold_);
  free_bytes_ = writer_.free_bytes();
  const std::lock_guard lock(removals_mutex_);
  removals_to_do_.erase(segment);
}

void FileDisk::pause(Instant until, OnPinned done) {
  resume();
  paused_until_ = until;
  on_pinned_ = std::move(done);
  pin_if_still();
}

/// The worker has then done every removal that was posted before, and does no later one until they are pinned.
void FileDisk::pin_if_still() {
  if (!on_pinned_ || executor_ != Executor::none) return;
  worker_.post([this, end = end_, done = std::exchange(on_pinned_, {})] { done(pinned_.pin_all(end)); });
}

bool FileDisk::resume() {
  if (!std::exchange(paused_until_, std::nullopt)) return false;
  const OnPinned too_late = std::exchange(on_pinned_, {});
  if (too_late) too_late(Error{Code::unavailable, "its disk did not finish a write in time"});
  if (executor_ == Executor::none && (next_.token || !next_.removals.empty())) begin_batch();
  return !too_late;
}

void FileDisk::begin_batch() {
  if (paused_until_) return;
  std::uint64_t batch_bytes = 0;
  for (auto& [segment, bytes] : appends_) {
    recent_.append(segment, bytes.view());
    end_ = {segment, (segment == end_.segment ? end_.bytes : 0) + bytes.size()};
    batch_bytes += bytes.size();
    bytes.clear();
    if (bytes.capacity() <= kLargestSpareBuffer) spare_buffer_.swap(bytes);
  }
  bytes_this_interval_ += batch_bytes;
  appends_.clear();
  current_ = std::exchange(next_, {});
  current_.writes = recent_.take_writes();
  current_.is_busy = std::max(bytes_this_interval_, bytes_last_interval_) >= kBusyBytes;
  const bool fits_allocated_space = current_.writes.size() == 1 && ready_.covers(current_.writes[0]);
  if (fits_allocated_space && aio_ && aio_->start(ready_.file, current_.writes[0]))
    executor_ = Executor::aio;
  else
    post_batch_to_thread();
  if (current_.is_busy) keep_ahead_of(batch_bytes);

  if (const Instant now = Instant::clock::now(); now > next_housekeeping_) {
    next_housekeeping_ = now + kHousekeepingInterval;
    bytes_last_interval_ = std::exchange(bytes_this_interval_, 0);
    worker_.post([this] { do_housekeeping(); });
  }
}

/// Prepares the next segment's file while this one fills. That doubles the bytes that are written, which pays only
/// while a flush is mostly fixed cost. On a disk that is short of bandwidth the batches grow, and then this stops.
void FileDisk::keep_ahead_of(std::uint64_t batch_bytes) {
  constexpr std::uint64_t kLargeBatchBytes = 32 << 10;
  if (batch_bytes >= kLargeBatchBytes) return;
  bytes_to_prepare_ += 2 * batch_bytes;
  if (bytes_to_prepare_ < BlankFile::kPieceBytes) return;
  bytes_to_prepare_ -= BlankFile::kPieceBytes;
  worker_.post([this] { writer_.prepare_spare(); });
}

void FileDisk::post_batch_to_thread() {
  executor_ = Executor::thread;
  worker_.post([this] {
    for (const Write& write : current_.writes) gave_up_ = gave_up_ || !write_when_there_is_room(write);
    free_bytes_ = writer_.free_bytes();  // Only these batches take more space.
    ready_ = gave_up_ ? SegmentWriter::Space{} : writer_.ready_space();
    thread_is_done_ = true;
    eventfd_write(event_fd_, 1);
    writer_.hold_space(bytes_to_hold_);
  });
}

bool FileDisk::has_batch_ended() {
  if (executor_ != Executor::aio) return executor_ == Executor::thread && thread_is_done_.exchange(false);
  const std::optional<std::int64_t> outcome = aio_->outcome();
  if (!outcome) return false;
  if (SegmentWriter::is_complete(current_.writes[0], *outcome)) return true;
  post_batch_to_thread();
  return false;
}

std::optional<std::uint64_t> FileDisk::take_flushed() {
  if (paused_until_ && Instant::clock::now() > *paused_until_) resume();
  if (!has_batch_ended()) return std::nullopt;
  executor_ = Executor::none;
  const std::optional<std::uint64_t> token = current_.token;
  for (const std::uint64_t segment : current_.removals) post_removal(segment);
  if (appends_.empty())
    for (const std::uint64_t segment : std::exchange(next_.removals, {})) post_removal(segment);
  pin_if_still();
  if (next_.token || !next_.removals.empty()) begin_batch();
  return token;
}

bool FileDisk::write_when_there_is_room(const Write& write) {
  if (writer_.write(write, current_.is_busy)) return true;
  os::log("disk_full", "writes wait until there is room");
  free_bytes_ = 0;
  writer_.free_spare_space();
  free_pinned_room_if_short();
  while (!writer_.write(write, current_.is_busy)) {
    if (stopping_) return false;
    std::unique_lock lock(removals_mutex_);
    const std::set<std::uint64_t> removals = removals_to_do_;
    lock.unlock();
    for (const std::uint64_t segment : removals) remove_now(segment);
    std::this_thread::sleep_for(50ms);
  }
  os::log("disk_writable", "writes go on");
  return true;
}

void FileDisk::free_pinned_room_if_short() {
  pinned_.do_housekeeping(Instant::clock::now(), free_bytes_ < least_room_for_pins_);
}

void FileDisk::do_housekeeping() {
  free_pinned_room_if_short();
  writer_.hold_space(bytes_to_hold_);
  free_bytes_ = writer_.do_housekeeping(Instant::clock::now());
}

}  // namespace weir::disk
