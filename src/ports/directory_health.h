#pragma once

#include <functional>
#include <string>
#include <vector>

namespace weir {

/// The result of testing one member of etcd.
struct DirectoryMember {
  std::string address;
  std::string trouble;  ///< Empty if it works. Otherwise the rest of a sentence, such as "has no leader".
  std::string warning;  ///< The same, for something that will become trouble.
};

/// Tests every member of etcd afresh. `done` is called exactly once, within a few seconds, on the broker's thread, and
/// never from inside the call.
using InspectDirectory = std::function<void(std::function<void(std::vector<DirectoryMember>)> done)>;

}  // namespace weir
