#pragma once

#include <csignal>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "runtime/os/descriptor.h"
#include "weir/error.h"

namespace weir::deploy {

/// Starts and watches the child processes of `weir up` and `weir node`. They never outlive this object or this process.
/// It takes over SIGINT, SIGTERM, SIGHUP and SIGCHLD, so make it on the main thread before any other thread starts.
class Children {
 public:
  struct Exit {
    std::string name;
    std::string how;  ///< "exited with status 1", say.
  };

  /// Brokers write to etcd as they stop, so its members are stopped last.
  enum class Stopped { first, last };

  /// What SIGHUP does. Whoever runs in a terminal must not outlive it.
  enum class OnHangUp { stop, pass_on };

  explicit Children(OnHangUp on_hang_up = OnHangUp::stop);
  /// Asks each of the two kinds of children in turn to stop, and gives it a second. Then it kills those that are left,
  /// and whatever etcd's members have started, and waits until they have gone.
  ~Children();

  /// Output is appended to `log`, or goes where ours does if that is empty.
  [[nodiscard]] std::optional<Error> start(const std::string& name, const std::vector<std::string>& command,
                                           Stopped stopped, const std::filesystem::path& log = {});

  /// Waits up to `longest` for a signal, and returns the children that have ended.
  std::vector<Exit> wait(Duration longest);

  bool told_to_stop() const { return told_to_stop_; }
  /// The process IDs of the children that are still running, by name.
  const std::map<std::string, int>& pids() const { return pids_; }

 private:
  void stop(Stopped kind);

  const OnHangUp on_hang_up_;
  sigset_t signals_;
  /// Kept open, so that a child is restarted as the same version even if a package has replaced the file.
  std::map<std::filesystem::path, os::Descriptor> programs_;
  std::map<std::string, int> pids_;
  std::map<std::string, Stopped> kinds_;
  /// What ended children left behind. Only the destructor waits for it, since a hung disk can keep it alive.
  std::vector<int> killed_groups_;
  bool told_to_stop_ = false;
};

}  // namespace weir::deploy
