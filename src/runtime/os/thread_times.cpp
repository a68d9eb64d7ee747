#include "runtime/os/thread_times.h"

#include <fcntl.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace weir::os {
namespace {

Descriptor open_times_of(const std::filesystem::path& thread) {
  return Descriptor(::open((thread / "schedstat").c_str(), O_RDONLY | O_CLOEXEC));
}

bool read_times(const Descriptor& file, ThreadTimes& times) {
  char text[80] = {}, *next = text;
  if (!file || lseek(*file, 0, SEEK_SET) != 0 || ::read(*file, text, sizeof text - 1) <= 0) return false;
  for (Duration* time : {&times.ran, &times.queued}) *time = std::strtoll(next, &next, 10) * 1ns;
  return true;
}

}  // namespace

OwnThreadTimes::OwnThreadTimes() : file_(open_times_of("/proc/thread-self")) {}

ThreadTimes OwnThreadTimes::read() const {
  ThreadTimes times;
  read_times(file_, times);
  return times;
}

std::map<int, ThreadTimes> read_thread_times() {
  std::map<int, ThreadTimes> all;
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; !error && task != end;
       task.increment(error)) {
    ThreadTimes times;
    if (std::ifstream(task->path() / "comm") >> times.name && read_times(open_times_of(*task), times))
      all[std::stoi(task->path().filename())] = times;
  }
  return all;
}

}  // namespace weir::os
