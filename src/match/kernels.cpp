#include "match/kernels.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace weir::match {
namespace {

// Each instruction set supplies a vector type, and passing(): a bit for each lane whose row accepts the values.

struct Sse2 {
  using Vector = __m128d;
  static unsigned passing(const Node& node, const Row& values) {
    unsigned lanes = 0;
    for (std::size_t lane = 0; lane < node.capacity; lane += 2) {
      Vector passed = _mm_castsi128_pd(_mm_set1_epi8(-1));
      for (std::size_t c = 0; c < node.columns; ++c)
        passed = _mm_and_pd(passed, _mm_cmple_pd(_mm_load_pd(node.column(c) + lane), _mm_set1_pd(values[c])));
      lanes |= _mm_movemask_pd(passed) << lane;
    }
    return lanes & ((1u << node.count) - 1);
  }
};

struct Avx2 {
  using Vector = __m256d;
  [[gnu::target("avx2")]] static unsigned passing(const Node& node, const Row& values) {
    unsigned lanes = 0;
    for (std::size_t lane = 0; lane < node.capacity; lane += 4) {
      Vector passed = _mm256_castsi256_pd(_mm256_set1_epi8(-1));
      for (std::size_t c = 0; c < node.columns; ++c)
        passed = _mm256_and_pd(
            passed, _mm256_cmp_pd(_mm256_load_pd(node.column(c) + lane), _mm256_set1_pd(values[c]), _CMP_LE_OQ));
      lanes |= _mm256_movemask_pd(passed) << lane;
    }
    return lanes & ((1u << node.count) - 1);
  }
};

struct Avx512 {
  using Vector = __m512d;
  [[gnu::target("avx512f")]] static unsigned passing(const Node& node, const Row& values) {
    static_assert(kFanout == 16);
    const unsigned used = (1u << node.count) - 1;
    const __mmask8 used_low = used, used_high = used >> 8;
    __mmask8 low = used_low, high = used_high;
    for (std::size_t c = 0; c < node.columns; ++c) {
      const Vector value = _mm512_set1_pd(values[c]);
      low = _mm512_mask_cmp_pd_mask(low, _mm512_maskz_loadu_pd(used_low, node.column(c)), value, _CMP_LE_OQ);
      high = _mm512_mask_cmp_pd_mask(high, _mm512_maskz_loadu_pd(used_high, node.column(c) + 8), value, _CMP_LE_OQ);
    }
    return low | high << 8;
  }
};

// Breadth first, so that all the cache misses of one level, in all the trees, are waited for together.
template <class Isa>
void search(const Probe* probes, std::vector<Visit>& queue) {
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const auto [node, probe] = queue[next];
    unsigned lanes = Isa::passing(*node, probes[probe].values);
    const Node::Link* links = node->links();
    if (node->height > 0) {
      for (; lanes; lanes &= lanes - 1) {
        const Node* child = links[std::countr_zero(lanes)].child;
        prefetch_node(child, node->columns);
        queue.push_back({child, probe});
      }
      continue;
    }
    for (Findings& findings = *probes[probe].findings; lanes; lanes &= lanes - 1) {
      const Entry entry = links[std::countr_zero(lanes)].entry;
      if (entry.doubtful)
        findings.doubtful.push_back(entry.handle);
      else
        findings.tags->push_back(entry.tag);
    }
  }
}

// An event that enters a child pays for the new row, and one that enters only because the child was stretched pays for
// all the rows that were there before. Overstating those keeps siblings from creeping over each other.
template <class Isa>
std::size_t choose_child(const Node& node, const Row& row, const Odds& odds) {
  using Vector = typename Isa::Vector;
  constexpr double kRowsBefore = 10'000;
  std::array<double, kFanout> costs;
  for (std::size_t lane = 0; lane < kFanout; lane += sizeof(Vector) / sizeof(double)) {
    const auto before = [&](std::size_t c, Vector& bound) { std::memcpy(&bound, node.column(c) + lane, sizeof bound); };
    const auto after = [&](std::size_t c, Vector& bound) {
      before(c, bound);
      const Vector added = Vector{} + row[c];
      bound = added < bound ? added : bound;
    };
    Vector now, stretched;
    odds.of(before, now);
    odds.of(after, stretched);
    const Vector cost = stretched + (stretched - now) * kRowsBefore;
    std::memcpy(&costs[lane], &cost, sizeof cost);
  }
  std::size_t best = 0;
  double least = kUnusedLane;
  for (std::size_t lane = 0; lane < node.count; ++lane) {
    best = costs[lane] < least ? lane : best;
    least = std::min(least, costs[lane]);
  }
  return best;
}

// `flatten` compiles the whole of a template for the caller's instruction set.
[[gnu::target("avx2,bmi"), gnu::flatten]] void search_avx2(const Probe* probes, std::vector<Visit>& queue) {
  search<Avx2>(probes, queue);
}
[[gnu::target("avx512f,bmi"), gnu::flatten]] void search_avx512(const Probe* probes, std::vector<Visit>& queue) {
  search<Avx512>(probes, queue);
}
[[gnu::target("avx2"), gnu::flatten]] std::size_t choose_avx2(const Node& node, const Row& row, const Odds& odds) {
  return choose_child<Avx2>(node, row, odds);
}
[[gnu::target("avx512f"), gnu::flatten]] std::size_t choose_avx512(const Node& node, const Row& row, const Odds& odds) {
  return choose_child<Avx512>(node, row, odds);
}

constexpr Kernels kKernels[] = {{"avx512", search_avx512, choose_avx512},
                                {"avx2", search_avx2, choose_avx2},
                                {"sse2", search<Sse2>, choose_child<Sse2>}};

}  // namespace

std::span<const Kernels> usable_kernels() {
  __builtin_cpu_init();
  const bool avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi");
  return std::span(kKernels).subspan(!avx2 ? 2 : !__builtin_cpu_supports("avx512f") ? 1 : 0);
}

}  // namespace weir::match
