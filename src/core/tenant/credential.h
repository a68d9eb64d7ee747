#pragma once

// A credential is TENANT.SECRET. Only its hash is ever stored. The secret is 192 random bits, so there is nothing to
// guess and no need for a slow hash.

#include <string>
#include <string_view>

namespace weir {

/// 1 to 32 letters, digits, '-' and '_'.
bool is_tenant_name(std::string_view name);

/// Draws on the system's randomness, so it is not for protocol code.
std::string new_credential(std::string_view tenant);

/// Empty if that is no credential.
std::string_view tenant_of(std::string_view credential);

/// SHA-256, in hexadecimal.
std::string hash_of(std::string_view credential);
bool is_hash(std::string_view text);

/// Takes as long however nearly it matches.
bool matches(std::string_view credential, std::string_view hash);

inline constexpr char kPseudonymMark = '~';

/// Stands for `name`, and tells nothing of it to those without the `key`.
std::string pseudonym(std::string_view key, std::string_view name);

}  // namespace weir
