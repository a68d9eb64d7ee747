#pragma once

#include <array>

#include "matching/index/catalog.h"

namespace weir::match {

/// Remembers what the catalog says of the attribute names that events use. A name costs a few instructions and one
/// cache line, however many shapes of event it appears in.
class Names {
 public:
  explicit Names(const Catalog& catalog) : catalog_(catalog) {}

  /// Null if no filter uses it. Reads eight bytes even of a shorter name, which in an event is followed by a cell.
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
