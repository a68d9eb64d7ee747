#pragma once

#include <span>
#include <vector>

#include "matching/filter/filter.h"
#include "matching/index/catalog.h"
#include "matching/index/forest.h"
#include "matching/index/plan.h"
#include "matching/index/records.h"

namespace weir::match {

/// Puts a handle's rows into the right trees, and takes them out again.
class Placer {
 public:
  Placer(Pool& pool, Catalog& catalog, Records& records, const Kernels& kernels)
      : pool_(pool), catalog_(catalog), records_(records), forest_(pool, records, kernels) {}

  using Like = Forest::Likeness;

  void prefetch(std::span<const std::uint32_t> handles);
  void place(std::uint32_t handle, const Filter& filter, Like like);
  void place(std::uint32_t handle, const Term& term, Like like);
  void displace(std::uint32_t handle);
  /// Gives all that `from` has to `to`, which has nothing.
  void transfer(std::uint32_t from, std::uint32_t to);

 private:
  /// Checks the like handle, and takes its tag if it is outgoing. This waits for its record, so it is left until late.
  void meet(std::uint32_t handle, Like like);
  /// Returns whether the rows are exact.
  bool place_rows(std::uint32_t handle, const Term& term, bool doubtful, Like like);
  void place_row(Layout& layout, std::span<const Key> keys, Lane& lane, Like like);
  Bucket& bucket_for(const Layout& layout, Key key);
  void erase_row(std::uint32_t handle, Node& leaf);
  void prefetch_around(Node& leaf);
  void prefetch_leaves(Record& record, std::size_t first, std::size_t columns);

  Pool& pool_;
  Catalog& catalog_;
  Records& records_;
  Forest forest_;

  // Working memory, kept to spare allocations.
  std::vector<Term> terms_;
  std::vector<NodeId> leaves_;
  Plan plan_;
};

}  // namespace weir::match
