#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/tenant/meter.h"
#include "core/tenant/usage.h"

namespace weir {

/// What a tenant is using on one side of a link.
struct Reading {
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  std::string tenant;
  Usage usage;
  Spending spent;  ///< Since the last reading.
};

/// A node in a tree that adds up usage. It tells each side what all the others come to, so nobody's own usage comes
/// back to it, and it speaks only of what has changed.
class UsageNode {
 public:
  using SideId = std::uint64_t;

  /// Starts that side afresh.
  void join(SideId side);
  /// What it reported no longer counts.
  void leave(SideId side);
  void hear(SideId side, const std::vector<Reading>& readings);

  bool has_news() const { return has_newcomer_ || !changed_.empty(); }
  void tell(const std::function<void(SideId, std::vector<Reading>)>& send);

 private:
  struct Sum {
    Usage usage;
    Spending spent;  ///< Not passed on yet.
  };
  struct Side {
    std::map<std::string, Sum> heard;
    std::map<std::string, Usage> told;
    bool is_new = true;
  };

  void add_news(std::vector<Reading>& news, Side& side, const std::string& tenant);

  std::map<SideId, Side> sides_;
  std::map<std::string, Sum> totals_;
  std::set<std::string> changed_;
  bool has_newcomer_ = false;
};

}  // namespace weir
