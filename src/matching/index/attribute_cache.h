#pragma once

#include <array>

#include "matching/index/catalog.h"

namespace weir::match {

/// A direct-mapped cache of the Catalog's attributes by name, owned by the EventReader. A hit costs a few instructions
/// and one cache line. Items become stale when the catalog's version changes.
class AttributeCache {
 public:
  explicit AttributeCache(const Catalog& catalog) : catalog_(catalog) {}

  /// Returns null if no filter uses the name. It reads eight bytes even of a shorter name, which is safe because in an
  /// event a cell follows the names.
  Attribute* find(Bytes name) {
    constexpr std::size_t kWord = sizeof(std::uint64_t);
    if (name.empty() || name.size() > 2 * kWord) return catalog_.attribute(name);
    const std::size_t in_head = std::min(name.size(), kWord), spare_bits = 8 * (kWord - in_head);
    const std::uint64_t head = load<std::uint64_t>(name.data()) << spare_bits;
    const std::uint64_t tail = load<std::uint64_t>(name.data() + name.size() - in_head) << spare_bits;
    const std::uint64_t stamp = catalog_.version() << 8 | name.size();
    Known& known = known_[(head * 0x9e3779b97f4a7c15 ^ std::rotr(tail, 29)) * 0xbf58476d1ce4e5b9 >> 56];
    if (known.head != head || known.tail != tail || known.stamp != stamp)
      known = {head, tail, stamp, catalog_.attribute(name)};
    return known.attribute;
  }

 private:
  struct alignas(32) Known {
    std::uint64_t head, tail;
    std::uint64_t stamp;  ///< The catalog's version, and the name's length.
    Attribute* attribute;
  };

  const Catalog& catalog_;
  std::array<Known, 256> known_{};
};

}  // namespace weir::match
