#include "matching/index/kernels.h"

#include <immintrin.h>

#include <bit>
#include <cstring>

#include "base/prefetch.h"
#include "matching/index/bit_loops.h"
#include "matching/index/vector_loops.h"

namespace weir::match {
namespace {

void scan_plainly(std::span<const Visit> visits, const Signature* signatures, Candidates& candidates,
                  Candidates& matches) {
  for (const Visit& visit : visits)
    for (const std::size_t position : std::span(visit.positions).first(visit.count)) {
      const Row& row = visit.rows[position];
      bool passes = !row.is_hole();
      for (std::size_t i = 0; i < Row::kTests; ++i)
        passes &= row.test(i).passes(signatures[visit.signature][row.column(i)]);
      if (!passes) continue;
      Candidates& list = row.has_tag() ? matches : candidates;
      list.links.push(row.link);
      list.events.push(visit.event);
    }
}

std::size_t count_bits(std::span<const std::uint64_t> words) {
  std::size_t count = 0;
  for (const std::uint64_t word : words) count += __builtin_popcountll(word);
  return count;
}

[[gnu::target("avx2")]] __m256i in_both_halves(const void* bytes) {
  return _mm256_broadcastsi128_si256(_mm_load_si128(static_cast<const __m128i*>(bytes)));
}

struct TestedRows {
  __m256i links;
  unsigned passed, with_tags;  ///< A bit for each row.
};

[[gnu::target("avx2"), gnu::always_inline]] inline TestedRows test_rows(const Visit& visit,
                                                                        const Signature& signature) {
  __m256i rows[4];
#pragma GCC unroll 4
  for (std::size_t i = 0; i < 4; ++i)
    rows[i] = _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(visit.rows + visit.positions[4 + i]),
                                  reinterpret_cast<const __m128i*>(visit.rows + visit.positions[i]));
  // Transposed, each vector holds one field of all eight rows.
  const __m256i front[] = {_mm256_unpacklo_epi32(rows[0], rows[1]), _mm256_unpacklo_epi32(rows[2], rows[3])};
  const __m256i back[] = {_mm256_unpackhi_epi32(rows[0], rows[1]), _mm256_unpackhi_epi32(rows[2], rows[3])};
  const __m256i columns = _mm256_unpacklo_epi64(front[0], front[1]), a = _mm256_unpackhi_epi64(front[0], front[1]);
  const __m256i b = _mm256_unpacklo_epi64(back[0], back[1]), zero = _mm256_setzero_si256();

  // A shuffle looks up 16 bytes, and a blend chooses by the top bit of each byte.
  const __m256i bytes =
      _mm256_blendv_epi8(_mm256_shuffle_epi8(in_both_halves(&signature[0]), columns),
                         _mm256_shuffle_epi8(in_both_halves(&signature[16]), columns), _mm256_slli_epi32(columns, 3));
  const __m256i beyond_range = _mm256_subs_epu8(_mm256_sub_epi8(bytes, a), b);
  constexpr auto kEachBit = static_cast<long long>(0x8040201008040201);
  const __m256i bins = _mm256_srli_epi32(bytes, 4) & _mm256_set1_epi8(15);
  const __m256i in_mask = (_mm256_shuffle_epi8(_mm256_setr_epi64x(kEachBit, 0, kEachBit, 0), bins) & a) |
                          (_mm256_shuffle_epi8(_mm256_setr_epi64x(0, kEachBit, 0, kEachBit), bins) & b);
  const __m256i fails =
      _mm256_blendv_epi8(beyond_range, _mm256_cmpeq_epi8(in_mask, zero), _mm256_slli_epi32(columns, 1));
  const __m256i passes = _mm256_andnot_si256(columns, _mm256_cmpeq_epi32(fails, zero));  // The sign marks a hole.
  return {_mm256_unpackhi_epi64(back[0], back[1]), _mm256_movemask_ps(__m256(passes)) & ((1u << visit.count) - 1),
          unsigned(_mm256_movemask_ps(__m256(_mm256_slli_epi32(columns, 2))))};
}

[[gnu::target("avx2,popcnt"), gnu::always_inline]] inline void append(__m256i all, unsigned rows, int event,
                                                                      Link*& links, std::uint8_t*& events) {
  const __m256i lanes = _mm256_cvtepu8_epi32(_mm_loadu_si64(&kLanes[rows].numbers));
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(links), _mm256_permutevar8x32_epi32(all, lanes));
  std::memset(events, event, Visit::kMaxRows);
  links += __builtin_popcount(rows);
  events += __builtin_popcount(rows);
}

[[gnu::target("avx2,popcnt")]] void scan_with_avx2(std::span<const Visit> visits, const Signature* signatures,
                                                   Candidates& candidates, Candidates& matches) {
  constexpr std::size_t kAtOnce = 512;
  BurstPrefetcher prefetcher;
  for (std::size_t at = 0; at < visits.size();) {
    const std::size_t end = std::min(at + kAtOnce, visits.size());
    Link* links = candidates.links.room((end - at) * Visit::kMaxRows);
    std::uint8_t* events = candidates.events.room((end - at) * Visit::kMaxRows);
    for (; at < end; ++at) {
      prefetcher.advance(at, visits.size(), [&](std::size_t later) {
#pragma GCC unroll 8
        for (const std::size_t position : visits[later].positions) prefetch_line(visits[later].rows + position);
      });
      const Visit& visit = visits[at];
      const auto [all, passed, with_tags] = test_rows(visit, signatures[visit.signature]);
      append(all, passed & ~with_tags, visit.event, links, events);
      if (!(passed & with_tags)) continue;
      std::uint32_t* tags = matches.links.room(Visit::kMaxRows);
      std::uint8_t* matched = matches.events.room(Visit::kMaxRows);
      append(all, passed & with_tags, visit.event, tags, matched);
      matches.links.commit_to(tags);
      matches.events.commit_to(matched);
    }
    candidates.links.commit_to(links);
    candidates.events.commit_to(events);
  }
}

using FourIntegers [[gnu::vector_size(16)]] = std::int32_t;
using EightIntegers [[gnu::vector_size(32)]] = std::int32_t;
using EightWords [[gnu::vector_size(32)]] = Word;
unsigned signs_of_four(const FourIntegers& lanes) { return _mm_movemask_ps(__m128(lanes)); }
[[gnu::target("avx2")]] unsigned signs_of_eight(const EightIntegers& lanes) {
  return _mm256_movemask_ps(__m256(lanes));
}
using PlainLoops = VectorLoops<4, FourWords, FourIntegers, signs_of_four>;
using WideLoops = VectorLoops<8, EightWords, EightIntegers, signs_of_eight>;

/// The function, compiled for AVX2.
template <auto& kFunction, class Result, class... Arguments>
[[gnu::target("avx2,bmi,popcnt"), gnu::flatten]] Result with_avx2(Arguments... arguments) {
  return kFunction(arguments...);
}

template <auto& kFunction, class Result, class... Arguments>
[[gnu::target("avx512f,avx512vl,bmi,popcnt"), gnu::flatten]] Result with_avx512(Arguments... arguments) {
  return kFunction(arguments...);
}

using Bits128 [[gnu::vector_size(16)]] = std::uint64_t;
using Bits256 [[gnu::vector_size(32)]] = std::uint64_t;
using Bits512 [[gnu::vector_size(64)]] = std::uint64_t;
bool any_of_64(const std::uint64_t& bits) { return bits != 0; }
bool any_of_128(const Bits128& bits) { return (bits[0] | bits[1]) != 0; }
[[gnu::target("avx2")]] bool any_of_256(const Bits256& bits) {
  return !_mm256_testz_si256(__m256i(bits), __m256i(bits));
}
[[gnu::target("avx512f")]] bool any_of_512(const Bits512& bits) {
  return _mm512_test_epi64_mask(__m512i(bits), __m512i(bits));
}

template <class OfFourWords, class OfEightWords>
[[gnu::flatten]] void run_bit_programs(std::span<const BitVisit> visits, std::size_t count, const Bitmaps& bitmaps,
                                       WorkList<BitHit>& hits) {
  if (bitmaps.words() == 1) return BitLoops<std::uint64_t, 1, 4, any_of_64>::run(visits, count, bitmaps, hits);
  if (bitmaps.words() == 2) return BitLoops<Bits128, 1, 4, any_of_128>::run(visits, count, bitmaps, hits);
  if (bitmaps.words() == 4) return OfFourWords::run(visits, count, bitmaps, hits);
  OfEightWords::run(visits, count, bitmaps, hits);
}
template <std::size_t kParts>
using PlainBits = BitLoops<Bits128, kParts, 4 / kParts, any_of_128>;
template <std::size_t kParts>
using WideBits = BitLoops<Bits256, kParts, 4 / kParts, any_of_256>;
using WidestBits = BitLoops<Bits512, 1, 4, any_of_512>;

constexpr Kernels wide_kernels(const char* name, decltype(Kernels::run_bit_programs) run_bit_programs) {
  return {name,
          with_avx2<WideLoops::sift>,
          scan_with_avx2,
          with_avx2<WideLoops::search>,
          with_avx2<WideLoops::best_children>,
          with_avx2<WideLoops::hull>,
          with_avx2<WideLoops::slots_holding>,
          with_avx2<count_bits>,
          run_bit_programs};
}

}  // namespace

std::span<const Kernels> usable_kernels() {
  static constexpr Kernels kAll[] = {
      wide_kernels("avx512", with_avx512<run_bit_programs<WideBits<1>, WidestBits>>),
      wide_kernels("avx2", with_avx2<run_bit_programs<WideBits<1>, WideBits<2>>>),
      {"plain", PlainLoops::sift, scan_plainly, PlainLoops::search, PlainLoops::best_children, PlainLoops::hull,
       PlainLoops::slots_holding, count_bits, run_bit_programs<PlainBits<2>, PlainBits<4>>}};
  static const std::size_t unusable = [] {
    __builtin_cpu_init();
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi") || !__builtin_cpu_supports("popcnt"))
      return 2;
    return __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512vl") ? 0 : 1;
  }();
  return std::span(kAll).subspan(unusable);
}

}  // namespace weir::match
