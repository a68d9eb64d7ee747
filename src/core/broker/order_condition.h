#pragma once

// A refusal speaks for one copy of an order. Another copy may have acted, and the sender may give the order again, so
// these errors give only their reason and never say that the order had no effect.

#include <boost/json/object.hpp>
#include <utility>

#include "core/tenant/account.h"
#include "core/tenant/credential.h"
#include "ports/directory.h"
#include "protocol/order_lifetime.h"
#include "weir/error.h"

namespace weir {

/// An operator's order names the "revision" of `subject` that its sender had read. It holds for that revision
/// only, so that a copy which arrives late cannot undo a later order. Call this just before the change is made.
inline Error check_revision(const boost::json::object& order, Directory::Revision present, std::string_view subject) {
  const boost::json::value* seen = order.if_contains("revision");
  if (!seen) return {Code::invalid_request, "an order must quote the \"revision\" of " + std::string(subject)};
  boost::json::error_code malformed;
  const auto revision = seen->to_number<Directory::Revision>(malformed);
  if (malformed) return {Code::invalid_request, "a revision is a whole number"};
  if (revision == present) return {};
  return {Code::conflict, std::string(subject).append(" has changed since the command read it")};
}

/// The broker notes in an order who it is "by". An order may wait, and must not act once its sender has been revoked.
/// Call this just before the change is made.
inline Error check_sender(const boost::json::object& order, const Accounts& accounts) {
  const boost::json::value* by = order.if_contains("by");
  if (!by) return {};
  const Tenant& tenant = accounts.at(std::string(by->at("tenant").as_string())).tenant;
  if (std::ranges::count(tenant.hashes, std::string(by->at("credential").as_string()), credential_id) == 0)
    return {Code::unauthenticated, "the credential has been revoked"};
  return tenant.rights.administer ? Error{} : Error{Code::forbidden, "that takes the right to administer"};
}

/// A reading of the clock of one broker's process, which only that process can interpret.
struct Moment {
  std::uint64_t incarnation = 0;
  Instant time;

  boost::json::object to_json() const { return {{"incarnation", incarnation}, {"ms", time.time_since_epoch() / 1ms}}; }
};

/// An order quotes a "moment" that this broker gave its sender. It holds only for kOrderLifetime, even if no
/// revision has changed. Call this just before the change is made.
inline Error check_moment(const boost::json::object& order, const Moment& present) {
  const boost::json::value* seen = order.if_contains("moment");
  if (!seen) return {Code::invalid_request, "an order must quote a \"moment\" that this broker gave"};
  const auto field = [seen](std::string_view name) {
    boost::json::error_code ignored;
    const boost::json::value* value = seen->is_object() ? seen->get_object().if_contains(name) : nullptr;
    return value ? value->to_number<std::uint64_t>(ignored) : 0;
  };
  const std::uint64_t age_ms = present.time.time_since_epoch() / 1ms - field("ms");
  if (field("incarnation") == present.incarnation && std::cmp_less(age_ms, kOrderLifetime / 1ms)) return {};
  return {Code::conflict, "the order took too long to arrive"};
}

}  // namespace weir
