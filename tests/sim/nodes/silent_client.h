#pragma once

#include "tests/sim/nodes/cluster.h"

namespace weir::sim {

/// An application that subscribes, stays connected and reads, but from some point on confirms no checkpoint. It has a
/// publisher of its own, on another host, to make sure that there is something to confirm.
class SilentClient {
 public:
  /// What is left waiting for a confirmation.
  enum class Stall { first_change, later_change, routine_checkpoint };

  SilentClient(Cluster& cluster, Machine& near, const std::string& name);

  /// Lets time pass. Returns false if the cluster did not answer the requests that lead up to the silence.
  bool fall_silent(Stall stall);
  Publisher& publisher() { return publisher_; }
  /// Whether every one of its sessions has been told that it expired.
  bool has_expired() const;
  /// Makes the client confirm again, and deletes whichever of its sessions are left.
  void leave();

 private:
  Subscriber& add_session(const std::string& name);
  bool wait_for(const std::function<bool()>& condition);

  Cluster& cluster_;
  const std::string name_;
  App& app_;
  Publisher& publisher_;
  std::vector<Subscriber*> sessions_;
};

}  // namespace weir::sim
