#pragma once

#include <span>

#include "core/cluster/context.h"

namespace weir {

/// Turns numbers into a token that a client keeps for the brokers, and back. Offsets would tell a tenant how much
/// others publish, and forged ones would mislead a replay that others share, or tell them of a loss. So they are
/// encrypted and authenticated, with AES-SIV, under a key that every broker derives from the operator's hash.
class TokenCipher {
 public:
  /// A token is good only for the purpose for which it was made.
  TokenCipher(const Context& context, std::string purpose) : context_(context), purpose_(std::move(purpose)) {}

  /// The token is empty if none can be made.
  std::string encrypt(std::span<const std::uint64_t> numbers) const;
  /// Returns false unless a broker of this cluster made the token, from just so many numbers.
  bool decrypt(Bytes token, std::span<std::uint64_t> numbers) const;

 private:
  const Context& context_;
  const std::string purpose_;
};

}  // namespace weir
