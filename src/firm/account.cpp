#include "firm/account.h"

#include "firm/credential.h"

namespace weir {

bool Account::owns_session(std::string_view session) const { return session.substr(0, session.find('/')) == name; }

Result<std::string> Account::publisher_name(std::string_view own_name) const {
  if (!firm.rights.public_names) return pseudonym(firm.pseudonym_key, session_name(own_name));
  if (own_name.starts_with(kPseudonymMark)) return Error{Code::invalid_name, "a public name cannot start with ~"};
  return std::string(own_name);
}

bool Account::spend_change(Instant now) {
  if (firm.quotas.changes_per_second == 0) return true;
  const Instant paid_until =
      std::max(changes_paid_until, now) + Duration(1s) / Duration::rep(firm.quotas.changes_per_second);
  if (paid_until > now + 1s) return false;
  changes_paid_until = paid_until;
  return true;
}

}  // namespace weir
