#include "runtime/os/thread_times.h"

#include <filesystem>
#include <fstream>

namespace weir::os {

std::map<int, ThreadTimes> read_thread_times() {
  std::map<int, ThreadTimes> all;
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; !error && task != end;
       task.increment(error)) {
    std::string name;
    std::int64_t ran_ns = 0, queued_ns = 0;
    if (std::ifstream(task->path() / "comm") >> name &&
        std::ifstream(task->path() / "schedstat") >> ran_ns >> queued_ns)
      all[std::stoi(task->path().filename())] = {name, ran_ns * 1ns, queued_ns * 1ns};
  }
  return all;
}

}  // namespace weir::os
