#include "runtime/disk/aio_writer.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace weir::disk {
namespace {

/// Larger writes take long to start, and are too rare for a thread's cost to matter.
constexpr std::uint64_t kMostBytes = 1 << 20;
constexpr Duration kSlowStart = 100us;

long times_slept() {
  rusage used{};
  getrusage(RUSAGE_THREAD, &used);
  return used.ru_nvcsw;
}

}  // namespace

AioWriter::AioWriter(int event_fd) : event_fd_(event_fd) { syscall(SYS_io_setup, 1, &context_); }

AioWriter::~AioWriter() {
  if (context_) syscall(SYS_io_destroy, context_);
}

bool AioWriter::start(int file, const Write& write) {
  const Instant began = Instant::clock::now();
  if (!context_ || write.length > kMostBytes || began < disabled_until_) return false;
  iocb request{}, *requests = &request;
  request.aio_lio_opcode = IOCB_CMD_PWRITEV;
  request.aio_fildes = file;
  request.aio_buf = reinterpret_cast<std::uintptr_t>(write.parts.data());
  request.aio_nbytes = write.parts.size();
  request.aio_offset = write.byte_offset;
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_resfd = event_fd_;
  // io_submit blocks on some file systems, and on any whose device is overloaded. If it blocked, AIO is disabled for
  // 100 times as long, so that blocking takes at most 1% of the caller's time. A slow call may only have been
  // preempted, so voluntary context switches are what count.
  const long slept = was_slow_ ? times_slept() : 0;
  const bool started = syscall(SYS_io_submit, context_, 1, &requests) == 1;
  const Duration taken = Instant::clock::now() - began;
  if (was_slow_ && times_slept() != slept) disabled_until_ = began + 100 * taken;
  was_slow_ = taken > kSlowStart;
  return started;
}

std::optional<std::int64_t> AioWriter::outcome() {
  io_event event{};
  timespec no_wait{};
  if (syscall(SYS_io_getevents, context_, 0, 1, &event, &no_wait) != 1) return std::nullopt;
  return event.res;
}

}  // namespace weir::disk
