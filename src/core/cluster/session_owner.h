#pragma once

// The STOMP gateway and the console run inside a broker, and nobody can resume their temporary sessions once its
// process has ended. Such a session's name therefore ends with its owner, as in
// "~sub-835c52b16ce6@c1.9f3e61d2a07b44c5". Nor can the gateway delete one once its client's credential is revoked, so
// it puts that credential's id before the owner.

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "core/cluster/incarnation.h"
#include "core/cluster/membership.h"
#include "core/tenant/credential.h"
#include "core/tenant/tenant.h"

namespace weir {

/// Empty if the broker's name cannot be part of a session's. Its sessions are then left to their time limit.
inline std::string owner_suffix(std::string_view broker, std::uint64_t incarnation) {
  constexpr std::size_t kLongestBrokerName = 64;
  const auto is_allowed = [](char letter) { return letter > ' ' && letter <= '~' && letter != '@' && letter != '/'; };
  if (broker.size() > kLongestBrokerName || !std::ranges::all_of(broker, is_allowed)) return {};
  return fmt::format("@{}.{:016x}", broker, incarnation);
}

/// The process that a temporary session's name ends with, if there is one.
inline std::optional<Incarnation> owner_named_in(std::string_view session, const Membership& membership) {
  const std::size_t at = session.rfind('@'), dot = session.rfind('.');
  if (at == session.npos || dot == session.npos || dot < at) return std::nullopt;
  const std::string_view broker = session.substr(at + 1, dot - at - 1), digits = session.substr(dot + 1);
  Incarnation owner{membership.find(broker)};
  std::from_chars(digits.data(), digits.data() + digits.size(), owner.number, 16);
  if (owner.broker == kNoBroker || session.substr(at) != owner_suffix(broker, owner.number)) return std::nullopt;
  return owner;
}

/// Whether the owner of a temporary session can neither resume nor delete it any more.
inline bool is_owner_locked_out(std::string_view session, const Tenant& tenant) {
  if (!tenant.rights.subscribe) return true;
  const std::string_view before_owner = session.substr(0, session.rfind('@'));
  const auto is_named = [&](const std::string& id) { return before_owner.ends_with(credential_suffix(id)); };
  return std::ranges::any_of(tenant.revoked_ids, is_named) && std::ranges::none_of(tenant.hashes, is_named);
}

}  // namespace weir
