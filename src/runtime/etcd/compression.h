#pragma once

#include <string>
#include <string_view>

// Large values are kept compressed in etcd, because it sends a value that changes to every broker that watches it. The
// membership of 1,000 brokers shrinks to a tenth.

namespace weir::etcd {

/// Returns a short value as it is.
std::string compressed(std::string_view value);
/// Returns anything that compressed() did not make as it is.
std::string decompressed(std::string stored);

}  // namespace weir::etcd
