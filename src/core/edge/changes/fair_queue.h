#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "core/edge/sessions/session.h"

namespace weir {

/// A queue of sessions in which tenants take turns, however many sessions each has in it. A tenant's own keep their
/// order. The ChangeAdmitter owns it.
class FairQueue {
 public:
  bool empty() const { return turns_.empty(); }

  void push(SessionRef session) {
    auto& of_tenant = by_tenant_[session->account];
    if (of_tenant.empty()) turns_.push_back(session->account);
    of_tenant.push_back(std::move(session));
  }

  /// It reads nothing of the session, which may be out of the cache.
  SessionRef pop() {
    const Account* const tenant = turns_.front();
    turns_.pop_front();
    auto& of_tenant = by_tenant_.at(tenant);
    SessionRef session = std::move(of_tenant.front());
    of_tenant.pop_front();
    if (!of_tenant.empty()) turns_.push_back(tenant);
    return session;
  }

 private:
  boost::unordered_flat_map<const Account*, std::deque<SessionRef>> by_tenant_;
  std::deque<const Account*> turns_;  ///< The tenants that have sessions here.
};

}  // namespace weir
