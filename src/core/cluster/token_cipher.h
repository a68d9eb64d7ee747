#pragma once

#include <span>

#include "core/cluster/context.h"

struct evp_cipher_ctx_st;

namespace weir {

/// Turns numbers into a token that a client keeps for the brokers, and back. Offsets would tell a tenant how much
/// others publish, and forged ones would mislead a replay that others share, or tell them of a loss. So they are
/// encrypted and authenticated, with AES-SIV, under a key that every broker derives from the operator's hash.
///
/// A copy of the cluster has a key of its own, and its tokens begin with its branch (see Membership::branches). It
/// reads its ancestors' tokens, but they cannot read its own. So nothing that happens in a drill is evidence in the
/// original.
class TokenCipher {
 public:
  /// A token is good only for the purpose for which it was made.
  TokenCipher(const Context& context, std::string purpose) : context_(context), purpose_(std::move(purpose)) {}

  /// The token is empty if none can be made.
  std::string encrypt(std::span<const std::uint64_t> numbers) const;
  /// Returns false unless a broker of this cluster made the token, from just so many numbers.
  bool decrypt(Bytes token, std::span<std::uint64_t> numbers) const;
  /// Whether it has the form of a token of so many numbers, from a copy of the cluster that is no ancestor of this one.
  /// Anybody can forge that, so it may count only against whoever brings it.
  bool is_of_another_branch(Bytes token, std::size_t numbers) const;

 private:
  using State = std::shared_ptr<evp_cipher_ctx_st>;
  /// Setting a key up costs three times as much as using it, so the last is kept.
  struct Key {
    std::string secret;
    State unused;
  };

  /// The branch is empty for the original. Returns null if OpenSSL is configured without this cipher.
  State begin_cipher(Bytes branch, bool encrypts) const;

  const Context& context_;
  const std::string purpose_;
  mutable Key for_encrypting_, for_decrypting_;
};

}  // namespace weir
