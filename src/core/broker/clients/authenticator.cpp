#include "core/broker/clients/authenticator.h"

#include "core/tenant/credential.h"

namespace weir {
namespace {

/// A client of any version shows this to its user.
std::string describe_incompatible(wire::VersionRange theirs) {
  const bool is_client_older = theirs.newest < wire::kClientVersions.oldest;
  return "this broker speaks " + wire::kClientVersions.text() + " of Weir's client protocol, and this client " +
         theirs.text() +
         (is_client_older ? "; upgrade the client, or its library, to Weir 0.3.0 or later" : "; upgrade the brokers");
}

}  // namespace

Authenticator::Authenticator(Context& context, Network& network, Directory& directory, DirectoryLimiter& limiter,
                             ConnectionTable& connections, IsDown is_down)
    : context_(context), network_(network), connections_(connections), is_down_(std::move(is_down)) {
  if (!context.tenants.is_secure()) return;
  registry_.emplace(directory, context.tenants.accounts, context.tenants.operator_hash,
                    std::bind_front(&Authenticator::on_tenant_changed, this),
                    [&limiter] { return limiter.allow_credential_check(); });
}

void Authenticator::on(ConnectionId connection, const wire::Forward& forward) {
  // A client without a valid credential must not learn which addresses are brokers. So an unknown address is replaced
  // by this broker's own id, which admit() refuses once the credential has been checked.
  const BrokerId target = connections_.proxy().broker_at(forward.address);
  // A balancer may have brought the client to the very broker that it wants.
  if (target == context_.cluster.self) return authenticate(connection, forward.hello(), kNoBroker);
  authenticate(connection, forward.hello(), target == kNoBroker ? context_.cluster.self : target);
}

void Authenticator::authenticate(ConnectionId connection, const wire::Hello& hello, BrokerId proxy_target) {
  if (hello.magic != wire::kClientMagic)
    return connections_.close_for_protocol_error(connection, "this is a broker's port for Weir's client protocol");
  if (!wire::highest_common(wire::kClientVersions, hello.versions()))
    return connections_.close_for_protocol_error(connection, describe_incompatible(hello.versions()));
  connections_.note_hello(connection, hello);
  if (!registry_) return admit(connection, {}, hello.credential, proxy_target);
  if (Account* account = registry_->recognise(hello.credential))
    return check_tenant(connection, *account, hello.credential, proxy_target);

  network_.pause_input(connection, true);
  const std::string credential(hello.credential);
  registry_->check(credential, [=, this](Result<Account*> account) {
    if (!connections_.find(connection)) return;
    if (!account) return connections_.reject(connection, account.error());
    network_.pause_input(connection, false);
    check_tenant(connection, **account, credential, proxy_target);
  });
}

void Authenticator::check_tenant(ConnectionId connection, Account& account, Bytes credential, BrokerId proxy_target) {
  if (const Error doubt = context_.tenants.check_record(account, context_.clock.now); doubt.code != Code::ok)
    return connections_.reject(connection, doubt);
  std::string hash = hash_of(credential);
  if (has_expired(account.tenant.terms_of(hash))) return connections_.reject(connection, kCredentialExpired);
  // The broker at the far end of a proxied connection applies the quota to it.
  if (proxy_target == kNoBroker && !context_.tenants.accounts.has_room(account, kConnections, 1)) {
    Error why = account.refusal(kConnections);
    // The count from other brokers may include this very client, at the broker that it is leaving, so it may retry.
    if (account.here.connections < account.tenant.quotas.most.connections) why.code = Code::unavailable;
    return connections_.reject(connection, why);
  }
  // Administrators are always admitted, because they must be able to see what is wrong. So is a tenant that was
  // unloaded for the time that its filters take, because it needs a connection to delete them.
  const LoadShedder::Shed* shed = context_.tenants.shedder.find(account.name);
  if (shed && shed->stage == LoadShedder::Stage::unloaded && shed->cause == LoadShedder::Cause::memory &&
      !account.tenant.rights.administer)
    return connections_.close(connection, {Code::unavailable, shed->reason()});
  admit(connection, {&account, std::move(hash)}, credential, proxy_target);
}

void Authenticator::admit(ConnectionId connection, ConnectionTable::Identity identity, Bytes credential,
                          BrokerId proxy_target) {
  if (proxy_target == kNoBroker) return connections_.welcome(connection, std::move(identity));
  if (proxy_target == context_.cluster.self)
    return connections_.close(connection, {Code::unavailable, "it knows of no other broker at that address"});
  if (is_down_(proxy_target))
    return connections_.close(connection, {Code::unavailable, "it cannot reach that broker either"});
  connections_.start_proxying(connection, std::move(identity), proxy_target, credential);
}

void Authenticator::close_doubtful_connections() {
  std::map<const Account*, Error> doubts;
  for (const auto& [name, account] : context_.tenants.accounts)
    if (Error doubt = context_.tenants.check_record(account, context_.clock.now); doubt.code != Code::ok)
      doubts.emplace(&account, std::move(doubt));
  if (doubts.empty()) return;
  std::vector<ConnectionId> to_close;
  for (const auto& [connection, client] : connections_.all())
    if (doubts.contains(client.identity.account)) to_close.push_back(connection);
  for (const ConnectionId connection : to_close)
    connections_.reject(connection, doubts.at(connections_.account_of(connection)));
}

bool Authenticator::has_expired(const CredentialTerms& terms) const {
  return terms.expires_unix != 0 && terms.has_expired(context_.read_time_of_day());
}

void Authenticator::close_expired_connections() {
  std::set<std::string_view> expired;
  for (const auto& [name, account] : context_.tenants.accounts)
    for (const CredentialTerms& terms : account.tenant.credential_terms)
      if (has_expired(terms)) expired.insert(terms.hash);
  // Those that had expired by the last call have been admitted nowhere since.
  const bool has_news =
      std::ranges::any_of(expired, [this](std::string_view hash) { return !expired_.contains(hash); });
  if (has_news || expired.size() != expired_.size()) expired_ = {expired.begin(), expired.end()};
  if (!has_news) return;
  std::vector<ConnectionId> to_close;
  for (const auto& [connection, client] : connections_.all())
    if (expired_.contains(client.identity.credential_hash)) to_close.push_back(connection);
  for (const ConnectionId connection : to_close) connections_.reject(connection, kCredentialExpired);
}

/// A change of rights or entitlement is not applied to open connections. Their clients are made to reconnect, so that
/// each rule needs checking in one place only: where a connection or a channel is opened. A proxied one is left to the
/// broker at its far end, which would otherwise take its client for dead.
void Authenticator::on_tenant_changed(const Account& account, const Tenant& before) {
  context_.telemetry.notice("tenant_changed", account.name);
  const Tenant& tenant = account.tenant;
  const bool terms_changed = tenant.rights != before.rights ||
                             tenant.entitlement_version != before.entitlement_version ||
                             tenant.publish_filter != before.publish_filter;
  std::map<ConnectionId, Error> to_close;
  for (const auto& [connection, client] : connections_.all()) {
    if (client.identity.account != &account) continue;
    if (std::ranges::count(tenant.hashes, client.identity.credential_hash) == 0)
      to_close[connection] = {Code::unauthenticated, "the credential has been revoked"};
    else if (terms_changed && !client.is_proxied)
      to_close[connection] = {Code::unavailable, "the tenant's rights or entitlement have changed"};
  }
  for (const auto& [connection, why] : to_close) connections_.close(connection, why);
}

}  // namespace weir
