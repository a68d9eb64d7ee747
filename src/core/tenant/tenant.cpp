#include "core/tenant/tenant.h"

#include "protocol/client/opening.h"

namespace weir {

bool SessionScope::has(std::string_view session) const {
  const auto matches = [session](std::string_view pattern) {
    return pattern.ends_with('*') ? session.starts_with(pattern.substr(0, pattern.size() - 1)) : session == pattern;
  };
  return patterns.empty() || (!session.starts_with(wire::kTemporaryMark) && std::ranges::any_of(patterns, matches));
}

bool SessionScope::allows(std::string_view session) const {
  return session.starts_with(wire::kTemporaryMark) || has(session);
}

const CredentialTerms& CredentialTerms::none() {
  static const CredentialTerms kNone;
  return kNone;
}

}  // namespace weir
