#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <vector>

#include "matching/index/condition.h"
#include "matching/index/row.h"
#include "matching/index/scale.h"

namespace weir::match {

inline constexpr std::size_t kMaxKeyFeatures = 3;

/// A feature whose values are in a tree's rows, and how they are encoded.
struct Field {
  static constexpr std::size_t kMaxListed = 28;

  Feature feature;
  /// For an interval, which of its bounds have a column.
  bool has_low = false, has_high = false;
  Scale scale;
  /// For a set, the values that have a bin to themselves, ascending. See Bins.
  std::vector<Key> listed;

  std::size_t columns() const { return feature.is_set ? 1 : has_low + has_high; }
  bool operator==(const Field&) const = default;
};

/// How to store a term. It has a row under each combination of the values of its `keys`, and that row holds its
/// conditions on the `fields`. It need not have all of those. What the keys and the row leave undecided goes in a
/// Check.
struct Recipe {
  boost::container::static_vector<Feature, kMaxKeyFeatures> keys;
  std::vector<Field> fields;
  /// If there are no keys, an attribute that all of its terms need, so that events without it skip them.
  std::optional<AttributeId> needs;

  std::size_t columns() const {
    std::size_t sum = 0;
    for (const Field& field : fields) sum += field.columns();
    return sum;
  }
  bool operator==(const Recipe&) const = default;
};

}  // namespace weir::match
