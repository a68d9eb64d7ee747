#include "runtime/disk/kernel_writer.h"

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

KernelWriter::KernelWriter(int bell) : bell_(bell) { syscall(SYS_io_setup, 1, &context_); }

KernelWriter::~KernelWriter() {
  if (context_) syscall(SYS_io_destroy, context_);
}

bool KernelWriter::start(int file, const Write& write) {
  const Instant began = Instant::clock::now();
  if (!context_ || write.length > kMostBytes || began < shunned_until_) return false;
  iocb order{}, *orders = &order;
  order.aio_lio_opcode = IOCB_CMD_PWRITEV;
  order.aio_fildes = file;
  order.aio_buf = reinterpret_cast<std::uintptr_t>(write.parts.data());
  order.aio_nbytes = write.parts.size();
  order.aio_offset = write.byte_offset;
  order.aio_flags = IOCB_FLAG_RESFD;
  order.aio_resfd = bell_;
  // Some file systems make the caller wait after all, and any may when its device is overloaded. That is allowed a
  // hundredth of the caller's time. Time alone proves nothing, since the processor may have been taken away.
  const long slept = was_slow_ ? times_slept() : 0;
  const bool started = syscall(SYS_io_submit, context_, 1, &orders) == 1;
  const Duration taken = Instant::clock::now() - began;
  if (was_slow_ && times_slept() != slept) shunned_until_ = began + 100 * taken;
  was_slow_ = taken > kSlowStart;
  return started;
}

std::optional<std::int64_t> KernelWriter::outcome() {
  io_event event{};
  timespec no_wait{};
  if (syscall(SYS_io_getevents, context_, 0, 1, &event, &no_wait) != 1) return std::nullopt;
  return event.res;
}

}  // namespace weir::disk
