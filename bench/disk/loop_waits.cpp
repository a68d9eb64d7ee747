// How long FileDisk keeps the event loop waiting: while it flushes, and while a replay reads what has left its memory.
// Usage: disk_loop_waits FOLDER

#include <fmt/core.h>
#include <sys/eventfd.h>

#include "base/duration_histogram.h"
#include "runtime/disk/file_disk.h"
#include "runtime/os/files.h"

namespace weir::disk {
namespace {

constexpr std::uint64_t kRecordBytes = 8000, kRecordsPerSegment = 2000, kSegments = 12;
constexpr std::uint64_t kTimedFlushes = 3000, kRecordsPerLaterFlush = 100;

Instant now() { return Instant::clock::now(); }

void print(std::string_view name, const DurationHistogram& times) {
  fmt::print("{:<14} p50_us={} p99_us={} p999_us={} max_us={} total_ms={}\n", name, times.quantile(0.5) / 1us,
             times.quantile(0.99) / 1us, times.quantile(0.999) / 1us, times.longest / 1us, times.total / 1ms);
}

void write(FileDisk& disk, int bell) {
  DurationHistogram calls, flushes;
  for (std::uint64_t record = 0; record < kSegments * kRecordsPerSegment; ++record) {
    Buffer bytes;
    bytes.append(std::string(kRecordBytes, 'x'));
    const Instant began = now();
    disk.append(1 + record / kRecordsPerSegment, std::move(bytes));
    const bool is_timed = record < kTimedFlushes;
    if (!is_timed && (record + 1) % kRecordsPerLaterFlush != 0) continue;
    disk.flush(record);
    if (is_timed) calls.record(now() - began);
    for (eventfd_t rings; !disk.take_flushed();) eventfd_read(bell, &rings);
    if (is_timed) flushes.record(now() - began);
  }
  print("start a flush", calls);
  print("whole flush", flushes);
}

void replay(FileDisk& disk, std::string_view name) {
  DurationHistogram calls;
  const Instant start = now();
  for (std::uint64_t record = 0; record < kSegments * kRecordsPerSegment;) {
    const std::uint64_t segment = 1 + record / kRecordsPerSegment, offset = record % kRecordsPerSegment * kRecordBytes;
    const Instant began = now();
    const bool at_hand = disk.fetch(segment, offset, kRecordBytes);
    if (at_hand) {
      disk.read(segment, offset, kRecordBytes);
      ++record;
    }
    calls.record(now() - began);
    if (!at_hand) std::this_thread::sleep_for(1ms);
  }
  print(name, calls);
  fmt::print("{:<14} mb_per_s={}\n", name, kSegments * kRecordsPerSegment * kRecordBytes / ((now() - start) / 1us));
}

}  // namespace
}  // namespace weir::disk

int main(int argc, char** argv) {
  using namespace weir;
  if (argc != 2) {
    fmt::print("usage: disk_loop_waits FOLDER\n");
    return 2;
  }
  auto folder = os::lock_folder(argv[1]);
  if (!folder) {
    fmt::print("{}\n", folder.error().message);
    return 1;
  }
  const os::Descriptor bell(eventfd(0, 0));
  disk::FileDisk disk(std::move(*folder), {*bell, 16 << 20});
  disk::write(disk, *bell);
  disk::replay(disk, "first replay");
  disk::replay(disk, "second replay");
}
