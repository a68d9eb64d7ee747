#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "runtime/os/descriptor.h"

namespace weir::os {

struct ThreadTimes {
  std::string name;  ///< See name_this_thread().
  Duration ran{};
  Duration queued{};  ///< It could have run, but had no processor.
};

/// The totals of each of this process's threads, by its number. It is empty if the kernel does not keep them.
std::map<int, ThreadTimes> read_thread_times();

/// Reads the totals of the thread that made it, cheaply and without the name. They are zero if the kernel
/// does not keep them.
class OwnThreadTimes {
 public:
  OwnThreadTimes();
  ThreadTimes read() const;

 private:
  Descriptor file_;
};

}  // namespace weir::os
