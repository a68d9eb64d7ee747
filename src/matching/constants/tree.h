#pragma once

#include <memory>
#include <vector>

#include "matching/constants/box_tree.h"

namespace weir::match::constants {

/// The points of one shape in one scope, and perhaps some *guests*, whose shapes have fewer terms. While they move to a
/// better frame there are two.
struct alignas(64) Tree {
  Tree(std::uint32_t scope, Shape& shape) : boxes(shape.layout.dimensions()), shape(shape), scope(scope) {}

  std::size_t memory_bytes() const {
    return sizeof(Tree) + boxes.memory_bytes() + frame.memory_bytes() + sampled_events.capacity() * sizeof(double);
  }

  // Matching reads only these, which begin in the first cache line.
  BoxTree boxes;
  Shape& shape;
  bool has_guests = false;  ///< Some points may not need all the terms.
  Frame frame;

  std::uint32_t scope, place_in_scope = 0;
  bool is_fitted = false;              ///< Whether its frame was made from events.
  std::uint32_t guessed_from = 0;      ///< If not, from how many points.
  std::vector<double> sampled_events;  ///< As Frame::fit() takes them.
  std::size_t samples = 0;             ///< How many it has had, which is a measure of the work that it has taken.
};

using Forest = std::vector<std::unique_ptr<Tree>>;

}  // namespace weir::match::constants
