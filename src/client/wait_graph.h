#pragma once

namespace weir::client {

/// One client's thread, in the graph of which such thread is waiting for which. A callback that destroys another
/// client's publisher or session has to wait for that client's callback, and the graph says when that would deadlock.
class WaitNode {
 private:
  friend class WaitEdge;
  const WaitNode* waits_for_ = nullptr;
};

/// Records for as long as it lives that `from` waits for `to`. `from` is null for a thread that is no client's.
class WaitEdge {
 public:
  WaitEdge(WaitNode* from, const WaitNode& to);
  ~WaitEdge();
  WaitEdge(const WaitEdge&) = delete;
  WaitEdge& operator=(const WaitEdge&) = delete;

  /// False if `to` is `from`, or is waiting for it, directly or through others.
  bool may_wait() const { return may_wait_; }

 private:
  WaitNode* from_;
  bool may_wait_ = true;
};

}  // namespace weir::client
