#pragma once

#include <csignal>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "weir/error.h"

namespace weir::deploy {

/// Starts and watches the child processes of `weir up` and `weir node`. They never outlive this object or this process.
/// It takes over SIGINT, SIGTERM and SIGCHLD, so make it on the main thread before any other thread starts.
class Children {
 public:
  struct Exit {
    std::string name;
    std::string how;  ///< "exited with status 1", say.
  };

  Children();
  /// Asks the children to stop, and kills those that have not done so after a second.
  ~Children();

  /// Output is appended to `log`, or goes where ours does if that is empty.
  [[nodiscard]] std::optional<Error> start(const std::string& name, const std::vector<std::string>& command,
                                           const std::filesystem::path& log = {});

  /// Waits up to `longest` for a signal, and returns the children that have ended.
  std::vector<Exit> wait(Duration longest);

  bool told_to_stop() const { return told_to_stop_; }
  /// The process IDs of the children that are still running, by name.
  const std::map<std::string, int>& pids() const { return pids_; }

 private:
  void signal_all(int number) const;

  sigset_t signals_;
  std::map<std::string, int> pids_;
  bool told_to_stop_ = false;
};

}  // namespace weir::deploy
