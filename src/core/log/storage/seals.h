#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/ids.h"

namespace weir {

/// Says which of this broker's copies of logs may be older than they look. A copy's seal is *broken* if it was read
/// from files that had been copied, as from a backup, or was taken from such a copy. A log that starts from it has a
/// break (core/cluster/history.h). The Broker owns this, and keeps it in the journal, so that neither a restart nor the
/// rewriting of old entries mends a seal. Only these three do:
///
/// - The other holder's seal is intact, and it has nothing that this copy lacks.
/// - This copy has been brought into sync with one whose seal is intact.
/// - The log has started, and has saved its break.
class Seals {
 public:
  using Store = std::function<void(const std::vector<LogId>& broken)>;

  Seals() = default;
  Seals(std::vector<LogId> broken, Store store) : broken_(std::move(broken)), store_(std::move(store)) {}

  bool is_intact(LogId log) const { return std::ranges::count(broken_, log) == 0; }
  bool are_all_intact() const { return broken_.empty(); }

  void mend(LogId log) {
    if (std::erase(broken_, log) > 0) store_(broken_);
  }
  void break_seal(LogId log) {
    if (!is_intact(log)) return;
    broken_.push_back(log);
    store_(broken_);
  }

 private:
  std::vector<LogId> broken_;
  Store store_ = [](const std::vector<LogId>&) {};
};

}  // namespace weir
