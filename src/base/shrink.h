#pragma once

#include <cstddef>

namespace weir {

/// Gives back the memory of a large hash table that is nearly empty. It invalidates the table's iterators.
template <class HashTable>
void shrink_if_sparse(HashTable& table) {
  constexpr std::size_t kLeastBuckets = 4096, kBucketsForEachValue = 8;
  if (table.bucket_count() > kLeastBuckets && table.bucket_count() > kBucketsForEachValue * table.size())
    table.rehash(0);
}

}  // namespace weir
