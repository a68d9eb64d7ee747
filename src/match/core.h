#pragma once

#include <span>
#include <vector>

#include "match/catalog.h"
#include "match/forest.h"
#include "match/index.h"
#include "match/plan.h"
#include "match/shapes.h"

namespace weir {

/// The parts of an index, put together. index.cpp changes it, and lookup.cpp matches against it.
class Index::Core {
 public:
  explicit Core(const match::Kernels& kernels) : kernels_(kernels) {}
  ~Core() { everywhere_.destroy(); }

  match::Records& records() { return records_; }
  std::size_t memory_bytes() const { return pool_.bytes_in_use(); }

  void place(Handle handle, const Filter& filter);
  void place(Handle handle, const Term& term);
  void displace(Handle handle);

  void match(EventView event, std::vector<std::uint32_t>& tags);
  void prefetch(EventView event);

 private:
  /// Returns whether the rows are exact.
  bool place(Handle handle, const Term& term, bool doubtful);
  void prefetch_trees(const match::Layout& layout, std::span<const Key> keys);
  match::Bucket& unkeyed_bucket(const match::Layout& layout) {
    return layout.anchor ? layout.anchor->unkeyed : everywhere_;
  }
  void erase_row(Handle handle, match::Node* leaf);

  void search(match::Bucket& bucket);
  void search_infixes(const match::Axis& axis, Bytes text);
  void settle_doubts(const EventView& event);

  const match::Kernels& kernels_;
  match::Pool pool_;
  match::Records records_{pool_};
  match::Forest forest_{pool_, records_, kernels_};
  match::Catalog catalog_{pool_};
  match::Shapes shapes_{catalog_};
  match::Bucket everywhere_;  ///< Rows that need no attribute to be present.

  // Working memory, kept to spare allocations.
  std::vector<Term> terms_;
  match::Plan plan_;
  match::Findings findings_;
  std::vector<match::Bucket*> buckets_;
  std::vector<Key> hits_;
};

}  // namespace weir
