#pragma once

#include <string>
#include <vector>

namespace weir {

/// What one broker has to tell an operator about its present state. Each entry is a plain sentence that names a cause.
/// `weir status` prints them after the broker's name.
struct Findings {
  /// Something is not making progress. `weir status` exits 1.
  std::vector<std::string> problems;
  /// Work goes on, but the cluster has lost its redundancy, as when an etcd member is dead. `weir status` exits 1.
  /// Unlike a problem, a risk does not hold up `weir drain`, which may be just what the operator needs to get rid of
  /// it.
  std::vector<std::string> risks;
  /// Nothing is wrong yet, but an operator should know. `weir status` still exits 0.
  std::vector<std::string> warnings;
};

}  // namespace weir
