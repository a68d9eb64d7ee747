#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"

namespace weir::gateway {

/// Says which credentials to check again, so that a revocation also ends the connections that are idle and have no
/// native connection through which to hear of it. Each credential is checked once, however many connections use it. The
/// gateway's loop owns it. It does no I/O and has no clock.
class CredentialWatch {
 public:
  using Id = std::uint64_t;
  static constexpr Duration kInterval = 1s;

  void add(Id id, const std::string& credential) {
    const auto entry = credentials_.try_emplace(credential).first;
    entry->second.users.insert(id);
    by_id_.emplace(id, entry);
  }

  void remove(Id id) {
    const auto node = by_id_.extract(id);
    if (!node) return;
    node.mapped()->second.users.erase(id);
    if (node.mapped()->second.users.empty()) credentials_.erase(node.mapped());
  }

  /// Returns the credentials that are to be checked now. None is returned again before on_checked().
  std::vector<std::string> take_due(Instant now) {
    std::vector<std::string> due;
    if (now < next_round_) return due;
    next_round_ = now + kInterval;
    for (auto& [credential, state] : credentials_)
      if (!std::exchange(state.is_being_checked, true)) due.push_back(credential);
    return due;
  }

  /// Returns the connections that must be ended, which are then no longer watched.
  std::set<Id> on_checked(const std::string& credential, bool is_revoked) {
    const auto found = credentials_.find(credential);
    if (found == credentials_.end()) return {};
    found->second.is_being_checked = false;
    if (!is_revoked) return {};
    std::set<Id> users = found->second.users;
    for (const Id id : users) remove(id);
    return users;
  }

 private:
  struct State {
    std::set<Id> users;
    bool is_being_checked = false;
  };
  using Credentials = std::map<std::string, State>;

  Credentials credentials_;
  std::map<Id, Credentials::iterator> by_id_;
  Instant next_round_;
};

}  // namespace weir::gateway
