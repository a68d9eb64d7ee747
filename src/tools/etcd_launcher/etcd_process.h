#pragma once

#include "runtime/os/descriptor.h"
#include "tools/etcd_launcher/config.h"
#include "tools/etcd_launcher/survey.h"

namespace weir::launcher {

/// How etcd is to start if it finds no data. With data, it ignores this.
struct Bootstrap {
  std::string members;  ///< NAME=PEER_URL, with commas between.
  bool is_new = false;
  std::string token;  ///< The IDs of a new etcd and of its members follow from this.

  static Bootstrap found(const Config& config, const std::string& token = "");
  static Bootstrap join(const Config& config, const Leader& leader);
  /// Restarts a member that has data.
  static Bootstrap resume(const Config& config);
};

/// Replaces this process with etcd, so that signals sent to it reach etcd itself. Returns only if it cannot.
Error become_etcd(const Config& config, const Bootstrap& bootstrap);

/// A trial run: etcd as a child process, which the other members can reach but clients cannot. It is killed with this
/// object, or with the thread that made it.
class TrialRun {
 public:
  enum class State {
    running,
    failed,  ///< It exited by itself.
    killed,  ///< A signal ended it, or it could not be started. Its data may be good.
  };

  TrialRun(const Config& config, const Bootstrap& bootstrap);
  TrialRun(const TrialRun&) = delete;
  ~TrialRun();

  State state();
  /// Whether etcd has said that it is ready, which it does once it has committed and applied an entry of its own.
  bool has_reached_majority();

 private:
  os::Descriptor reports_;
  bool has_reached_majority_ = false;
  int pid_ = -1;
  State state_ = State::running;
};

}  // namespace weir::launcher
