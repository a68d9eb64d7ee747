#pragma once

#include <array>
#include <span>
#include <vector>

#include "match/catalog.h"
#include "match/kernels.h"
#include "match/records.h"
#include "match/shapes.h"

namespace weir::match {

/// Matches events. A few go through each stage together: first the hash tables, then the trees level by level, and last
/// the filters that must be checked. Each stage prefetches for the next, so their cache misses overlap.
class Lookup {
 public:
  Lookup(Catalog& catalog, Records& records, const Kernels& kernels)
      : catalog_(catalog), records_(records), kernels_(kernels), shapes_(catalog) {}

  void match(std::span<const Bytes> events, std::span<std::vector<std::uint32_t>> tags);
  void prefetch(const EventView& event);

 private:
  static constexpr std::size_t kTogether = 16;

  void start_probes(const EventView& event, Findings& findings);
  void start_probes(Bucket& bucket, Findings& findings);
  void start_infix_probes(const Axis& axis, Bytes text, Findings& findings);
  void prefetch_checks(std::span<const Findings> all);
  void settle_doubts(const EventView& event, Findings& findings);

  Catalog& catalog_;
  Records& records_;
  const Kernels& kernels_;
  Shapes shapes_;

  // Working memory, kept to spare allocations.
  std::array<Findings, kTogether> findings_;
  std::vector<Probe> probes_;
  std::vector<Visit> queue_;
  std::vector<Bucket*> buckets_;
  std::vector<Key> infixes_;
};

}  // namespace weir::match
