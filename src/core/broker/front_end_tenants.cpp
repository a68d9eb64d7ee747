// The front end of a secure cluster: who may come in, and under what names.

#include "base/check.h"
#include "core/broker/front_end.h"
#include "core/tenant/credential.h"

namespace weir {

void FrontEnd::identify(ConnectionId connection, Visitor& visitor, std::string_view credential) {
  if (Account* account = tenants_->recognise(credential)) return let_in(connection, visitor, *account, credential);
  network_.pause_input(connection, true);
  tenants_->check(std::string(credential), [=, this, credential = std::string(credential)](Result<Account*> account) {
    const auto found = visitors_.find(connection);
    if (found == visitors_.end()) return;
    if (!account) return turn_away(connection, account.error());
    network_.pause_input(connection, false);
    let_in(connection, found->second, **account, credential);
  });
}

void FrontEnd::let_in(ConnectionId connection, Visitor& visitor, Account& account, std::string_view credential) {
  WEIR_CHECK(!visitor.has_greeted && !visitor.account);
  // A forwarded connection is counted by the broker at its far end.
  if (!visitor.is_forwarded() && !context_.tenants.accounts.has_room(account, kConnections, 1, context_.clock.now)) {
    Error why = account.refusal(kConnections);
    // The count from elsewhere may include this very client, at the broker that it is leaving. So let it try again.
    if (account.here.connections < account.tenant.quotas.most.connections) why.code = Code::unavailable;
    return turn_away(connection, why);
  }
  // Operators must be able to see what is wrong. A tenant that is shed for its filters' work may come in to delete
  // them.
  const LoadShedder::Shed* shed = context_.tenants.shedder.find(account.name);
  if (shed && shed->stage == LoadShedder::Stage::unloaded && shed->cause == LoadShedder::Cause::memory &&
      !account.tenant.rights.administer)
    return hang_up(connection, {Code::unavailable, shed->reason()});
  visitor.account = &account;
  visitor.credential_hash = hash_of(credential);
  if (visitor.is_forwarded()) return pass_on(connection, visitor, credential);
  ++account.here.connections;
  context_.tenants.accounts.have_news = true;
  welcome(connection, visitor);
}

void FrontEnd::turn_away(ConnectionId connection, const Error& why) {
  context_.telemetry.notice("client_turned_away", why.message);
  hang_up(connection, why);
}

/// Clients whose rights or entitlement have changed are only sent round again, so that there is one place, their way
/// in, where each rule is applied.
void FrontEnd::on_tenant_changed(const Account& account, const Tenant& before) {
  context_.telemetry.notice("tenant_changed", account.name);
  const Tenant& tenant = account.tenant;
  const bool terms_changed = tenant.rights != before.rights || tenant.entitlement_version != before.entitlement_version;
  std::map<ConnectionId, Error> to_cut;
  for (const auto& [connection, visitor] : visitors_) {
    if (visitor.account != &account) continue;
    if (std::ranges::count(tenant.hashes, visitor.credential_hash) == 0)
      to_cut[connection] = {Code::unauthenticated, "the credential has been revoked"};
    else if (terms_changed)
      to_cut[connection] = {Code::unavailable, "the tenant's rights or entitlement have changed"};
  }
  for (const auto& [connection, why] : to_cut) hang_up(connection, why);
}

Result<std::string> FrontEnd::name_for(const Account& account, const wire::Open& open) {
  const Rights& rights = account.tenant.rights;
  if (open.role == wire::Role::publisher) {
    if (!rights.publish) return Error{Code::forbidden, account.name + " has no right to publish"};
    return account.publisher_name(open.name);
  }
  // An administrator may delete TENANT/NAME, but not even an administrator may open it.
  if (open.erase && rights.administer && open.name.find('/') != open.name.npos) return std::string(open.name);
  if (!rights.subscribe) return Error{Code::forbidden, account.name + " has no right to subscribe"};
  return account.session_name(open.name);
}

}  // namespace weir
