#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace weir::match {

/// Leads to a filter's Check.
using Link = std::uint32_t;

/// An event as the rows of one table see it: a byte for each of the table's columns.
struct alignas(32) Signature : std::array<std::uint8_t, 32> {};

/// A test of one byte of a Signature. It passes every event that its condition does, and a few more. The default one
/// passes all.
struct Test {
  static Test of_range(std::uint8_t first, std::uint8_t last) { return {false, first, std::uint8_t(last - first)}; }
  /// The mask has a bit for each value of the byte's upper four bits.
  static Test of_mask(std::uint16_t mask) { return {true, std::uint8_t(mask), std::uint8_t(mask >> 8)}; }
  /// The shorter range that holds two, neither of which wraps around. The result may.
  static Test of_both_ranges(Test one, Test other) {
    if (one.a > other.a) std::swap(one, other);
    const Test straight = of_range(one.a, std::max(one.a + one.b, other.a + other.b)),
               around = of_range(other.a, one.a + one.b);
    return one.a + one.b < other.a && around.b < straight.b ? around : straight;
  }

  unsigned mask() const { return a | b << 8; }
  bool passes(std::uint8_t byte) const { return is_mask ? mask() >> (byte >> 4) & 1 : std::uint8_t(byte - a) <= b; }
  bool operator==(const Test&) const = default;

  bool is_mask = false;
  std::uint8_t a = 0, b = UINT8_MAX;
};

/// One term in one bucket: its four most selective tests, and the link to the check for the events that pass them.
struct Row {
  static constexpr std::size_t kTests = 4;
  /// The parts of an element of `columns`.
  static constexpr std::uint8_t kColumn = 31, kHasTag = 32, kIsMask = 64, kIsHole = 128;

  /// What a removed row leaves behind. No event passes it.
  static Row hole(std::uint32_t next_hole) { return {.columns = {0, 0, 0, kIsHole}, .link = next_hole}; }
  bool is_hole() const { return columns.back() & kIsHole; }
  /// For a filter that its key decides.
  static Row of_tag(std::uint32_t tag) { return {.columns = {0, 0, 0, kHasTag}, .link = tag}; }
  bool has_tag() const { return columns.back() & kHasTag; }
  bool has_link_of(const Row& other) const { return link == other.link && has_tag() == other.has_tag() && !is_hole(); }

  std::size_t column(std::size_t index) const { return columns[index] & kColumn; }
  Test test(std::size_t index) const { return {(columns[index] & kIsMask) != 0, a[index], b[index]}; }
  void set(std::size_t index, std::size_t column, Test test) {
    columns[index] = column | test.is_mask * kIsMask;
    a[index] = test.a;
    b[index] = test.b;
  }

  std::array<std::uint8_t, kTests> columns{}, a{}, b{UINT8_MAX, UINT8_MAX, UINT8_MAX, UINT8_MAX};
  Link link = 0;
};

static_assert(sizeof(Row) == 16);

}  // namespace weir::match
