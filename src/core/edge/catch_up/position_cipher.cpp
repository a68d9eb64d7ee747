#include "core/edge/catch_up/position_cipher.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "base/check.h"
#include "protocol/client_messages.h"

namespace weir {
namespace {

constexpr int kTagBytes = 16;

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

CipherContext begin_cipher(const Context& context, bool encrypts) {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-SIV", nullptr);
  const std::string secret =
      fmt::format("position {} {}", context.cluster.membership.identity, context.tenants.operator_hash);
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

std::string PositionCipher::encrypt(const Offsets& offsets) const {
  const std::size_t bytes = offsets.size() * sizeof(Offset);
  std::string token(kTagBytes + bytes, 0);
  const CipherContext state = begin_cipher(context_, /*encrypts=*/true);
  if (!state || token.size() > wire::kMaxPositionBytes) return {};
  WEIR_CHECK(run_cipher(state, offsets.data(), bytes, token.data() + kTagBytes));
  WEIR_CHECK(EVP_CIPHER_CTX_ctrl(state.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, token.data()));
  return token;
}

OffsetVector PositionCipher::decrypt(const std::string& token) {
  constexpr std::size_t kMostRecent = 64;
  const std::size_t streams = context_.cluster.membership.shape.streams, bytes = streams * sizeof(Offset);
  if (token.size() != kTagBytes + bytes) return nullptr;
  if (const auto found = recent_.find(token); found != recent_.end()) return found->second;
  Offsets offsets(streams);
  std::string tag = token.substr(0, kTagBytes);
  const CipherContext state = begin_cipher(context_, /*encrypts=*/false);
  if (!state || !EVP_CIPHER_CTX_ctrl(state.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) ||
      !run_cipher(state, token.data() + kTagBytes, bytes, offsets.data()))
    return nullptr;
  if (recent_.size() == kMostRecent) recent_.clear();
  return recent_[token] = offset_vector_at(std::move(offsets));
}

}  // namespace weir
