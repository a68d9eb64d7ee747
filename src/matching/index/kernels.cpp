// Highway compiles this file once for each instruction set. Debian has no static build of its library, so only its
// headers are used, and usable_kernels() asks the processor itself.

#include "matching/index/kernels.h"

#include <algorithm>
#include <vector>

#ifndef HWY_DISABLED_TARGETS
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_AVX3_DL)
#endif
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matching/index/kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace weir::match::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<Word, kFanout> kWords;
constexpr hn::ScalableTag<double> kDoubles;
constexpr hn::Rebind<Word, decltype(kDoubles)> kFewWords;
constexpr hn::Rebind<float, decltype(kDoubles)> kFewFloats;
constexpr std::size_t kLanes = hn::MaxLanes(kWords), kFewLanes = hn::MaxLanes(kDoubles);

using Doubles = hn::Vec<decltype(kDoubles)>;

/// A node is prefetched this many visits before it is read.
constexpr std::size_t kAhead = 32;

template <class Tag>
HWY_INLINE unsigned bits_of(Tag tag, hn::Mask<Tag> mask) {
  // Reading more than was just written would stall the processor.
  std::uint8_t bytes[8];
  hn::StoreMaskBits(tag, mask, bytes);
  if constexpr (hn::MaxLanes(Tag()) <= 8)
    return bytes[0];
  else
    return load<std::uint16_t>(reinterpret_cast<const char*>(bytes));
}

/// Lanes beyond the node's capacity hold nothing of use. A small node's slots are read repeatedly, because a loop of
/// fixed length is cheaper than a mispredicted branch. Four slots are read as eight, which what follows them in the
/// node makes room for.
HWY_INLINE auto load_slots(const void* column, std::size_t first, std::size_t capacity) {
  const Word* words = static_cast<const Word*>(column);
  if constexpr (kLanes == kFanout)
    return hn::MaskedLoad(hn::FirstN(kWords, capacity), kWords, words);
  else
    return hn::LoadU(kWords, words + (first & (capacity - 1)));
}

template <class Vector>
HWY_INLINE Vector flipped(Vector bits) {
  return hn::Xor(bits, hn::And(hn::ShiftRight<31>(bits), hn::Set(kFewWords, INT32_MAX)));
}

// ---- Matching ----

HWY_INLINE void store_words(Doubles places, Word* words) {
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128
  // Without vector instructions, Highway rounds large numbers to the greatest float and not to infinity.
  std::array<double, kFewLanes> lanes;
  hn::StoreU(places, kDoubles, lanes.data());
  for (const double lane : lanes) *words++ = std::isnan(lane) ? kAbsentWord : word_of(lane);
#else
  const auto rounded = hn::DemoteTo(kFewFloats, places + hn::Zero(kDoubles));
  const auto is_number = hn::RebindMask(kFewWords, hn::Eq(rounded, rounded));
  hn::Store(hn::IfThenElse(is_number, flipped(hn::BitCast(kFewWords, rounded)), hn::Set(kFewWords, kAbsentWord)),
            kFewWords, words);
#endif
}

void encode_bounds(const Key* numbers, std::size_t count, const Scale& scale, Word* lower, Word* upper) {
  const auto all = [](double number) HWY_ATTR { return hn::Set(kDoubles, number); };
  for (std::size_t first = 0; first < count; first += kFewLanes) {
    const Doubles number = hn::BitCast(kDoubles, hn::Load(hn::ScalableTag<Key>(), numbers + first));
    Doubles place = (number - all(scale.origin)) * all(scale.slope);
    for (const Scale::Ramp& ramp : scale.ramps)
      place += (hn::Clamp(number, all(ramp.from), all(ramp.to)) - all(ramp.zero)) * all(ramp.slope);
    store_words(place, lower + first);
    store_words(hn::Neg(place), upper + first);
  }
}

EventSet admit(const Row& row, Width width, const Word* const* columns, std::size_t count) {
  EventSet open = EventSet::first(count);
  for (std::size_t c = 0; c < width.columns; ++c) {
    const auto word = hn::Set(kWords, row[c]);
    for (std::size_t base = 0; base < count; base += 64) {
      std::uint64_t failed = 0;
      for (std::size_t first = 0; first < 64; first += kLanes) {
        const auto events = hn::Load(kWords, columns[c] + base + first);
        const auto fails = c < width.bounds ? hn::Lt(events, word) : hn::Eq(hn::And(events, word), hn::Zero(kWords));
        failed |= std::uint64_t{bits_of(kWords, fails)} << first;
      }
      open.words[base / 64] &= ~failed;
    }
  }
  return open;
}

struct Comparison {
  unsigned passed, tied;
};

HWY_INLINE Comparison compare(const Word* column, const Probe& probe, std::size_t capacity) {
  constexpr std::size_t kParts = kFanout / kLanes;
  hn::Mask<decltype(kWords)> fails[kParts], ties[kParts];
  const auto for_each_part = [](auto act) HWY_ATTR __attribute__((always_inline)) {
#pragma GCC unroll 16
    for (std::size_t part = 0; part < kParts; ++part) act(part);
  };
  for_each_part([&](std::size_t part) HWY_ATTR { fails[part] = ties[part] = hn::FirstN(kWords, 0); });
  std::size_t c = 0;
  for (; c < probe.width.bounds; ++c, column += capacity)
    for_each_part([&](std::size_t part) HWY_ATTR {
      const auto bounds = load_slots(column, part * kLanes, capacity), word = hn::Set(kWords, probe.words[c]);
      fails[part] = hn::Or(fails[part], hn::Gt(bounds, word));
      ties[part] = hn::Or(ties[part], hn::Eq(bounds, word));
    });
  for (; c < probe.width.columns; ++c, column += capacity)
    for_each_part([&](std::size_t part) HWY_ATTR {
      const auto met = hn::And(load_slots(column, part * kLanes, capacity), hn::Set(kWords, probe.words[c]));
      fails[part] = hn::Or(fails[part], hn::Eq(met, hn::Zero(kWords)));
    });
  unsigned failed = 0, tied = 0;
  for_each_part([&](std::size_t part) HWY_ATTR {
    failed |= bits_of(kWords, fails[part]) << part * kLanes;
    tied |= bits_of(kWords, ties[part]) << part * kLanes;
  });
  return {~failed & ((1u << capacity) - 1), tied};
}

/// Writes the links of those slots side by side, and may write kFanout in all.
HWY_INLINE void pack(const Link* links, unsigned slots, Link* out) {
#if HWY_TARGET <= HWY_AVX3
  const auto bytes = std::bit_cast<std::array<std::uint8_t, 8>>(std::uint64_t{slots});
  const auto mask = hn::LoadMaskBits(kWords, bytes.data());
  hn::StoreU(hn::Compress(hn::MaskedLoad(mask, kWords, reinterpret_cast<const Word*>(links)), mask), kWords,
             reinterpret_cast<Word*>(out));
#else
  // Few slots pass, as a rule, so the first few are taken without a branch.
  do
    for (int i = 0; i < 4; ++i, slots &= slots - 1) *out++ = links[std::countr_zero(slots) % kFanout];
  while (slots);
#endif
}

/// Prefetches the nodes in a queue some way ahead of the one being read.
struct Prefetcher {
  HWY_INLINE void advance(const Visit* queue, std::size_t size, std::size_t reading) {
    for (const std::size_t end = std::min(size, reading + kAhead); next < end; ++next) {
      const Probe& probe = probes[queue[next].probe];
      // This loops over columns and not cache lines, so that small and large nodes take the same branches.
      const Word* column = columns_of(pool, queue[next].node);
      for (std::size_t c = 0; c <= probe.width.columns; ++c, column += probe.capacity) prefetch_line_far(column);
    }
  }

  const Pool& pool;
  const Probe* probes;
  std::size_t next = 0;
};

// The search is breadth first, so that the cache misses of many trees overlap.
HWY_INLINE void search_inner(const Pool& pool, Search& search) {
  const Probe* probes = search.probes.begin();
  Prefetcher ahead{pool, probes};
  for (std::size_t next = 0; next < search.inner.size() && !search.has_too_many_visits(); ++next) {
    ahead.advance(search.inner.begin(), search.inner.size(), next);
    const auto [node, probe] = search.inner[next];
    const Word* columns = columns_of(pool, node);
    const auto* links = reinterpret_cast<const NodeId*>(columns + probes[probe].width.columns * kFanout);
    unsigned slots = compare(columns, probes[probe], kFanout).passed;
    Visit *inner = search.inner.room(kFanout + 2), *leaves = search.leaves.room(kFanout + 2);
    const bool to_leaves = is_leaf(links[0]);
    search.leaves.commit_to(leaves + std::popcount(slots) * to_leaves);
    search.inner.commit_to(inner + std::popcount(slots) * !to_leaves);
    Visit* out = to_leaves ? leaves : inner;
    do {
#pragma GCC unroll 3
      for (int i = 0; i < 3; ++i, slots &= slots - 1)
        *out++ = std::bit_cast<Visit>(links[std::countr_zero(slots) % kFanout] | std::uint64_t{probe} << 32);
    } while (slots);
  }
}

void search(const Pool& pool, Search& search) {
  const Probe* probes = search.probes.begin();
  Prefetcher ahead{pool, probes};
  ahead.advance(search.leaves.begin(), search.leaves.size(), 0);
  search_inner(pool, search);
  if (search.has_too_many_visits()) return;

  const std::span<const Visit> leaves(search.leaves.begin(), search.leaves.size());
  Hit* hit = search.hits.room(leaves.size());
  for (std::size_t next = 0; next < leaves.size(); ++next) {
    ahead.advance(leaves.data(), leaves.size(), next);
    const Probe& probe = probes[leaves[next].probe];
    const Word* columns = columns_of(pool, leaves[next].node);
    const auto [passed, tied] = compare(columns, probe, probe.capacity);
    *hit = {reinterpret_cast<const Link*>(columns + probe.width.columns * probe.capacity), leaves[next],
            static_cast<std::uint16_t>(passed), static_cast<std::uint16_t>(passed & tied), probe.event};
    hit += passed != 0;
  }
  search.hits.commit_to(hit);
}

void collect(std::span<const Hit* const> hits, Link* links) {
  for (const Hit* hit : hits) {
    pack(hit->links, hit->slots, links);
    links += std::popcount(hit->slots);
  }
}

// ---- Changing ----

/// Selectivity::of() for a few slots of the node, as they are or as they would be with the row.
template <bool kWithRow>
HWY_INLINE Doubles chances(Node& node, std::size_t first, const Row& row, const Selectivity& selectivity) {
  const Geometry& geometry = selectivity.geometry;
  const auto bound = [&](std::size_t c) HWY_ATTR {
    auto words = hn::Load(kFewWords, node.column(c) + first);
    if constexpr (kWithRow) words = hn::Min(words, hn::Set(kFewWords, row[c]));
    words = hn::Clamp(words, hn::Set(kFewWords, selectivity.floors[c]), hn::Set(kFewWords, word_of(Geometry::kFar)));
    return hn::PromoteTo(kDoubles, hn::BitCast(kFewFloats, flipped(words)));
  };
  Doubles width = hn::Set(kDoubles, 1), distance = width;
  for (std::size_t c = 0; c < geometry.first_threshold(); c += 2)
    width *=
        hn::Max(hn::Neg(bound(c + 1)) - bound(c), hn::Zero(kDoubles)) + hn::Set(kDoubles, Selectivity::kLeastWidth);
  for (std::size_t c = geometry.first_threshold(); c < geometry.bounds; ++c)
    distance *= bound(c) - hn::Set(kDoubles, selectivity.origin[c]);
  for (std::size_t c = geometry.bounds; c < geometry.columns; ++c) {
    auto words = hn::Load(kFewWords, node.column(c) + first);
    if constexpr (kWithRow) words = hn::Or(words, hn::Set(kFewWords, row[c]));
    const auto named = hn::And(words, hn::Set(kFewWords, geometry.extremes[c]));
    const auto bins = hn::PopulationCount(hn::BitCast(hn::RebindToUnsigned<decltype(kFewWords)>(), named));
    width *= hn::PromoteTo(kDoubles, hn::BitCast(kFewWords, bins)) + hn::Set(kDoubles, Selectivity::kLeastBins);
  }
  return geometry.bounds > geometry.first_threshold() ? width / (distance * distance) : width;
}

// An event that enters a child pays for the new row, and one that enters only because the child was stretched pays for
// all the rows that were there before. Overstating those keeps siblings from creeping over each other.
unsigned best_children(Node& node, const Row& row, const Selectivity& selectivity) {
  constexpr double kRowsBefore = 10'000;
  const Doubles infinite = hn::Set(kDoubles, INFINITY);
  Doubles costs[kFanout / kFewLanes], cheapest = infinite;
  for (std::size_t first = 0; first < kFanout; first += kFewLanes) {
    const Doubles now = chances<false>(node, first, row, selectivity);
    const Doubles stretched = chances<true>(node, first, row, selectivity);
    const Doubles cost = stretched + (stretched - now) * hn::Set(kDoubles, kRowsBefore);
    const auto is_used = hn::FirstN(kDoubles, node.count - std::min<std::size_t>(first, node.count));
    costs[first / kFewLanes] = hn::IfThenElse(hn::And(is_used, hn::Lt(cost, infinite)), cost, infinite);
    cheapest = hn::Min(cheapest, costs[first / kFewLanes]);
  }
  cheapest = hn::MinOfLanes(kDoubles, cheapest);
  unsigned best = 0;
  for (std::size_t first = 0; first < kFanout; first += kFewLanes)
    best |= bits_of(kDoubles, hn::Eq(costs[first / kFewLanes], cheapest)) << first;
  return best & ((1u << node.count) - 1);
}

/// Folds a column's words into one. A small node's are read repeatedly, because a loop of fixed length is cheaper than
/// a mispredicted branch.
template <bool kIsBound>
HWY_INLINE Word united(Node& node, std::size_t column) {
  constexpr hn::CappedTag<Word, 4> kFour;
  auto all = hn::Load(kFour, node.column(column));
  for (std::size_t first = hn::MaxLanes(kFour); first < kFanout; first += hn::MaxLanes(kFour)) {
    const auto more = hn::Load(kFour, node.column(column) + (first & (node.capacity - 1)));
    all = kIsBound ? hn::Min(all, more) : hn::Or(all, more);
  }
  std::array<Word, hn::MaxLanes(kFour)> lanes;
  hn::StoreU(all, kFour, lanes.data());
  Word word = lanes[0];
  for (const Word lane : lanes) word = kIsBound ? std::min(word, lane) : word | lane;
  return word;
}

void hull(Node& node, Row& hull) {
  for (std::size_t c = 0; c < node.width.bounds; ++c) hull[c] = united<true>(node, c);
  for (std::size_t c = node.width.bounds; c < node.width.columns; ++c) hull[c] = united<false>(node, c);
}

bool covers(Node& node, const Row& row) {
  bool is_inside = true;
  for (std::size_t c = 0; c < node.width.bounds; ++c) is_inside &= united<true>(node, c) <= row[c];
  for (std::size_t c = node.width.bounds; c < node.width.columns; ++c) is_inside &= !(row[c] & ~united<false>(node, c));
  return is_inside;
}

HWY_INLINE unsigned slots_holding(const Node& node, const std::uint32_t* column, Word wanted) {
  unsigned slots = 0;
  for (std::size_t first = 0; first < kFanout; first += kLanes)
    slots |= bits_of(kWords, hn::Eq(load_slots(column, first, node.capacity), hn::Set(kWords, wanted))) << first;
  return slots & ((1u << node.count) - 1);
}

std::size_t slot_of_child(Node& node, NodeId child) {
  return std::countr_zero(slots_holding(node, node.links(), child));
}

// A handle seldom has two rows in one leaf, so the places seldom need to be read.
std::size_t slot_of_owner(Node& leaf, Owner owner) {
  unsigned slots = slots_holding(leaf, leaf.handles(), owner.handle);
  while ((slots & (slots - 1)) && leaf.place(std::countr_zero(slots)) != owner.place) slots &= slots - 1;
  return std::countr_zero(slots);
}

std::size_t count_common(const std::uint64_t* a, const std::uint64_t* b, std::size_t words) {
  std::size_t count = 0;
  for (std::size_t i = 0; i < words; ++i) count += std::popcount(a[i] & b[i]);
  return count;
}

Kernels kernels(const char* name) {
  return {name, encode_bounds, admit,         search,        collect,     best_children,
          hull, covers,        slot_of_child, slot_of_owner, count_common};
}

}  // namespace weir::match::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace weir::match {

std::span<const Kernels> usable_kernels() {
  static const std::vector<Kernels> usable = [] {
    __builtin_cpu_init();
    const bool sse4 =
        __builtin_cpu_supports("sse4.2") && __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul");
    const bool avx2 = sse4 && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") &&
                      __builtin_cpu_supports("bmi2") && __builtin_cpu_supports("fma");
    const bool avx512 = avx2 && __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512vl") &&
                        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw");
    std::vector<Kernels> all;
    if (avx512) all.push_back(N_AVX3::kernels("avx512"));
    if (avx2) all.push_back(N_AVX2::kernels("avx2"));
    if (sse4) all.push_back(N_SSE4::kernels("sse4"));
    all.push_back(HWY_STATIC_DISPATCH(kernels)("plain"));
    return all;
  }();
  return usable;
}

}  // namespace weir::match
#endif
