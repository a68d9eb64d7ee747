#include "server/file_disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "os/process.h"

namespace weir::server {
namespace {

/// Appends alone do not wake the writer until there is this much, since a flush nearly always follows.
constexpr std::size_t kWakeBytes = 1 << 20;
constexpr Duration kTendEvery = 100ms;
constexpr Duration kLongestSleep = 1s;

}  // namespace

FileDisk::FileDisk(os::Descriptor folder, std::function<void(std::uint64_t token)> flushed)
    : writer_(std::move(folder)),
      flushed_(std::move(flushed)),
      free_bytes_(writer_.tend(Instant::clock::now())),
      thread_(&FileDisk::work, this) {}

FileDisk::~FileDisk() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
}

std::string FileDisk::read(std::uint64_t segment, std::uint64_t offset, std::size_t length) {
  if (!reading_ || reading_segment_ != segment) {
    reading_ = {};  // First, so that there is a descriptor to be had.
    reading_ = os::Descriptor(openat(writer_.folder(), segment_file_name(segment).c_str(), O_RDONLY | O_CLOEXEC));
    reading_segment_ = segment;
  }
  // Bytes that cannot be read are, to the caller, a segment that has been cut short.
  struct stat file {};
  if (fstat(*reading_, &file) != 0 || offset >= static_cast<std::uint64_t>(file.st_size)) return {};
  std::string bytes(std::min<std::uint64_t>(length, file.st_size - offset), '\0');
  const ssize_t count = pread(*reading_, bytes.data(), bytes.size(), offset);
  if (count < 0) os::log("disk_unreadable", os::last_error(segment_file_name(segment)).message);
  bytes.resize(std::max<ssize_t>(count, 0));
  return bytes;
}

void FileDisk::append(std::uint64_t segment, Buffer bytes) { give({Order::append, segment, std::move(bytes)}); }
void FileDisk::flush(std::uint64_t token) { give({Order::flush, token}); }

void FileDisk::remove(std::uint64_t segment) {
  if (segment == reading_segment_) reading_ = {};  // An open file keeps its space.
  give({Order::remove, segment});
}

void FileDisk::give(Order order) {
  std::unique_lock lock(mutex_);
  queued_bytes_ += order.bytes.size();
  const bool wake = !urgent_ && (order.kind != Order::append || queued_bytes_ >= kWakeBytes);
  urgent_ |= wake;
  orders_.push_back(std::move(order));
  lock.unlock();
  if (wake) wake_.notify_one();
}

void FileDisk::work() {
  os::name_this_thread("weir-disk");
  std::vector<Order> orders;
  Instant tended;
  for (bool last = false; !last; orders.clear()) {
    {
      std::unique_lock lock(mutex_);
      wake_.wait_for(lock, kLongestSleep, [this] { return urgent_ || stopping_; });
      orders.swap(orders_);
      queued_bytes_ = 0;
      urgent_ = false;
      last = stopping_;
    }
    if (!carry_out(orders)) return;
    if (const Instant now = Instant::clock::now(); now - tended > kTendEvery) free_bytes_ = writer_.tend(tended = now);
  }
  writer_.sync();
}

bool FileDisk::carry_out(const std::vector<Order>& orders) {
  const Order* last_flush = nullptr;
  const auto flush = [&] {
    if (!last_flush) return;
    writer_.sync();
    flushed_(std::exchange(last_flush, nullptr)->number);
  };
  for (const Order& order : orders) {
    if (order.kind == Order::flush) {
      last_flush = &order;
    } else if (order.kind == Order::remove) {
      flush();  // Nobody waits for a removal, which can be slow.
      writer_.remove(order.number);
    } else if (!writer_.append(order.number, order.bytes.view())) {
      flush();
      if (!append_when_there_is_room(order)) return false;
    }
  }
  flush();
  return true;
}

bool FileDisk::append_when_there_is_room(const Order& order) {
  os::log("disk_full", "writes wait until there is room");
  free_bytes_ = 0;
  writer_.shed();
  while (!writer_.append(order.number, order.bytes.view())) {
    if (stopping_) return false;
    std::this_thread::sleep_for(50ms);
  }
  os::log("disk_writable", "writes go on");
  return true;
}

}  // namespace weir::server
