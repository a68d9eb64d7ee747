#pragma once

#include <span>
#include <vector>

#include "matching/index/check.h"
#include "matching/index/filter_reader.h"
#include "matching/index/plan.h"
#include "matching/index/records.h"
#include "matching/index/tree_writer.h"

namespace weir::match {

/// Stores a handle's filter as the plan says, in rows and checks, and removes them again. It creates and frees trees
/// and buckets as they are needed. The Index owns it.
class Placer {
 public:
  static constexpr std::uint32_t kNoHandle = UINT32_MAX;

  Placer(Pool& pool, Catalog& catalog, Records& records, const Kernels& kernels)
      : pool_(pool), catalog_(catalog), records_(records), kernels_(kernels) {}

  Plan& plan() { return *plan_; }
  /// Filters stay where they are until they are replaced.
  void adopt(std::unique_ptr<Plan> plan) { plan_ = std::move(plan); }

  void prefetch(std::span<const std::uint32_t> handles);
  /// The rows of `similar` are likely to be much like the new ones, so its leaves are tried first.
  void place(std::uint32_t handle, const Filter& filter, std::uint32_t similar = kNoHandle);
  void replace(std::uint32_t handle, Filter filter);
  /// Also releases the handle.
  void remove(std::uint32_t handle, SparseLeaf sparse);
  /// Whether the plan would store the handle's filter as it is stored now.
  bool is_as_planned(std::uint32_t handle);

 private:
  /// One term on its way into the trees.
  struct Placing {
    Layout* layout;
    Slot slot;
  };

  /// Returns a bit for each condition that the keys and the row leave undecided.
  std::uint32_t fill_row(const Layout& layout, Conditions term, ExactRow& row) const;
  void list_keys(const Table& table, Conditions term);
  void insert(Layout& layout, std::span<const Key> keys, Slot& slot, std::uint32_t similar);
  void erase(Owner owner, Node& leaf, SparseLeaf sparse);
  void prefetch_around(Node& leaf);
  void prefetch_leaves(Record& record, std::size_t first, std::size_t columns);

  Pool& pool_;
  Catalog& catalog_;
  Records& records_;
  const Kernels& kernels_;
  std::unique_ptr<Plan> plan_ = std::make_unique<Plan>(catalog_);
  TreeWriter writer_{pool_, records_, kernels_};
  FilterReader reader_{catalog_};
  CheckWriter checks_{catalog_};

  // Working memory, kept to spare allocations.
  std::vector<Placing> placings_;
  std::vector<std::size_t> key_ends_;  ///< For each term, where its part of `keys_` ends.
  std::vector<Key> keys_;
  std::vector<NodeId> leaves_;
};

}  // namespace weir::match
