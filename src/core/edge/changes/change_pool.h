#pragma once

#include <vector>

#include "core/edge/sessions/session.h"

namespace weir {

/// Keeps answered changes for later requests, so that those allocate nothing, and frees dropped ones in slices. The
/// ChangePipeline owns it.
class ChangePool {
 public:
  /// The change is as new, apart from its selector.
  ChangePtr make();
  /// Fetches what so many calls of make() will return.
  void prefetch(std::size_t count) const;
  void recycle(ChangePtr change);

  /// Takes all the pending changes of a session. They count against their tenant until they are freed.
  void drop(SessionChanges::Pending& pending);
  bool has_dropped() const { return !dropped_.empty(); }
  void free_some_dropped();

 private:
  std::vector<ChangePtr> spare_;
  std::vector<SessionChanges::Pending> dropped_;
};

}  // namespace weir
