#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "match/node.h"

namespace weir::match {

/// The trees of one key, one for each layout. Nearly always there is just one, which is then held in place.
/// Plain data, so that tables can move it about: its owner calls destroy().
class Bucket {
 public:
  Bucket() = default;
  explicit Bucket(Key key) : only_{.key = key} {}

  Key key() const { return only_.key; }
  bool empty() const { return !only_.root; }
  std::span<Tree> trees() { return has_several() ? std::span(several()) : std::span(&only_, !empty()); }

  /// If there is no such tree, makes one with no root, which the caller must give it at once.
  Tree& tree(LayoutId layout) {
    for (Tree& tree : trees())
      if (tree.layout == layout) return tree;
    if (empty()) return only_.layout = layout, only_;
    if (!has_several()) only_ = {key(), reinterpret_cast<Node*>(new std::vector<Tree>{only_}), kSeveral};
    return several().emplace_back(Tree{key(), nullptr, layout});
  }

  /// Forgets a tree that has lost its root.
  void drop(Tree& tree) {
    if (!has_several()) return;
    std::vector<Tree>* trees = &several();
    tree = trees->back();
    trees->pop_back();
    if (trees->size() == 1) only_ = trees->front(), delete trees;
  }

  void destroy() {
    if (has_several()) delete &several();
  }

 private:
  static constexpr LayoutId kSeveral = (1 << 27) - 1;

  bool has_several() const { return only_.layout == kSeveral; }
  std::vector<Tree>& several() { return *reinterpret_cast<std::vector<Tree>*>(only_.root); }

  Tree only_;
};

static_assert(sizeof(Bucket) == 32);

}  // namespace weir::match
