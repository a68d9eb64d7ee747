#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>

#include "base/prefetch.h"
#include "bench/generator/oracle/datum.h"
#include "weir/error.h"

namespace weir::bench {

/// Necessary conditions for a match, which are simple enough to look up in an EventTable. They point into their
/// Predicate.
struct Prefilter {
  struct Key {
    Column column;
    std::span<const std::uint64_t> hashes;
  };
  struct Range {
    Column column;
    double least, most;
  };
  boost::container::small_vector<Key, 2> keys;
  boost::container::small_vector<Range, 3> ranges;
};
using Prefilters = boost::container::small_vector<Prefilter, 1>;

/// A parsed selector. It shares no code with the broker's filters, so that it can check them. It is immutable and cheap
/// to copy.
class Predicate {
 public:
  /// No predicate at all, as after an unsubscribe.
  Predicate() = default;

  /// An attribute that is not among `columns` is always absent.
  static Result<Predicate> parse(std::string_view selector, const ColumnNames& columns);

  explicit operator bool() const { return program_ != nullptr; }
  bool accepts(Row event) const;
  void prefetch() const { weir::prefetch(program_.get(), 80); }

  /// Every event that is accepted fits at least one of these.
  Prefilters prefilters() const;

 private:
  std::shared_ptr<const std::uint64_t[]> program_;
};

}  // namespace weir::bench
