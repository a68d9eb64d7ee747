#include "runtime/disk/file_disk.h"

#include <sys/eventfd.h>

namespace weir::disk {
namespace {

constexpr Duration kTendEvery = 250ms;
/// A broker is busy if it appends so much between tendings.
constexpr std::uint64_t kBusyBytes = 64 << 10;

}  // namespace

FileDisk::FileDisk(os::Descriptor folder, Options options)
    : bell_(options.bell),
      writer_(std::move(folder), options.segment_bytes),
      reader_(writer_.folder()),
      recent_(options.recent_bytes),
      free_bytes_(writer_.tend(Instant::clock::now())),
      worker_("weir-disk", [this] { tend(); }) {
  if (!options.always_on_thread) kernel_.emplace(bell_);
}

FileDisk::~FileDisk() {
  stopping_ = true;
  flush(0);
  for (take_flushed(); with_ != With::nobody; take_flushed()) std::this_thread::sleep_for(1ms);
}

std::string FileDisk::read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  return recent_.holds(segment, byte_offset) ? recent_.read(segment, byte_offset, length)
                                             : reader_.read(segment, byte_offset, length);
}

bool FileDisk::fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  return recent_.holds(segment, byte_offset) || reader_.fetch(segment, byte_offset, length);
}

void FileDisk::append(std::uint64_t segment, Buffer bytes) { appends_.emplace_back(segment, std::move(bytes)); }

void FileDisk::flush(std::uint64_t token) {
  next_.token = token;
  if (with_ == With::nobody) begin_round();
}

void FileDisk::remove(std::uint64_t segment) {
  // What has been appended may be what replaces this segment.
  if (with_ == With::nobody && appends_.empty()) return give_removal(segment);
  next_.removals.push_back(segment);
  if (with_ == With::nobody) begin_round();
}

void FileDisk::give_removal(std::uint64_t segment) {
  recent_.forget(segment);
  reader_.forget(segment);
  worker_.give([this, segment] {
    if (!gave_up_) writer_.remove(segment);
  });
}

void FileDisk::begin_round() {
  for (const auto& [segment, bytes] : appends_) {
    recent_.append(segment, bytes.view());
    bytes_since_tending_ += bytes.size();
  }
  appends_.clear();
  round_ = std::exchange(next_, {});
  round_.writes = recent_.take_writes();
  round_.is_busy = std::max(bytes_since_tending_, bytes_before_tending_) >= kBusyBytes;
  const bool is_usual = round_.writes.size() == 1 && ready_.takes(round_.writes[0]);
  if (is_usual && kernel_ && kernel_->start(ready_.file, round_.writes[0]))
    with_ = With::kernel;
  else
    give_round_to_thread();

  if (const Instant now = Instant::clock::now(); now > next_tending_) {
    next_tending_ = now + kTendEvery;
    bytes_before_tending_ = std::exchange(bytes_since_tending_, 0);
    worker_.give([this] { tend(); });
  }
}

void FileDisk::give_round_to_thread() {
  with_ = With::thread;
  worker_.give([this] {
    for (const Write& write : round_.writes) gave_up_ = gave_up_ || !write_when_there_is_room(write);
    ready_ = gave_up_ ? SegmentWriter::Space{} : writer_.ready_space();
    thread_is_done_ = true;
    eventfd_write(bell_, 1);
  });
}

bool FileDisk::has_round_ended() {
  if (with_ != With::kernel) return with_ == With::thread && thread_is_done_.exchange(false);
  const std::optional<std::int64_t> outcome = kernel_->outcome();
  if (!outcome) return false;
  if (SegmentWriter::was_whole(round_.writes[0], *outcome)) return true;
  give_round_to_thread();
  return false;
}

std::optional<std::uint64_t> FileDisk::take_flushed() {
  if (!has_round_ended()) return std::nullopt;
  with_ = With::nobody;
  const std::optional<std::uint64_t> token = round_.token;
  for (const std::uint64_t segment : round_.removals) give_removal(segment);
  if (appends_.empty())
    for (const std::uint64_t segment : std::exchange(next_.removals, {})) give_removal(segment);
  if (next_.token || !next_.removals.empty()) begin_round();
  return token;
}

bool FileDisk::write_when_there_is_room(const Write& write) {
  if (writer_.write(write, round_.is_busy)) return true;
  os::log("disk_full", "writes wait until there is room");
  free_bytes_ = 0;
  writer_.shed();
  while (!writer_.write(write, round_.is_busy)) {
    if (stopping_) return false;
    std::this_thread::sleep_for(50ms);
  }
  os::log("disk_writable", "writes go on");
  return true;
}

void FileDisk::tend() { free_bytes_ = writer_.tend(Instant::clock::now()); }

}  // namespace weir::disk
