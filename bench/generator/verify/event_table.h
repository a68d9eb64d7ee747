#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "bench/generator/oracle/predicate.h"
#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// A few seconds of events, which can say which of them a filter accepts.
///
/// Brokers index filters and look events up. This does the opposite, so the two are unlikely to share a mistake, and
/// since past events never change, sorted arrays are all that it needs. They are built where searches turn out to go.
class EventTable {
 public:
  /// `values` holds one row after another.
  EventTable(std::size_t columns, std::size_t rows, std::vector<Datum> values);

  Row row(std::uint32_t index) const { return {values_.data() + index * columns_, columns_}; }

  using Rows = std::vector<std::uint32_t>;
  /// For each filter, the rows that it accepts, in no particular order.
  std::vector<Rows> search(std::span<const Predicate> filters, unsigned threads) const;

 private:
  struct Sorted {
    std::once_flag built;
    std::vector<double> numbers;
    std::vector<std::uint32_t> rows;
  };
  /// The rows that share one text, or all rows.
  struct Group {
    std::vector<std::uint32_t> rows;
    std::atomic<int> scans = 0;
    std::once_flag prepared;
    std::unique_ptr<Sorted[]> by_column;
  };
  struct Grouping {
    std::once_flag built;
    boost::unordered_flat_map<std::uint64_t, std::unique_ptr<Group>> groups;
  };
  using Groups = boost::container::small_vector<Group*, 8>;

  /// Returns false, and finds nothing, if it would have to try so many rows that scanning them all is quicker.
  bool look_up(const Predicate& filter, Rows& rows) const;
  Groups groups_for(const Prefilter& prefilter) const;
  const Grouping& grouping(Column column) const;
  const Sorted& sorted(Group& group, Column column) const;
  std::span<const std::uint32_t> candidates(Group& group, const Prefilter& prefilter) const;

  std::size_t columns_;
  std::vector<Datum> values_;
  mutable Group everything_;
  mutable std::vector<Grouping> groupings_;
};

}  // namespace weir::bench
