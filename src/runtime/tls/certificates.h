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

/// An identity with which to be any of `hosts`, which are names or IP addresses, and also to call others.
/// It is good for two years.
Result<Identity> issue(const Identity& authority, const std::string& name, const std::vector<std::string>& hosts);

}  // namespace weir::tls
