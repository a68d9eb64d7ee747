#pragma once

#include <algorithm>
#include <span>

#include "matching/index/node.h"

namespace weir::match {

/// The trees of one key, one for each layout. Most often there is just one, which is then stored inline. A bucket is
/// trivially copyable so that hash tables can move it, and so its owner must call destroy().
class Bucket {
 public:
  Bucket() = default;
  explicit Bucket(Key key) : only_{.key = key} {}

  Key key() const { return only_.key; }
  bool empty() const { return !only_.root; }
  bool has_several() const { return only_.layout == kSeveral; }
  std::span<Tree> trees() { return has_several() ? several() : std::span(&only_, !empty()); }
  std::span<const Tree> trees() const { return const_cast<Bucket*>(this)->trees(); }

  /// If there is no such tree, makes one with no root, which the caller must give it at once.
  Tree& tree(LayoutId layout) {
    for (Tree& tree : trees())
      if (tree.layout == layout) return tree;
    if (empty()) {
      only_.layout = layout;
      return only_;
    }
    resize(trees().size() + 1);
    return several().back() = {key(), 0, layout};
  }

  /// Forgets a tree that has lost its root.
  void drop(Tree& tree) {
    if (!has_several()) return;
    tree = several().back();
    resize(several().size() - 1);
  }

  void destroy() {
    if (has_several()) delete[] several().data();
  }

 private:
  static constexpr LayoutId kSeveral = (1 << 27) - 1;

  /// With several trees, their span is stored in the bytes of the inline tree's box.
  std::span<Tree> several() const { return std::bit_cast<std::span<Tree>>(only_.box); }

  void resize(std::size_t count) {
    Bucket old = *this;
    if (count > 1)
      only_ = {key(), ~NodeId{}, kSeveral, 0, std::bit_cast<decltype(Tree::box)>(std::span(new Tree[count], count))};
    std::copy_n(old.trees().begin(), std::min(count, old.trees().size()), count > 1 ? several().data() : &only_);
    old.destroy();
  }

  Tree only_;
};

static_assert(sizeof(Bucket) == 32);

}  // namespace weir::match
