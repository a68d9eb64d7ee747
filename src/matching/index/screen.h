#pragma once

#include <emmintrin.h>

#include <span>

#include "matching/index/catalog.h"
#include "matching/index/scratch.h"

namespace weir::match {

/// Tests one event against the bounding boxes of a bucket that has many trees. Where filters test a few of many
/// attributes, one key has hundreds of trees, and an event passes few. A probe would read each tree's Layout, whereas
/// this reads four bytes for each. The Lookup owns it.
class Screen {
 public:
  /// With fewer trees, laying the event out costs more than it saves.
  static constexpr std::size_t kFewestTrees = 6;

  explicit Screen(const Catalog& catalog) : catalog_(catalog) {
    values_.fill(kUnusedSlot);
    values_[0] = values_[1] = kInfinity;
  }

  /// Leaves out only trees that cannot accept the event. `axes` are all on which it may have a position.
  std::span<const Tree* const> pass(std::span<const Tree> trees, std::span<Axis* const> axes,
                                    const Positions* const* positions, std::size_t event) {
    for (const Axis* axis : axes) set(*axis, positions[axis->id]->rounded[event]);
    const Tree **first = passed_.room(trees.size()), **end = first;
    for (const Tree& tree : trees) {
      const ScreenIndexes at = catalog_.screen_indexes(tree.layout);
      const __m128 values = _mm_setr_ps(values_[at[0]], values_[at[1]], values_[at[2]], values_[at[3]]);
      *end = &tree;
      end += _mm_movemask_ps(_mm_cmple_ps(_mm_load_ps(tree.box.data()), values)) == 0xf;
    }
    for (const Axis* axis : axes) set(*axis, kUnusedSlot);
    return {first, end};
  }

 private:
  void set(const Axis& axis, float value) {
    if (axis.screen_index) {
      values_[axis.screen_index] = value;
      values_[axis.screen_index + 1] = -value;
    }
  }

  const Catalog& catalog_;
  std::array<float, kScreenValues> values_;
  Scratch<const Tree*> passed_;
};

}  // namespace weir::match
