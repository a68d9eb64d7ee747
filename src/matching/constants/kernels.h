#pragma once

#include <cstdint>

#include "matching/constants/box_tree.h"

namespace weir::match::constants {

/// An event's number in the lower half, and in the upper half a bit for each slot of a node that it passes.
using Lane = std::uint32_t;
inline constexpr unsigned kFirstSlotBit = 16;

/// The instruction sets for which the inner loops are compiled. All give the same matches.
enum class Vectors : std::uint8_t { plain, avx2, avx512 };
Vectors widest_vectors();

struct Kernels {
  /// Says in each lane which slots have a point that its event may pass, and returns those that any lane has. `events`
  /// are as Frame::place() writes them.
  using Test = unsigned(const Node* node, Layout layout, std::size_t dimensions, const Inexact<float>* events,
                        std::span<Lane> lanes);
  Test *test_leaf, *test_inner;
  /// Copies the lanes that pass the slot, and returns how many do. It may read and write kSlots beyond their ends.
  std::size_t (*keep)(std::span<const Lane> lanes, unsigned slot, Lane* kept);
};

const Kernels& kernels_for(Vectors vectors);

}  // namespace weir::match::constants
