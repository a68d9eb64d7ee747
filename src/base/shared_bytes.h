#pragma once

#include <string>

#include "base/buffer.h"

namespace weir {

/// A view that may also keep its bytes alive, so that they can be held or queued without a copy. With no owner it is
/// only a view. Bytes that have an owner never change, and any thread may be the last to drop it.
struct SharedBytes : Bytes {
  SharedBytes() = default;
  SharedBytes(Bytes bytes) : Bytes(bytes) {}               // NOLINT(google-explicit-constructor)
  SharedBytes(const std::string& bytes) : Bytes(bytes) {}  // NOLINT(google-explicit-constructor)
  SharedBytes(Bytes bytes, std::shared_ptr<const void> owner) : Bytes(bytes), owner(std::move(owner)) {}

  /// The same bytes with an owner. They are copied only if they have none.
  SharedBytes owned() const {
    if (owner || empty()) return *this;
    auto copy = std::make_shared_for_overwrite<char[]>(size());
    std::memcpy(copy.get(), data(), size());
    const Bytes copied(copy.get(), size());
    return {copied, std::move(copy)};
  }

  std::shared_ptr<const void> owner;
};

}  // namespace weir
