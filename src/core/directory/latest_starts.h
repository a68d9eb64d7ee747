#pragma once

#include "core/cluster/placements.h"

namespace weir::directory {

/// What the broker that knows of the latest start of a stream knows of all starts. An etcd that is empty or being
/// rebuilt cannot show that a folder has missed a restore, so brokers show each other this before they take part.
struct LatestStarts {
  static constexpr const char* kKey = "latest-starts";  ///< It belongs to no generation.
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  struct Stream {
    static constexpr int kFieldNumbers[] = {1};
    std::vector<Restart> restarts;
  };

  std::uint64_t cluster = 0;  ///< Membership::identity
  std::vector<Stream> streams;
  std::vector<std::string> members;

  std::uint64_t latest_id() const;
};

}  // namespace weir::directory
