// Times write + fdatasync under each way of laying out a segment file, with many processes on one disk.
// Run it through bench/disk_flush. The outcome is in journal/disk.md.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

namespace {

constexpr auto kTick = 5ms;
constexpr int kMostFlushes = 600;
constexpr off_t kBlock = 4096, kZeroStep = 256 << 10;
alignas(kBlock) char ones[1 << 20], zeros[kZeroStep];

void must(bool ok) {
  if (!ok) std::perror("disk_flush"), std::exit(1);
}

int prepare(const std::string& path, const std::string& layout, off_t file_bytes) {
  const int file = open(path.c_str(), O_CREAT | O_TRUNC | O_WRONLY, 0600);
  must(file >= 0);
  if (layout == "fallocate") must(fallocate(file, 0, 0, file_bytes) == 0);
  if (layout.starts_with("recycled")) {
    for (off_t at = 0; at < file_bytes; at += kBlock) must(pwrite(file, ones, kBlock, at) > 0);
  }
  must(fsync(file) == 0);
  if (layout.ends_with("direct")) must(fcntl(file, F_SETFL, O_DIRECT) == 0);
  return file;
}

void write_and_time(int file, const std::string& layout, off_t bytes, Clock::time_point start, float* times_ms) {
  off_t end = 0, zeroed = 0;
  for (int flush = 0; flush < kMostFlushes && Clock::now() < start + kMostFlushes * kTick; ++flush, end += bytes) {
    std::this_thread::sleep_until(start + flush * kTick);
    const auto began = Clock::now();
    for (; layout.starts_with("zeroed") && zeroed < end + bytes; zeroed += kZeroStep) {
      must(pwrite(file, zeros, kZeroStep, zeroed) > 0);
    }
    const off_t unit = layout.ends_with("direct") ? kBlock : 1;
    const off_t from = end / unit * unit, to = (end + bytes + unit - 1) / unit * unit;
    must(pwrite(file, ones, to - from, from) > 0 && fdatasync(file) == 0);
    times_ms[flush] = std::chrono::duration<float, std::milli>(Clock::now() - began).count();
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return std::puts("usage: disk_flush FOLDER LAYOUT PROCESSES BYTES_PER_FLUSH"), 2;
  const std::string folder = argv[1], layout = argv[2];
  const int processes = std::atoi(argv[3]), bytes = std::atoi(argv[4]), slots = processes * kMostFlushes;
  std::memset(ones, 1, sizeof ones);
  auto* shared = static_cast<float*>(
      mmap(nullptr, slots * sizeof(float), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::vector<int> files;
  for (int n = 0; n < processes; ++n) {
    files.push_back(prepare(folder + "/" + std::to_string(n), layout, off_t{bytes} * kMostFlushes + kBlock));
  }
  const auto start = Clock::now() + 100ms;
  for (int n = 0; n < processes; ++n) {
    if (fork() != 0) continue;
    write_and_time(files[n], layout, bytes, start + n * 5000us / processes, shared + n * kMostFlushes);
    _exit(0);
  }
  while (wait(nullptr) > 0) continue;

  std::vector<float> times(shared, shared + slots);
  std::erase(times, 0.f);
  std::ranges::sort(times);
  rusage used;
  getrusage(RUSAGE_CHILDREN, &used);
  const double cpu_us =
      (used.ru_stime.tv_sec + used.ru_utime.tv_sec) * 1e6 + used.ru_stime.tv_usec + used.ru_utime.tv_usec;
  std::printf("%-16s processes=%d bytes=%d flushes=%zu p50_ms=%.2f p99_ms=%.2f max_ms=%.1f cpu_us_each=%.0f\n",
              layout.c_str(), processes, bytes, times.size(), times[times.size() / 2], times[times.size() * 99 / 100],
              times.back(), cpu_us / times.size());
}
