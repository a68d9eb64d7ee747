#pragma once

#include "ports/store.h"

namespace weir {

/// A directory revision has the generation in its high bits and etcd's revision in these low ones.
inline constexpr int kStoreRevisionBits = 48;
constexpr std::uint64_t generation_of(std::uint64_t directory_revision) {
  return directory_revision >> kStoreRevisionBits;
}

/// The newest write to etcd that a broker knows of, from etcd itself or from a peer. An etcd that lacks it has been
/// rolled back.
struct KnownWrite {
  static constexpr int kFieldNumbers[] = {1, 2};
  /// How many times etcd's contents have been rebuilt. Revisions can be compared only within one generation.
  std::uint64_t generation = 0;
  Store::WriteId write;

  friend bool operator==(const KnownWrite&, const KnownWrite&) = default;
};

}  // namespace weir
