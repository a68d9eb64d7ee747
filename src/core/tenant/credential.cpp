#include "core/tenant/credential.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/check.h"

namespace weir {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

constexpr std::string_view kAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
constexpr std::size_t kMostNameLetters = 32, kSecretLetters = 32, kPseudonymLetters = 16;

const unsigned char* bytes_of(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

/// Returns one letter for each byte, chosen by its low six bits.
std::string to_letters(std::span<const unsigned char> bytes) {
  std::string text;
  for (const unsigned char byte : bytes) text += kAlphabet[byte % kAlphabet.size()];
  return text;
}

}  // namespace

bool is_tenant_name(std::string_view name) {
  return !name.empty() && name.size() <= kMostNameLetters && name.find_first_not_of(kAlphabet) == name.npos;
}

std::string new_credential(std::string_view tenant) {
  std::array<unsigned char, kSecretLetters> secret;
  WEIR_CHECK(RAND_priv_bytes(secret.data(), secret.size()) == 1);
  return fmt::format("{}.{}", tenant, to_letters(secret));
}

std::string_view tenant_of(std::string_view credential) {
  const std::string_view name = credential.substr(0, credential.find('.'));
  return is_tenant_name(name) && credential.size() == name.size() + 1 + kSecretLetters ? name : std::string_view();
}

std::string hash_of(std::string_view credential) {
  Digest digest;
  WEIR_CHECK(SHA256(bytes_of(credential), credential.size(), digest.data()));
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

bool is_hash(std::string_view text) {
  return text.size() == 2 * SHA256_DIGEST_LENGTH && text.find_first_not_of("0123456789abcdef") == text.npos;
}

bool matches(std::string_view credential, std::string_view hash) {
  const std::string offered = hash_of(credential);
  return offered.size() == hash.size() && CRYPTO_memcmp(offered.data(), hash.data(), hash.size()) == 0;
}

std::string pseudonym(std::string_view key, std::string_view name) {
  Digest digest;
  WEIR_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), bytes_of(name), name.size(), digest.data(), nullptr));
  return kPseudonymMark + to_letters(std::span(digest).first(kPseudonymLetters));
}

}  // namespace weir
