#include "core/cluster/token_cipher.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "base/check.h"

namespace weir {
namespace {

constexpr int kTagBytes = 16;

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

CipherContext begin_cipher(const Context& context, Bytes purpose, bool encrypts) {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-SIV", nullptr);
  const std::string secret =
      fmt::format("{} {} {}", purpose, context.cluster.membership.identity, context.tenants.operator_hash);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> key{};
  WEIR_CHECK(SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), key.data()));
  CipherContext state(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  if (!state || !cipher || !EVP_CipherInit_ex2(state.get(), cipher, key.data(), nullptr, encrypts, nullptr))
    state.reset();  // OpenSSL may be configured without this cipher.
  return state;
}

bool run_cipher(const CipherContext& state, const void* from, std::size_t bytes, void* to) {
  int written = 0;
  auto* const out = static_cast<unsigned char*>(to);
  return EVP_CipherUpdate(state.get(), out, &written, static_cast<const unsigned char*>(from),
                          static_cast<int>(bytes)) &&
         EVP_CipherFinal_ex(state.get(), out + written, &written);
}

}  // namespace

std::string TokenCipher::encrypt(std::span<const std::uint64_t> numbers) const {
  std::string token(kTagBytes + numbers.size_bytes(), 0);
  const CipherContext state = begin_cipher(context_, purpose_, /*encrypts=*/true);
  if (!state) return {};
  WEIR_CHECK(run_cipher(state, numbers.data(), numbers.size_bytes(), token.data() + kTagBytes));
  WEIR_CHECK(EVP_CIPHER_CTX_ctrl(state.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, token.data()));
  return token;
}

bool TokenCipher::decrypt(Bytes token, std::span<std::uint64_t> numbers) const {
  if (token.size() != kTagBytes + numbers.size_bytes()) return false;
  std::string tag(token.substr(0, kTagBytes));
  const CipherContext state = begin_cipher(context_, purpose_, /*encrypts=*/false);
  return state && EVP_CIPHER_CTX_ctrl(state.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) &&
         run_cipher(state, token.data() + kTagBytes, numbers.size_bytes(), numbers.data());
}

}  // namespace weir
