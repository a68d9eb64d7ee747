#include "core/broker/tenant_admin.h"

#include <boost/json.hpp>

#include "base/text.h"
#include "core/tenant/credential.h"
#include "protocol/client/opening.h"

namespace weir {
namespace {

namespace json = boost::json;

constexpr std::size_t kMostCredentials = 16, kMostRevokedIds = 64, kMostLabelBytes = 64, kMostPatterns = 16;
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

json::object describe(const CredentialTerms& terms, Duration time_of_day) {
  json::object fields;
  if (!terms.label.empty()) fields["label"] = terms.label;
  if (terms.expires_unix != 0)
    fields.insert({{"expires_unix", terms.expires_unix}, {"expired", terms.has_expired(time_of_day)}});
  if (const auto& patterns = terms.scope.patterns; !patterns.empty())
    fields["scope"] = json::array(patterns.begin(), patterns.end());
  return fields;
}

json::object describe(const Account& account, bool awaits_confirmation, Duration time_of_day) {
  const Tenant& tenant = account.tenant;
  json::array rights, credentials;
  for (const auto& [name, right] : kRights)
    if (tenant.rights.*right) rights.emplace_back(name);
  for (const std::string& hash : tenant.hashes) credentials.emplace_back(credential_id(hash));
  json::object fields{{"name", account.name}, {"entitlement", tenant.entitlement}, {"confirmed", !awaits_confirmation}};
  if (const auto offered = Restriction::parse(tenant.entitlement); !offered)
    fields["entitlement_problem"] = offered.error().message;
  fields["credentials"] = std::move(credentials);
  json::object& all_terms = fields["credential_terms"].emplace_object();
  for (const CredentialTerms& terms : tenant.credential_terms)
    all_terms[credential_id(terms.hash)] = describe(terms, time_of_day);
  fields["may_publish"] = tenant.publish_filter;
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
  if (const json::value* filter = request.if_contains("may_publish")) {
    if (!filter->is_string()) return invalid("may_publish must be a selector");
    if (const auto parsed = Restriction::parse(filter->get_string()); !parsed) return parsed.error();
    tenant.publish_filter = filter->get_string();
  }
  return request.contains("rights") ? set_rights(tenant.rights, request.at("rights")) : Error{};
}

/// No method recognises every wider selector, so sessions are ended only if the order says so.
Error change_terms(Tenant& tenant, const json::object& request) {
  const std::string before = tenant.entitlement;
  if (Error error = set_terms(tenant, request); error.code != Code::ok) return error;
  const json::value* ends_sessions = request.if_contains("end_sessions");
  if (tenant.entitlement == before || (ends_sessions && *ends_sessions == true)) return {};
  if (const auto parsed = Restriction::parse(tenant.entitlement); !parsed) return parsed.error();
  if (is_widening(before, tenant.entitlement)) return {};
  return invalid(
      "nothing was changed: the new entitlement may reject events that the present one admits, so it would end all the "
      "tenant's sessions, and drop their filters and the events that they are owed. Give --end-sessions if that is "
      "meant. To widen it, write the present text followed by OR");
}

bool is_session_pattern(const json::value& pattern) {
  if (!pattern.is_string()) return false;
  const std::string_view text = pattern.get_string();
  return !text.empty() && text.size() <= wire::kMaxNameBytes && !text.starts_with(wire::kTemporaryMark) &&
         text.substr(0, text.size() - 1).find('*') == text.npos &&
         std::ranges::all_of(text, [](char letter) { return letter > ' ' && letter <= '~'; });
}

Result<CredentialTerms> read_credential_terms(const json::object& request, Duration time_of_day) {
  CredentialTerms terms{text_field(request, "hash"), text_field(request, "label")};
  if (terms.label.size() > kMostLabelBytes || printable(terms.label) != terms.label)
    return invalid("a label is at most 64 bytes of printable text");
  if (const json::value* expiry = request.if_contains("expires_unix")) {
    if (!expiry->is_int64() || expiry->get_int64() <= time_of_day / 1s)
      return invalid("the credential would have expired already, by this broker's clock");
    terms.expires_unix = expiry->get_int64();
  }
  const json::value* scope = request.if_contains("scope");
  if (!scope) return terms;
  const json::array* patterns = scope->if_array();
  if (!patterns || patterns->empty() || patterns->size() > kMostPatterns ||
      !std::ranges::all_of(*patterns, is_session_pattern))
    return invalid("a scope has up to 16 names of sessions, each of which may end with an asterisk, as gui-* does");
  for (const json::value& pattern : *patterns) terms.scope.patterns.emplace_back(pattern.get_string());
  return terms;
}

void remove_credentials(Tenant& tenant, const std::function<bool(const std::string& hash)>& is_meant) {
  std::vector<std::string>& revoked = tenant.revoked_ids;
  for (const std::string& hash : tenant.hashes)
    if (is_meant(hash)) revoked.push_back(credential_id(hash));
  std::erase_if(tenant.hashes, is_meant);
  std::erase_if(tenant.credential_terms,
                [&](const CredentialTerms& terms) { return !std::ranges::count(tenant.hashes, terms.hash); });
  while (revoked.size() > kMostRevokedIds) revoked.erase(revoked.begin());
}

Error add_credential(Tenant& tenant, const json::object& request, Duration time_of_day) {
  const std::string hash = text_field(request, "hash");
  if (!is_hash(hash)) return invalid("hash must be a credential's SHA-256, in hexadecimal");
  if (std::ranges::count(tenant.hashes, hash)) return {};  // The same request, sent again.
  const Result<CredentialTerms> terms = read_credential_terms(request, time_of_day);
  if (!terms) return terms.error();
  remove_credentials(tenant, [&](const std::string& held) { return tenant.terms_of(held).has_expired(time_of_day); });
  if (tenant.hashes.size() == kMostCredentials) return invalid("the tenant has too many credentials: revoke some");
  tenant.hashes.push_back(hash);
  if (!terms->label.empty() || terms->expires_unix != 0 || !terms->scope.patterns.empty())
    tenant.credential_terms.push_back(*terms);
  return {};
}

bool has_lasting_administrator(const Tenant& tenant) {
  return std::ranges::any_of(tenant.hashes, [&](const std::string& hash) {
    const CredentialTerms& terms = tenant.terms_of(hash);
    return terms.expires_unix == 0 && terms.scope.limit(tenant.rights).administer;
  });
}

Error add(Tenant& tenant, Directory::Revision revision, std::uint64_t timeline, Duration time_of_day,
          const json::object& request) {
  const std::string key = text_field(request, "pseudonym_key");
  if (!is_hash(key)) return invalid("pseudonym_key must be 64 random hexadecimal digits");
  if (tenant.is_deleted)
    tenant = {.entitlement_version = tenant.entitlement_version + 1,
              .deletions = tenant.deletions,
              .added_after = revision,
              .ownerless_dropped = std::move(tenant.ownerless_dropped)};
  // The key is random, so finding it there means that this very request has been carried out before.
  if (!tenant.pseudonym_key.empty())
    return tenant.pseudonym_key == key ? Error{} : invalid("that tenant exists already");
  tenant.pseudonym_key = key;
  tenant.quotas = kDefaultQuotas;
  tenant.confirmed_timeline = timeline;
  if (Error error = set_terms(tenant, request); error.code != Code::ok) return error;
  return add_credential(tenant, request, time_of_day);
}

/// A revocation may be repeated until every broker has confirmed it, but a mistyped id must not pass for that.
/// With "checked", the sender has seen a dry run succeed, so a credential that is missing has been revoked since.
Error revoke(Tenant& tenant, const json::object& request) {
  const std::string id = text_field(request, "id");
  if (!id.empty() && id.size() != kIdLetters) return invalid("a credential's id has 8 digits");
  remove_credentials(tenant, [&](const std::string& hash) { return hash.starts_with(id); });
  if (id.empty() || std::ranges::count(tenant.revoked_ids, id) || request.contains("checked")) return {};
  return invalid("the tenant has no credential " + id);
}

/// The sender has revoked the tenant's credentials, and then deleted its sessions.
Error mark_deleted(Tenant& tenant, const json::value* names) {
  if (!tenant.hashes.empty()) return {Code::conflict, "the tenant has just been given a credential"};
  if (names && !(names->is_array() && std::ranges::all_of(names->get_array(), &json::value::is_string)))
    return invalid("drop_ownerless must be a list of names");
  for (const json::value& name : names ? names->get_array() : json::array()) {
    const std::string_view publisher = name.get_string();
    if (!std::ranges::count(tenant.ownerless_dropped, publisher)) tenant.ownerless_dropped.emplace_back(publisher);
  }
  if (!tenant.is_deleted) ++tenant.deletions;
  tenant.is_deleted = true;
  return {};
}

Error apply(Tenant& tenant, Directory::Revision revision, std::uint64_t timeline, Duration time_of_day,
            const json::object& request) {
  const std::string action = text_field(request, "action");
  if (action == "add") return add(tenant, revision, timeline, time_of_day, request);
  if (action == "delete" && !tenant.pseudonym_key.empty())
    return mark_deleted(tenant, request.if_contains("drop_ownerless"));
  if (tenant.pseudonym_key.empty() || tenant.is_deleted)
    return {Code::invalid_name, "there is no tenant named " + text_field(request, "name")};
  if (action == "set") return change_terms(tenant, request);
  if (action == "confirm") {
    tenant.confirmed_timeline = std::max(tenant.confirmed_timeline, timeline);
    return {};
  }
  if (action == "issue") return add_credential(tenant, request, time_of_day);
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

void administer_tenants(const json::object& request, TenantRegistry& tenants, const Tenancy& tenancy,
                        const std::function<Moment()>& now, Duration time_of_day, const std::vector<Offset>& offsets,
                        const std::vector<Offset>& trimmed, std::function<void(Result<json::object>)> reply) {
  const Accounts& accounts = tenancy.accounts;
  const std::string action = text_field(request, "action"), name = text_field(request, "name");
  if (action == "list") {
    return tenants.learn_of_all([&tenancy, time_of_day, reply](bool reached) {
      if (!reached) return reply(kUnreachable);
      json::array all;
      for (const auto& [_, account] : tenancy.accounts)
        if (!account.tenant.is_deleted)
          all.push_back(describe(account, tenancy.awaits_confirmation(account), time_of_day));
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
                         {"guards_sessions", true},  // `weir tenant set` of 0.3.0 insists on this.
                         {"takes_terms", true},      // Version 0.3.0 would skip a credential's terms and may_publish.
                         {"moment", now().to_json()}});
    });
  }
  const auto edit = [&accounts, &tenancy, request, name, now, time_of_day, trimmed](Tenant& tenant) {
    if (!request.contains("dry_run")) {
      Error outdated = check_revision(request, revision_of(accounts, name), "the tenant");
      if (outdated.code == Code::ok) outdated = check_moment(request, now());
      if (outdated.code == Code::ok) outdated = check_sender(request, accounts);
      if (outdated.code != Code::ok) return outdated;
    }
    forget_trimmed_widenings(tenant, trimmed);
    const Error error = apply(tenant, revision_of(accounts, name), tenancy.timeline, time_of_day, request);
    // The order that lifts the limit would need a connection itself.
    if (name == kOperator && request.contains(kConnections.key) && tenant.quotas.most.connections != 0)
      return invalid("a limit on the operator's connections could lock it out");
    const bool is_lockout = name == kOperator && !has_lasting_administrator(tenant);
    return error.code == Code::ok && is_lockout
               ? invalid("the operator must keep a credential, and administer with it for good")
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
