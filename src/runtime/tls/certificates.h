#pragma once

#include <string>
#include <vector>

#include "weir/error.h"

namespace weir::tls {

/// A certificate and its private key, as PEM text.
struct Identity {
  std::string certificate, key;
};

/// A new authority, good for ten years.
Identity make_authority(const std::string& name);

/// Issues a certificate that is valid for two years, both for a TLS client and for a server at any of `hosts`, which
/// are names or IP addresses.
Result<Identity> issue(const Identity& authority, const std::string& name, const std::vector<std::string>& hosts);

}  // namespace weir::tls
