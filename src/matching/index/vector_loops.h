#pragma once

// The inner loops of digests and R-trees, for kernels.cpp alone. They are written with the compiler's vectors, and
// inlined into a function for each instruction set.

#include <emmintrin.h>

#include <cmath>
#include <cstring>

#include "matching/index/bucket.h"
#include "matching/index/burst_prefetcher.h"
#include "matching/index/kernels.h"

namespace weir::match {

template <std::size_t kLanes, class Words, class Integers, unsigned (&signs_of)(const Integers&)>
struct VectorLoops {
  static constexpr std::size_t kParts = kFanout / kLanes;

  /// Lanes beyond the node's capacity hold nothing of use. A small node's slots are read repeatedly, because a loop of
  /// fixed length is cheaper than a mispredicted branch. FourWords slots may be read as eight, which what follows them
  /// in the node makes room for.
  static void load_part(const void* field, std::size_t part, std::size_t capacity, auto& words) {
    struct [[gnu::packed, gnu::may_alias]] Unaligned {
      Integers lanes;
    };
    words = std::remove_reference_t<decltype(words)>(
        reinterpret_cast<const Unaligned*>(static_cast<const Word*>(field) + (part * kLanes & (capacity - 1)))->lanes);
  }

  static unsigned slots_holding(Node& node, const std::uint32_t* field, std::uint32_t wanted) {
    unsigned slots = 0;
    for (std::size_t part = 0; part < kParts; ++part) {
      Integers words;
      load_part(field, part, node.capacity, words);
      slots |= signs_of(words == std::int32_t(wanted)) << part * kLanes;
    }
    return slots & ((1u << node.count) - 1);
  }

  static void sift(Search& search, const Digest* digests) {
    using Positions [[gnu::vector_size(16)]] = std::uint16_t;
    constexpr std::size_t kInALine = Page::kDigestsInALine;
    std::array<std::uint16_t, Page::kMaxRows + Visit::kMaxRows> passed;
    BurstPrefetcher prefetcher(/*size=*/6);
    for (std::size_t at = 0; at < search.pages.size(); ++at) {
      prefetcher.advance(at, search.pages.size(), [&](std::size_t later) {
        const PageVisit& page = search.pages[later];
        for (std::size_t first = 0, last = page.size - 1; first <= last; first += 4 * kInALine)
#pragma GCC unroll 4
          for (std::size_t i = 0; i < 4; ++i) prefetch_line(page.digests + std::min(first + i * kInALine, last));
      });
      const PageVisit page = search.pages[at];
      const auto digest = std::int32_t(digests[page.signature]);
      std::size_t count = 0;
      Positions offset{};
      for (std::size_t first = 0; first < page.size; first += kInALine) {
        unsigned rows = 0;
#pragma GCC unroll 4
        for (std::size_t part = 0; part < kInALine / kLanes; ++part) {
          Integers words;
          load_part(page.digests + first, part, kInALine, words);
          rows |= signs_of((words & digest) == 0) << part * kLanes;
        }
        rows &= (1u << std::min(page.size - first, kInALine)) - 1;
#pragma GCC unroll 2
        for (int half = 0; half < 2; ++half, rows /= 256, offset += 8) {
          const Positions positions = std::bit_cast<Positions>(kPositionsOfRows[rows % 256]) + offset;
          std::memcpy(&passed[count], &positions, sizeof positions);
          count += __builtin_popcount(rows % 256);
        }
      }
      // The list is padded with its first row.
      constexpr Positions kLane{0, 1, 2, 3, 4, 5, 6, 7};
      Visit* const visits = search.visits.room(Page::kMaxRows / Visit::kMaxRows);
      std::size_t first = 0;
      do {
        const auto rows = std::uint16_t(std::min(count - first, Visit::kMaxRows));
        Positions positions;
        std::memcpy(&positions, &passed[first], sizeof positions);
        positions = kLane < rows ? positions : positions[0];
        visits[first / Visit::kMaxRows] = {std::bit_cast<Visit::Positions>(positions), page.rows, page.signature, rows,
                                           page.event};
      } while ((first += Visit::kMaxRows) < count);
      search.visits.commit_to(visits + (count + Visit::kMaxRows - 1) / Visit::kMaxRows);
    }
  }

  static Box hull(Node& node) {
    Box box{};
    const std::size_t last = node.capacity - 4;
    for (std::size_t first = 0; first < node.sides; first += 4) {
      __m128 sides[4];
#pragma GCC unroll 4
      for (std::size_t s = 0; s < 4; ++s) {
        const Word* words = node.side(std::min<std::size_t>(first + s, node.sides - 1));
        const auto part = [&](std::size_t slot) { return _mm_load_ps(words + (slot & last)); };
        sides[s] = _mm_min_ps(_mm_min_ps(part(0), part(4)), _mm_min_ps(part(8), part(12)));
      }
      _MM_TRANSPOSE4_PS(sides[0], sides[1], sides[2], sides[3]);
      const __m128 least = _mm_min_ps(_mm_min_ps(sides[0], sides[1]), _mm_min_ps(sides[2], sides[3]));
      const __m128 is_used = _mm_cmplt_ps(_mm_setr_ps(0, 1, 2, 3), _mm_set1_ps(int(node.sides - first)));
      _mm_storeu_ps(&box[first], _mm_and_ps(least, is_used));
    }
    return box;
  }

  // An event that enters a child pays for the new row, and one that enters only because the child was stretched pays
  // for all the rows that were there before. Overstating those keeps siblings from creeping over each other.
  static unsigned best_children(Node& node, const Box& box, const Selectivity& selectivity) {
    constexpr float kRowsBefore = 10'000;
    // Positive floats sort as their bits do.
    std::array<Integers, kParts> costs;
#pragma GCC unroll 4
    for (std::size_t part = 0; part < kParts; ++part) {
      const auto held = [&](std::size_t s, Words& words) { load_part(node.side(s), part, kFanout, words); };
      const auto stretched = [&](std::size_t s, Words& words) {
        held(s, words);
        words = words < box[s] ? words : box[s];
      };
      Words before, after, first_side;
      selectivity.estimate(held, before);
      selectivity.estimate(stretched, after);
      held(0, first_side);
      costs[part] = (Integers(after + (after - before) * kRowsBefore) | (first_side == kUnusedWord)) & INT32_MAX;
    }
    std::int32_t least = INT32_MAX;
    for (const std::int32_t cost : std::bit_cast<std::array<std::int32_t, kFanout>>(costs))
      least = std::min(least, cost);
    return slots_holding(node, reinterpret_cast<const std::uint32_t*>(costs.data()), least);
  }

  struct Comparison {
    unsigned passed;
    unsigned in_doubt;  ///< The slots whose rows must decide.
  };

  static Comparison compare(const Word* words, const Probe& probe, std::size_t capacity) {
    Integers fails[kParts]{}, ties[kParts]{};
    for (std::size_t s = 0; s < probe.sides; ++s, words += capacity)
#pragma GCC unroll 4
      for (std::size_t part = 0; part < kParts; ++part) {
        Words side;
        load_part(words, part, capacity, side);
        fails[part] |= side > probe.words[s];
        ties[part] |= side == probe.words[s];
      }
    unsigned failed = 0, in_doubt = 0;
#pragma GCC unroll 4
    for (std::size_t part = 0; part < kParts; ++part) {
      Integers targets;
      load_part(words, part, capacity, targets);
      failed |= signs_of(fails[part]) << part * kLanes;
      in_doubt |= signs_of(targets | (targets << 1 & ties[part])) << part * kLanes;
    }
    return {~failed & ((1u << capacity) - 1), in_doubt};
  }

  /// Prefetches the nodes in a queue some way ahead of the one being read.
  struct Prefetcher {
    void advance(const WorkList<NodeVisit>& queue, std::size_t reading) {
      prefetcher.advance(reading, queue.size(), [&](std::size_t later) {
        const Probe& probe = probes[queue[later].probe];
        const char* words = pool[queue[later].node / 2];
        for (std::size_t s = 0, sides = probe.sides, step = probe.capacity * sizeof(Word); s <= sides; ++s)
          prefetch_line(words + s * step);
      });
    }

    const Pool& pool;
    const Probe* probes;
    BurstPrefetcher prefetcher{/*size=*/16};
  };

  // The search is breadth first, so that the cache misses of many trees overlap.
  static void search_inner_nodes(const Pool& pool, Search& search) {
    const Probe* probes = search.probes.begin();
    Prefetcher ahead{pool, probes};
    for (std::size_t next = 0; next < search.inner.size() && !search.has_too_many_visits(); ++next) {
      ahead.advance(search.inner, next);
      const auto [node, probe] = search.inner[next];
      const auto* words = reinterpret_cast<const Word*>(pool[node / 2]);
      const auto* children = reinterpret_cast<const NodeId*>(words + probes[probe].sides * kFanout);
      unsigned slots = compare(words, probes[probe], kFanout).passed;
      NodeVisit *inner = search.inner.room(kFanout + 2), *leaves = search.leaves.room(kFanout + 2);
      const std::size_t count = __builtin_popcount(slots), to_leaves = is_leaf(children[0]);
      search.leaves.commit_to(leaves + count * to_leaves);
      search.inner.commit_to(inner + count * !to_leaves);
      NodeVisit* out = to_leaves ? leaves : inner;
      do {
#pragma GCC unroll 3
        for (int i = 0; i < 3; ++i, slots &= slots - 1) *out++ = {children[std::countr_zero(slots) % kFanout], probe};
      } while (slots);
    }
  }

  static void search(const Pool& pool, Search& search) {
    Prefetcher ahead{pool, search.probes.begin()};
    ahead.advance(search.leaves, 0);
    search_inner_nodes(pool, search);
    if (search.has_too_many_visits()) return;
    for (std::size_t next = 0; next < search.leaves.size(); ++next) {
      ahead.advance(search.leaves, next);
      const Probe& probe = search.probes[search.leaves[next].probe];
      const auto* words = reinterpret_cast<const Word*>(pool[search.leaves[next].node / 2]);
      const auto* tags = reinterpret_cast<const std::uint32_t*>(words + std::size_t{probe.sides} * probe.capacity);
      const auto [passed, in_doubt] = compare(words, probe, probe.capacity);

      Visit* visit = search.visits.room(2);
      const Row* rows = reinterpret_cast<const Row*>(tags + probe.capacity);
#pragma GCC unroll 2
      for (std::size_t first = 0; first < kFanout; first += Visit::kMaxRows) {
        const unsigned wanted = ((passed & in_doubt) >> first) % 256;
        *visit = {kPositionsOfRows[wanted], rows + first, probe.signature, std::uint16_t(__builtin_popcount(wanted)),
                  probe.event};
        visit += wanted != 0;
      }
      search.visits.commit_to(visit);

      // Few slots pass, as a rule, so the first few are taken without a branch.
      unsigned slots = passed & ~in_doubt;
      std::uint32_t* out = search.matches.links.room(kFanout);
      std::uint8_t* events = search.matches.events.room(kFanout);
      std::memset(events, probe.event, kFanout);
      search.matches.links.commit_to(out + __builtin_popcount(slots));
      search.matches.events.commit_to(events + __builtin_popcount(slots));
      do {
#pragma GCC unroll 4
        for (int i = 0; i < 4; ++i, slots &= slots - 1) *out++ = tags[std::countr_zero(slots) % kFanout] % kUnlessTied;
      } while (slots);
    }
  }
};

}  // namespace weir::match
