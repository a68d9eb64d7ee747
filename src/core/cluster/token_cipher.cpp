#include "core/cluster/token_cipher.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "base/check.h"

namespace weir {
namespace {

constexpr int kTagBytes = 16;
constexpr std::size_t kBranchBytes = sizeof(std::uint64_t);

using CipherContext = std::shared_ptr<EVP_CIPHER_CTX>;

Bytes bytes_of(const std::uint64_t& branch) { return {reinterpret_cast<const char*>(&branch), kBranchBytes}; }

Bytes branch_of(Bytes token, std::size_t numbers) {
  const bool has_branch = token.size() == kBranchBytes + kTagBytes + numbers * sizeof(std::uint64_t);
  return token.substr(0, has_branch ? kBranchBytes : 0);
}

CipherContext cipher_for(const std::string& secret, bool encrypts) {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-SIV", nullptr);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> key{};
  WEIR_CHECK(SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), key.data()));
  CipherContext state(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  if (!state || !cipher || !EVP_CipherInit_ex2(state.get(), cipher, key.data(), nullptr, encrypts, nullptr))
    state.reset();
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

TokenCipher::State TokenCipher::begin_cipher(Bytes branch, bool encrypts) const {
  std::string secret =
      fmt::format("{} {} {}{}", purpose_, context_.cluster.membership.identity, context_.tenants.operator_hash, branch);
  Key& key = encrypts ? for_encrypting_ : for_decrypting_;
  if (key.secret != secret) {
    key.unused = cipher_for(secret, encrypts);
    key.secret = std::move(secret);
  }
  if (!key.unused) return nullptr;
  State state(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  WEIR_CHECK(state && EVP_CIPHER_CTX_copy(state.get(), key.unused.get()));
  return state;
}

std::string TokenCipher::encrypt(std::span<const std::uint64_t> numbers) const {
  const std::vector<std::uint64_t>& branches = context_.cluster.membership.branches;
  const Bytes branch = branches.empty() ? Bytes() : bytes_of(branches.back());
  const CipherContext state = begin_cipher(branch, /*encrypts=*/true);
  if (!state) return {};
  std::string token(branch);
  token.resize(branch.size() + kTagBytes + numbers.size_bytes());
  char* const tag = token.data() + branch.size();
  WEIR_CHECK(run_cipher(state, numbers.data(), numbers.size_bytes(), tag + kTagBytes));
  WEIR_CHECK(EVP_CIPHER_CTX_ctrl(state.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag));
  return token;
}

bool TokenCipher::decrypt(Bytes token, std::span<std::uint64_t> numbers) const {
  if (is_of_another_branch(token, numbers.size())) return false;
  const Bytes branch = branch_of(token, numbers.size());
  token.remove_prefix(branch.size());
  if (token.size() != kTagBytes + numbers.size_bytes()) return false;
  std::string tag(token.substr(0, kTagBytes));
  const CipherContext state = begin_cipher(branch, /*encrypts=*/false);
  return state && EVP_CIPHER_CTX_ctrl(state.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) &&
         run_cipher(state, token.data() + kTagBytes, numbers.size_bytes(), numbers.data());
}

bool TokenCipher::is_of_another_branch(Bytes token, std::size_t numbers) const {
  const Bytes branch = branch_of(token, numbers);
  return !branch.empty() && std::ranges::count(context_.cluster.membership.branches, branch, bytes_of) == 0;
}

}  // namespace weir
