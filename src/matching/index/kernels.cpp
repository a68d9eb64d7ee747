#include "matching/index/kernels.h"

#include <algorithm>
#include <cstring>

#include "matching/index/instruction_sets.h"

namespace weir::match {
namespace {

/// A node is prefetched this many visits before it is read.
constexpr std::size_t kAhead = 32;

/// Prefetches the nodes in a queue some way ahead of the one being read.
class Prefetcher {
 public:
  Prefetcher(const Pool& pool, const Probe* probes) : pool_(pool), probes_(probes) {}

  void advance(const Visit* queue, std::size_t size, std::size_t reading) {
    for (const std::size_t end = std::min(size, reading + kAhead); next_ < end; ++next_) {
      const Probe& probe = probes_[queue[next_].probe];
      // This loops over columns and not cache lines, so that small and large nodes take the same branches.
      const float* column = columns_of(pool_, queue[next_].node);
      for (std::size_t c = 0; c <= probe.columns; ++c, column += probe.capacity) prefetch_line_far(column);
    }
  }

 private:
  const Pool& pool_;
  const Probe* probes_;
  std::size_t next_ = 0;
};

// The search is breadth first, so that the cache misses of many trees overlap.
template <class Isa>
void search_inner(const Pool& pool, Search& search) {
  const Probe* probes = search.probes.begin();
  Prefetcher ahead(pool, probes);
  for (std::size_t next = 0; next < search.inner.size() && !search.has_too_many_visits(); ++next) {
    ahead.advance(search.inner.begin(), search.inner.size(), next);
    const auto [node, probe] = search.inner[next];
    const float* columns = columns_of(pool, node);
    const auto* links = reinterpret_cast<const NodeId*>(columns + probes[probe].columns * kFanout);
    const unsigned slots = Isa::compare(columns, probes[probe]).passed;
    Visit *inner = search.inner.room(kFanout), *leaves = search.leaves.room(kFanout);
    const bool to_leaves = is_leaf(links[0]);
    Isa::follow(links, slots, probe, to_leaves ? leaves : inner);
    search.leaves.commit_to(leaves + std::popcount(slots) * to_leaves);
    search.inner.commit_to(inner + std::popcount(slots) * !to_leaves);
  }
}

template <class Isa>
void search(const Pool& pool, Search& search) {
  const Probe* probes = search.probes.begin();
  Prefetcher ahead(pool, probes);
  ahead.advance(search.leaves.begin(), search.leaves.size(), 0);
  search_inner<Isa>(pool, search);
  if (search.has_too_many_visits()) return;

  const std::span<const Visit> leaves(search.leaves.begin(), search.leaves.size());
  Hit* hit = search.hits.room(leaves.size());
  for (std::size_t next = 0; next < leaves.size(); ++next) {
    ahead.advance(leaves.data(), leaves.size(), next);
    const Probe& probe = probes[leaves[next].probe];
    const float* columns = columns_of(pool, leaves[next].node);
    const auto [passed, tied] = Isa::compare(columns, probe);
    *hit = {reinterpret_cast<const std::uint32_t*>(columns + probe.columns * probe.capacity), leaves[next],
            static_cast<std::uint16_t>(passed), static_cast<std::uint16_t>(passed & tied), probe.event};
    hit += passed != 0;
  }
  search.hits.commit_to(hit);
}

template <class Isa>
void collect(std::span<const Hit* const> hits, std::uint32_t* links) {
  for (const Hit* hit : hits) {
    Isa::pack(hit->links, hit->slots, links);
    links += std::popcount(hit->slots);
  }
}

// An event that enters a child pays for the new row, and one that enters only because the child was stretched pays for
// all the rows that were there before. Overstating those keeps siblings from creeping over each other.
template <class Isa>
unsigned best_children(Node& node, const Row& row, const Odds& odds) {
  using Vector = typename Isa::Vector;
  constexpr double kRowsBefore = 10'000;
  constexpr std::size_t kWidth = sizeof(Vector) / sizeof(double);
  std::array<double, kFanout> costs;
  Vector cheapest = Vector{} + double{kInfinity};
  for (std::size_t slot = 0; slot < kFanout; slot += kWidth) {
    const auto before = [&](std::size_t c, Vector& bound) { Isa::widen(node.column(c) + slot, bound); };
    const auto after = [&](std::size_t c, Vector& bound) {
      before(c, bound);
      const Vector added = Vector{} + double{row[c]};
      bound = added < bound ? added : bound;
    };
    Vector now, stretched;
    odds.of(before, now);
    odds.of(after, stretched);
    const Vector cost = stretched + (stretched - now) * kRowsBefore;
    std::memcpy(&costs[slot], &cost, sizeof cost);
    cheapest = cost < cheapest ? cost : cheapest;
  }
  double least = cheapest[0];
  for (std::size_t i = 1; i < kWidth; ++i) least = std::min(least, cheapest[i]);
  unsigned best = 0;
  for (std::size_t slot = 0; slot < kFanout; slot += 2)
    best |= _mm_movemask_pd(_mm_cmpeq_pd(_mm_loadu_pd(&costs[slot]), _mm_set1_pd(least))) << slot;
  return best & ((1u << node.count) - 1);
}

// `flatten` compiles the whole of a template for the caller's instruction set.
#define WEIR_KERNELS(Isa, features)                                                                                    \
  [[gnu::target(features), gnu::flatten]] void search_##Isa(const Pool& pool, Search& all) { search<Isa>(pool, all); } \
  [[gnu::target(features), gnu::flatten]] void collect_##Isa(std::span<const Hit* const> hits, std::uint32_t* links) { \
    collect<Isa>(hits, links);                                                                                         \
  }                                                                                                                    \
  [[gnu::target(features), gnu::flatten]] unsigned choose_##Isa(Node& node, const Row& row, const Odds& odds) {        \
    return best_children<Isa>(node, row, odds);                                                                        \
  }
WEIR_KERNELS(Avx2, "avx2,bmi,bmi2,popcnt")
WEIR_KERNELS(Avx512, "avx512f,bmi,bmi2,popcnt")

constexpr Kernels kKernels[] = {{"avx512", search_Avx512, collect_Avx512, choose_Avx512},
                                {"avx2", search_Avx2, collect_Avx2, choose_Avx2},
                                {"sse2", search<Sse2>, collect<Sse2>, best_children<Sse2>}};

}  // namespace

std::span<const Kernels> usable_kernels() {
  __builtin_cpu_init();
  const bool avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") && __builtin_cpu_supports("bmi2");
  return std::span(kKernels).subspan(!avx2 ? 2 : !__builtin_cpu_supports("avx512f") ? 1 : 0);
}

}  // namespace weir::match
