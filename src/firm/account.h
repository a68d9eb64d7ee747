#pragma once

#include <map>

#include "base/time.h"
#include "filter/bound.h"
#include "firm/firm.h"

namespace weir {

/// A firm as one broker knows it, and what it is using there.
struct Account {
  std::string name;
  Firm firm;
  std::uint64_t revision = 0;
  Bound entitlement;

  std::uint64_t connections = 0;
  std::uint64_t subscriptions = 0;  ///< As counted at `counted_at`, and adjusted for changes since.
  Instant counted_at;
  Instant changes_paid_until;

  /// The name under which the cluster keeps one of the firm's sessions: FIRM/NAME.
  std::string session_name(std::string_view own_name) const { return name + '/' + std::string(own_name); }
  bool owns_session(std::string_view session) const;
  /// The name under which the cluster keeps one of its publishers, and which subscribers see in event IDs.
  Result<std::string> publisher_name(std::string_view own_name) const;

  /// Takes one change from the quota, if there is one to take. A second's worth may come at once.
  bool spend_change(Instant now);
};

/// Empty in a cluster without security. No account is ever removed, so pointers to them stay good.
struct Accounts : std::map<std::string, Account, std::less<>> {
  Account* named(std::string_view firm) {
    const auto found = find(firm);
    return found == end() ? nullptr : &found->second;
  }
  Account* owner_of(std::string_view session) {
    return empty() ? nullptr : named(session.substr(0, session.find('/')));
  }
};

}  // namespace weir
