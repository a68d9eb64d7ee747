// Times ways of getting a few kilobytes onto a shared disk from an event loop that turns every millisecond.
// Run it through bench/disk_flush. The outcome is in journal/disk.md.

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <string>
#include <thread>
#include <vector>

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

namespace {

constexpr int kTurns = 1500, kTurnsPerFlush = 4, kMostFlushes = kTurns / kTurnsPerFlush + 1;
alignas(4096) char ones[1 << 20];
std::string way;

bool has(const char* word) { return way.find(word) != std::string::npos; }

void must(bool ok) {
  if (!ok) std::perror("disk_submit"), std::exit(1);
}

int prepare(const std::string& path, off_t bytes) {
  const int file = open(path.c_str(), O_CREAT | O_WRONLY | O_DIRECT, 0600);
  must(file >= 0 && fallocate(file, 0, 0, bytes) == 0);
  for (off_t at = 0; has("old") && at < bytes; at += sizeof ones) must(pwrite(file, ones, sizeof ones, at) > 0);
  must(fsync(file) == 0 && fcntl(file, F_SETFL, has("buffered") ? 0 : O_DIRECT) == 0);
  return file;
}

/// Starts a write, and says whether it is on disk. With `wait` it sleeps until it is.
struct Way {
  std::function<void(off_t, std::size_t)> start;
  std::function<bool(bool wait)> is_done;
};

Way by_thread(int file, int other) {
  static std::atomic<int> busy;
  static off_t offset;
  static iovec bytes;
  const int bell = eventfd(0, 0);
  std::thread([=] {
    for (;; busy = 0, eventfd_write(bell, 1)) {
      busy.wait(0);
      must(pwritev2(file, &bytes, 1, offset, 0) > 0);
      if (!has("nosync")) must(fdatasync(has("other") ? other : file) == 0);
    }
  }).detach();
  return {[](off_t at, std::size_t size) {
            offset = at, bytes = {ones, size}, busy = 1, busy.notify_one();
          },
          [=](bool wait) {
            for (eventfd_t rings; wait && busy;) eventfd_read(bell, &rings);
            return !busy;
          }};
}

Way inline_(int file, int other) {
  return {[=](off_t at, std::size_t size) {
            must(pwrite(file, ones, size, at) > 0 && fdatasync(has("other") ? other : file) == 0);
          },
          [](bool) { return true; }};
}

Way by_aio(int file) {
  aio_context_t context = 0;
  must(syscall(SYS_io_setup, 4, &context) == 0);
  return {[=](off_t at, std::size_t size) {
            iocb order{}, *orders = &order;
            order.aio_rw_flags = has("nosync") ? 0 : RWF_DSYNC, order.aio_lio_opcode = IOCB_CMD_PWRITE;
            order.aio_fildes = file, order.aio_buf = std::uintptr_t(ones), order.aio_nbytes = size;
            order.aio_offset = at;
            must(syscall(SYS_io_submit, context, 1, &orders) == 1);
          },
          [=](bool wait) {
            io_event event{};
            timespec now{};
            const bool done = syscall(SYS_io_getevents, context, 1, 1, &event, wait ? nullptr : &now) == 1;
            must(!done || event.res > 0);
            return done;
          }};
}

Way by_uring(int file) {
  io_uring_params ring{};
  ring.flags = IORING_SETUP_COOP_TASKRUN;
  const int handle = syscall(SYS_io_uring_setup, 1, &ring);
  must(handle >= 0);
  const auto map = [&](off_t part) { return mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, handle, part); };
  auto* order = static_cast<io_uring_sqe*>(map(IORING_OFF_SQES));
  const auto word = [base = static_cast<char*>(map(IORING_OFF_SQ_RING))](unsigned at) {
    return reinterpret_cast<std::atomic<unsigned>*>(base + at);
  };
  return {[=](off_t at, std::size_t size) {
            std::memset(order, 0, sizeof *order);
            order->opcode = IORING_OP_WRITE, order->fd = file, order->off = at, order->rw_flags = RWF_DSYNC;
            order->addr = std::uintptr_t(ones), order->len = size;
            ++*word(ring.sq_off.tail);
            must(syscall(SYS_io_uring_enter, handle, 1, 0, 0, nullptr, 0) == 1);
          },
          [=](bool wait) {
            if (wait) syscall(SYS_io_uring_enter, handle, 0, 1, IORING_ENTER_GETEVENTS, nullptr, 0);
            return *word(ring.cq_off.head) != *word(ring.cq_off.tail) && ++*word(ring.cq_off.head);
          }};
}

/// With "wait" the loop is woken by the end of each flush, which gives exact times. Otherwise it looks at each turn.
void run_loop(int file, int other, off_t bytes, Clock::time_point start, float* times_ms) {
  const Way disk = has("aio")      ? by_aio(file)
                   : has("uring")  ? by_uring(file)
                   : has("inline") ? inline_(file, other)
                                   : by_thread(file, other);
  const off_t unit = has("buffered") ? 1 : has("512") ? 512 : 4096, size = (bytes + unit - 1) / unit * unit;
  Clock::time_point began;
  bool busy = false;
  const auto look = [&](bool wait) {
    if (!busy || !disk.is_done(wait)) return;
    busy = false;
    *times_ms++ = std::chrono::duration<float, std::milli>(Clock::now() - began).count();
  };
  for (off_t turn = 0, next = 0, end = 0; turn < kTurns; ++turn) {
    std::this_thread::sleep_until(start + turn * 1ms);
    look(false);
    if (busy || turn < next) continue;
    next = turn + kTurnsPerFlush, began = Clock::now();
    if (has("idle")) {
      *times_ms++ = 1;
      continue;
    }
    disk.start(end, size);
    busy = true, end += size;
    if (has("wait")) look(true);
  }
}

/// The kernel finishes asynchronous writes on threads of its own.
std::map<std::string, double> kernel_workers_us() {
  std::map<std::string, double> times;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::string name;
    double ns = 0;
    std::ifstream(entry.path() / "comm") >> name;
    if (name.starts_with("kworker") && std::ifstream(entry.path() / "schedstat") >> ns) times[entry.path()] = ns / 1e3;
  }
  return times;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return std::puts("usage: disk_submit FOLDER WAY PROCESSES BYTES_PER_FLUSH"), 2;
  const std::string folder = argv[1];
  way = argv[2];
  const int processes = std::atoi(argv[3]), bytes = std::atoi(argv[4]), slots = processes * kMostFlushes;
  std::memset(ones, 1, sizeof ones);
  auto* shared = static_cast<float*>(
      mmap(nullptr, slots * sizeof(float), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::vector<std::pair<int, int>> files;
  for (int n = 0; n < processes; ++n) {
    const std::string own = folder + "/" + std::to_string(n);
    std::filesystem::create_directory(own);
    files.emplace_back(prepare(own + "/a", off_t{bytes + 4096} * kMostFlushes), open(own.c_str(), O_RDONLY));
  }
  auto workers = kernel_workers_us();
  const auto start = Clock::now() + 100ms;
  for (int n = 0; n < processes; ++n) {
    if (fork() != 0) continue;
    run_loop(files[n].first, files[n].second, bytes, start + n * 4000us / processes, shared + n * kMostFlushes);
    _exit(0);
  }
  while (wait(nullptr) > 0) continue;

  double workers_us = 0;
  for (const auto& [worker, us] : kernel_workers_us()) workers_us += us - workers[worker];
  std::vector<float> times(shared, shared + slots);
  std::erase(times, 0.f);
  std::ranges::sort(times);
  rusage used;
  getrusage(RUSAGE_CHILDREN, &used);
  const double own_us =
      (used.ru_stime.tv_sec + used.ru_utime.tv_sec) * 1e6 + used.ru_stime.tv_usec + used.ru_utime.tv_usec;
  std::printf("%-28s processes=%d flushes=%zu p50_ms=%.2f p99_ms=%.2f max_ms=%.1f own_us=%.0f kernel_workers_us=%.0f\n",
              way.c_str(), processes, times.size(), times[times.size() / 2], times[times.size() * 99 / 100],
              times.back(), own_us / times.size(), workers_us / times.size());
}
