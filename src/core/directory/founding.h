#pragma once

// The operator's side of founding a cluster. Brokers with empty disks and an empty etcd cannot tell their first day
// from the loss of everything, so they never write the first root. They write the membership, record that their disks
// are empty, and wait. A broker that has data records nothing, and begins to rebuild its own cluster instead.

#include <set>

#include "ports/store.h"

namespace weir::directory {

struct FoundingOutcome {
  enum class State {
    waiting,  ///< Try again. If the root's write had no answer, the next attempt may find the cluster.
    founded,
    exists,   ///< etcd had a root, and nothing was written.
    refused,  ///< The request is wrong.
  };
  State state = State::waiting;
  std::string reason;  ///< What is awaited, or what is wrong.
  bool has_sent_root = false;
};

/// Makes one attempt to write the first root. It does so only if every broker of the membership, except those in
/// `without`, has recorded an empty disk.
void try_to_found(Store& store, std::set<std::string> without, std::function<void(FoundingOutcome)> done);

}  // namespace weir::directory
