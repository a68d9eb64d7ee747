#include "core/broker/tenant_admin.h"

#include <boost/json.hpp>

#include "core/tenant/credential.h"

namespace weir {
namespace {

namespace json = boost::json;

constexpr std::size_t kMostCredentials = 16, kMostRevokedIds = 64;
constexpr std::int64_t kLargestQuota = 1'000'000'000;

const Error kUnreachable{Code::unavailable, "etcd did not answer"};

constexpr std::pair<std::string_view, bool Rights::*> kRights[] = {{"publish", &Rights::publish},
                                                                   {"subscribe", &Rights::subscribe},
                                                                   {"administer", &Rights::administer},
                                                                   {"monitor", &Rights::monitor},
                                                                   {"public-names", &Rights::public_names}};

/// Returns the name of each quota, and a pointer to it.
template <class MaybeConstQuotas>
auto quota_fields(MaybeConstQuotas& quotas) {
  std::vector list{std::pair(std::string_view("changes_per_second"), &quotas.changes_per_second),
                   std::pair(std::string_view("events_per_second"), &quotas.publishing.events),
                   std::pair(std::string_view("event_bytes_per_second"), &quotas.publishing.bytes),
                   std::pair(std::string_view("lookups_per_second"), &quotas.lookups_per_second),
                   std::pair(std::string_view("lag_seconds"), &quotas.lag_seconds)};
  for (const Resource& resource : kResources) list.emplace_back(resource.key, &(quotas.most.*resource.amount));
  return list;
}

Error invalid(std::string why) { return {Code::invalid_request, std::move(why)}; }

std::string text_field(const json::object& request, std::string_view field) {
  const json::value* value = request.if_contains(field);
  return value && value->is_string() ? std::string(value->get_string()) : "";
}

json::object describe(const Account& account) {
  const Tenant& tenant = account.tenant;
  json::array rights, credentials;
  for (const auto& [name, right] : kRights)
    if (tenant.rights.*right) rights.emplace_back(name);
  for (const std::string& hash : tenant.hashes) credentials.emplace_back(credential_id(hash));
  json::object fields{{"name", account.name}, {"entitlement", tenant.entitlement}};
  if (const auto offered = Restriction::parse(tenant.entitlement); !offered)
    fields["entitlement_problem"] = offered.error().message;
  fields["credentials"] = std::move(credentials);
  fields["rights"] = std::move(rights);
  for (const auto& [name, quota] : quota_fields(tenant.quotas)) fields[name] = *quota;
  json::object used;
  for (const auto& [amount, key, noun] : kResources)
    if (tenant.quotas.most.*amount) used[key] = account.usage_here().*amount + account.elsewhere.*amount;
  fields["used"] = std::move(used);
  return fields;
}

Error set_rights(Rights& rights, const json::value& names) {
  if (!names.is_array()) return invalid("rights must be a list");
  rights = {};
  for (const json::value& name : names.get_array()) {
    const auto known = std::ranges::find_if(
        kRights, [&](const auto& right) { return name.is_string() && name.get_string() == right.first; });
    if (known == std::end(kRights)) return invalid("there is no right called " + json::serialize(name));
    rights.*known->second = true;
  }
  return {};
}

/// What the request does not mention stays as it is.
Error set_terms(Tenant& tenant, const json::object& request) {
  for (const auto& [name, quota] : quota_fields(tenant.quotas)) {
    const json::value* value = request.if_contains(name);
    if (!value) continue;
    if (!value->is_int64() || value->get_int64() < 0 || value->get_int64() > kLargestQuota)
      return invalid(std::string(name) + " must be a whole number from 0 to 1,000,000,000");
    *quota = value->get_int64();
  }
  if (const json::value* entitlement = request.if_contains("entitlement")) {
    if (!entitlement->is_string()) return invalid("an entitlement must be a selector");
    tenant.entitlement = entitlement->get_string();
  }
  return request.contains("rights") ? set_rights(tenant.rights, request.at("rights")) : Error{};
}

/// No method recognises every wider selector, so sessions are ended only if the order says so.
Error change_terms(Tenant& tenant, const json::object& request) {
  const std::string before = tenant.entitlement;
  const bool had_public_names = tenant.rights.public_names;
  if (Error error = set_terms(tenant, request); error.code != Code::ok) return error;
  tenant.has_renamed_publishers |= tenant.rights.public_names != had_public_names;
  const json::value* ends_sessions = request.if_contains("end_sessions");
  if (tenant.entitlement == before || (ends_sessions && *ends_sessions == true)) return {};
  if (const auto parsed = Restriction::parse(tenant.entitlement); !parsed) return parsed.error();
  if (is_widening(before, tenant.entitlement)) return {};
  return invalid(
      "nothing was changed: the new entitlement may reject events that the present one admits, so it would end all the "
      "tenant's sessions, and drop their filters and the events that they are owed. Give --end-sessions if that is "
      "meant. To widen it, write the present text followed by OR");
}

Error add_credential(Tenant& tenant, const std::string& hash) {
  if (!is_hash(hash)) return invalid("hash must be a credential's SHA-256, in hexadecimal");
  if (std::ranges::count(tenant.hashes, hash)) return {};  // The same request, sent again.
  if (tenant.hashes.size() == kMostCredentials) return invalid("the tenant has too many credentials: revoke some");
  tenant.hashes.push_back(hash);
  return {};
}

Error add(Tenant& tenant, Directory::Revision revision, const json::object& request) {
  const std::string key = text_field(request, "pseudonym_key");
  if (!is_hash(key)) return invalid("pseudonym_key must be 64 random hexadecimal digits");
  if (tenant.is_deleted)
    tenant = {
        .entitlement_version = tenant.entitlement_version + 1, .deletions = tenant.deletions, .added_after = revision};
  // The key is random, so finding it there means that this very request has been carried out before.
  if (!tenant.pseudonym_key.empty())
    return tenant.pseudonym_key == key ? Error{} : invalid("that tenant exists already");
  tenant.pseudonym_key = key;
  tenant.quotas = kDefaultQuotas;
  if (Error error = set_terms(tenant, request); error.code != Code::ok) return error;
  return add_credential(tenant, text_field(request, "hash"));
}

/// A revocation may be repeated until every broker has confirmed it, but a mistyped id must not pass for that.
/// With "checked", the sender has seen a dry run succeed, so a credential that is missing has been revoked since.
Error revoke(Tenant& tenant, const json::object& request) {
  const std::string id = text_field(request, "id");
  if (!id.empty() && id.size() != kIdLetters) return invalid("a credential's id has 8 digits");
  const auto is_meant = [&](const std::string& hash) { return hash.starts_with(id); };
  std::vector<std::string>& revoked = tenant.revoked_ids;
  for (const std::string& hash : tenant.hashes)
    if (is_meant(hash)) revoked.push_back(credential_id(hash));
  std::erase_if(tenant.hashes, is_meant);
  while (revoked.size() > kMostRevokedIds) revoked.erase(revoked.begin());
  if (id.empty() || std::ranges::count(revoked, id) || request.contains("checked")) return {};
  return invalid("the tenant has no credential " + id);
}

/// The sender has revoked the tenant's credentials, and then deleted its sessions.
Error mark_deleted(Tenant& tenant) {
  if (!tenant.hashes.empty()) return {Code::conflict, "the tenant has just been given a credential"};
  if (!tenant.is_deleted) ++tenant.deletions;
  tenant.is_deleted = true;
  return {};
}

Error apply(Tenant& tenant, Directory::Revision revision, const json::object& request) {
  const std::string action = text_field(request, "action");
  if (action == "add") return add(tenant, revision, request);
  if (action == "delete" && !tenant.pseudonym_key.empty()) return mark_deleted(tenant);
  if (tenant.pseudonym_key.empty() || tenant.is_deleted)
    return {Code::invalid_name, "there is no tenant named " + text_field(request, "name")};
  if (action == "set") return change_terms(tenant, request);
  if (action == "issue") return add_credential(tenant, text_field(request, "hash"));
  return action == "revoke" ? revoke(tenant, request) : invalid("unknown action: " + action);
}

Directory::Revision revision_of(const Accounts& accounts, const std::string& name) {
  const auto known = accounts.find(name);
  return known == accounts.end() ? 0 : known->second.revision;
}

}  // namespace

bool needs_offsets(const json::object& request, const Accounts& accounts) {
  const auto known = accounts.find(text_field(request, "name"));
  return known != accounts.end() && request.contains("entitlement") && !request.contains("dry_run") &&
         may_admit_more(known->second.tenant.entitlement, text_field(request, "entitlement"));
}

void administer_tenants(const json::object& request, TenantRegistry& tenants, const Accounts& accounts,
                        const std::function<Moment()>& now, const std::vector<Offset>& offsets,
                        const std::vector<Offset>& trimmed, std::function<void(Result<json::object>)> reply) {
  const std::string action = text_field(request, "action"), name = text_field(request, "name");
  if (action == "list") {
    return tenants.learn_of_all([&accounts, reply](bool reached) {
      if (!reached) return reply(kUnreachable);
      json::array all;
      for (const auto& [_, account] : accounts)
        if (!account.tenant.is_deleted) all.push_back(describe(account));
      reply(json::object{{"tenants", std::move(all)}});
    });
  }
  if (!is_tenant_name(name))
    return reply(Error{Code::invalid_name, "a tenant's name is 1 to 32 letters, digits, - and _"});
  const auto finish = [reply](const Error& error) {
    if (error.code != Code::ok) return reply(error);
    reply(json::object{});
  };
  if (action == "refresh") {
    return tenants.refresh(name, [&accounts, name, now, reply](bool reached) {
      if (!reached) return reply(kUnreachable);
      const auto known = accounts.find(name);
      reply(json::object{{"revision", revision_of(accounts, name)},
                         {"deleted", known != accounts.end() && known->second.tenant.is_deleted},
                         {"widened", known != accounts.end() && known->second.tenant.widenings_in_a_row > 0},
                         {"guards_sessions", true},
                         {"moment", now().to_json()}});
    });
  }
  const auto edit = [&accounts, request, name, now, trimmed](Tenant& tenant) {
    if (!request.contains("dry_run")) {
      Error outdated = check_revision(request, revision_of(accounts, name), "the tenant");
      if (outdated.code == Code::ok) outdated = check_moment(request, now());
      if (outdated.code == Code::ok) outdated = check_sender(request, accounts);
      if (outdated.code != Code::ok) return outdated;
    }
    forget_trimmed_widenings(tenant, trimmed);
    const Error error = apply(tenant, revision_of(accounts, name), request);
    // The order that lifts the limit would need a connection itself.
    if (name == kOperator && request.contains(kConnections.key) && tenant.quotas.most.connections != 0)
      return invalid("a limit on the operator's connections could lock it out");
    const bool is_lockout = name == kOperator && (tenant.hashes.empty() || !tenant.rights.administer);
    return error.code == Code::ok && is_lockout ? invalid("the operator must keep a credential, and administer")
                                                : error;
  };
  if (!request.contains("dry_run")) return tenants.update(name, edit, finish, offsets);
  tenants.refresh(name, [&accounts, name, edit, finish](bool reached) {
    const auto known = accounts.find(name);
    Tenant copy = known == accounts.end() ? Tenant{} : known->second.tenant;
    finish(reached ? edit(copy) : kUnreachable);
  });
}

}  // namespace weir
