#pragma once

#include <map>

#include "core/cluster/context.h"
#include "core/edge/sessions/offset_vector.h"

namespace weir {

/// Turns offsets into the token of a wire::Position, and back. Offsets would tell a tenant how much others publish, and
/// a forged one would mislead a replay that others share. So they are encrypted and authenticated, with AES-SIV, under
/// a key that every broker derives from the operator's hash.
class PositionCipher {
 public:
  explicit PositionCipher(const Context& context) : context_(context) {}

  /// The token is empty if none can be made, as for a very large number of streams.
  std::string encrypt(const Offsets& offsets) const;
  /// Returns null unless a broker of this cluster made the token.
  OffsetVector decrypt(const std::string& token);

 private:
  const Context& context_;
  std::map<std::string, OffsetVector> recent_;  ///< The sessions of a takeover bring only a few different tokens.
};

}  // namespace weir
