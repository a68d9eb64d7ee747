#pragma once

// A credential is TENANT.SECRET. Only its hash is ever stored. The secret is 192 random bits, so there is nothing to
// guess and no need for a slow hash.

#include <string>
#include <string_view>

namespace weir {

/// A tenant's name is 1 to 32 letters, digits, '-' and '_'.
bool is_tenant_name(std::string_view name);

/// It uses the system's random numbers, so code that the simulator runs must not call it.
std::string new_credential(std::string_view tenant);

/// Returns the tenant's name, or an empty view if the text is not a well-formed credential.
std::string_view tenant_of(std::string_view credential);

/// SHA-256, in hexadecimal.
std::string hash_of(std::string_view credential);
bool is_hash(std::string_view text);

/// The comparison takes constant time.
bool matches(std::string_view credential, std::string_view hash);

inline constexpr char kPseudonymMark = '~';

/// Returns a keyed hash that replaces `name`, and reveals nothing about it to anyone without the `key`.
std::string pseudonym(std::string_view key, std::string_view name);

/// Operators know a credential by the start of its hash.
inline constexpr std::size_t kIdLetters = 8;
inline std::string credential_id(std::string_view hash) { return std::string(hash.substr(0, kIdLetters)); }
/// For the name of a session that cannot outlive the credential. See core/cluster/session_owner.h.
inline std::string credential_suffix(std::string_view hash) { return '-' + credential_id(hash); }

}  // namespace weir
