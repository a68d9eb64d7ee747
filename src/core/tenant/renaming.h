#pragma once

// Giving or taking the right to public names renames a tenant's publishers, and those that are running cannot go on.

#include "core/tenant/account.h"
#include "protocol/client_messages.h"

namespace weir {

inline const Error kRenamed{Code::forbidden,
                            "the right to public names has changed, and with it this publisher's name"};

/// Whether it is a standby that does not say which name it stood by for. It is made to quote that name's claim instead.
inline bool is_known_only_by_its_claim(const Account* account, const wire::Open& open) {
  return account && open.is_standby && !open.resuming && !open.takes_receipts;
}

/// `present` is the claim of the name that it would now open.
inline bool has_stood_by_for_another_name(const Account* account, const wire::Open& open, wire::Claim present) {
  return is_known_only_by_its_claim(account, open) && account->tenant.has_renamed_publishers &&
         wire::is_held(open.claim) && (!wire::is_held(present) || wire::are_of_different_lives(open.claim, present));
}

}  // namespace weir
