#pragma once

#include <span>
#include <vector>

#include "matching/filter/filter.h"
#include "matching/index/catalog.h"
#include "matching/index/plan.h"
#include "matching/index/records.h"
#include "matching/index/tree_writer.h"

namespace weir::match {

/// Inserts a handle's rows into the right trees, and removes them again. It creates and frees trees, buckets and
/// layouts as they are needed. The Index owns it.
class Placer {
 public:
  Placer(Pool& pool, Catalog& catalog, Records& records, const Kernels& kernels)
      : pool_(pool), catalog_(catalog), records_(records), writer_(pool, records, kernels) {}

  using Hint = TreeWriter::Hint;

  void prefetch(std::span<const std::uint32_t> handles);
  void place(std::uint32_t handle, const Filter& filter, Hint hint);
  void place(std::uint32_t handle, const Term& term, Hint hint);
  void remove_rows(std::uint32_t handle, SparseLeaf sparse);
  /// Moves the rows and the record of `from` to `to`, which must have no rows.
  void transfer(std::uint32_t from, std::uint32_t to);

 private:
  /// Checks the hint's handle, and takes its tag if it is outgoing. This waits for its record to load, so it is called
  /// late.
  void read_hint(std::uint32_t handle, Hint hint);
  /// Returns whether the rows are exact.
  bool place_rows(std::uint32_t handle, const Term& term, bool candidate, Hint hint);
  void place_row(Layout& layout, std::span<const Key> keys, Slot& slot, Hint hint);
  Bucket& bucket_for(const Layout& layout, Key key);
  void erase_row(std::uint32_t handle, Node& leaf, SparseLeaf sparse);
  void prefetch_around(Node& leaf);
  void prefetch_leaves(Record& record, std::size_t first, std::size_t columns);

  Pool& pool_;
  Catalog& catalog_;
  Records& records_;
  TreeWriter writer_;

  // Working memory, kept to spare allocations.
  std::vector<Term> terms_;
  std::vector<NodeId> leaves_;
  Plan plan_;
};

}  // namespace weir::match
