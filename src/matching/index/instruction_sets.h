#pragma once

// What each instruction set supplies to the kernels:
//
//   compare(columns, probe)            the slots of a node that accept the probe's values, and those that tie with one
//   follow(links, slots, probe, out)   a visit to each of those slots' children; may write kFanout in all
//   pack(links, slots, out)            the links of those slots, side by side; may write kFanout in all
//   Vector, widen(bounds, vector)      some doubles, made from as many floats

#include <immintrin.h>

#include <bit>

#include "matching/index/kernels.h"

namespace weir::match {

struct Comparison {
  unsigned passed, tied;
};

struct Sse2 {
  using Vector = __m128d;
  static void widen(const float* bounds, Vector& wide) { wide = Vector{bounds[0], bounds[1]}; }

  static Comparison compare(const float* columns, const Probe& probe) {
    Comparison slots{};
    for (std::size_t first = 0; first < probe.capacity; first += 4) {
      __m128 passed = _mm_castsi128_ps(_mm_set1_epi8(-1)), tied = _mm_setzero_ps();
      for (std::size_t c = 0; c < probe.columns; ++c) {
        const __m128 bounds = _mm_load_ps(columns + c * probe.capacity + first), value = _mm_set1_ps(probe.values[c]);
        passed = _mm_and_ps(passed, _mm_cmple_ps(bounds, value));
        tied = _mm_or_ps(tied, _mm_cmpeq_ps(bounds, value));
      }
      slots.passed |= _mm_movemask_ps(passed) << first;
      slots.tied |= _mm_movemask_ps(tied) << first;
    }
    return slots;
  }

  static void follow(const NodeId* links, unsigned slots, std::uint32_t probe, Visit* out) {
    for (; slots; slots &= slots - 1) *out++ = {links[std::countr_zero(slots)], probe};
  }
  static void pack(const std::uint32_t* links, unsigned slots, std::uint32_t* out) {
    for (; slots; slots &= slots - 1) *out++ = links[std::countr_zero(slots)];
  }
};

struct Avx2 {
  using Vector = __m256d;
  [[gnu::target("avx2")]] static void widen(const float* bounds, Vector& wide) {
    wide = _mm256_cvtps_pd(_mm_load_ps(bounds));
  }

  /// In a node with fewer than 16 slots, the first eight are read twice. In one with four, the read runs into the next
  /// column or the links, and those results are masked off.
  [[gnu::target("avx2")]] static Comparison compare(const float* columns, const Probe& probe) {
    const std::size_t second_half = probe.capacity / kFanout * 8;
    __m256 passed[2], tied[2] = {};
    passed[0] = passed[1] = _mm256_castsi256_ps(_mm256_set1_epi8(-1));
    for (std::size_t c = 0; c < probe.columns; ++c, columns += probe.capacity)
      for (std::size_t half = 0; half < 2; ++half) {
        const __m256 bounds = _mm256_loadu_ps(columns + half * second_half), value = _mm256_set1_ps(probe.values[c]);
        passed[half] = _mm256_and_ps(passed[half], _mm256_cmp_ps(bounds, value, _CMP_LE_OQ));
        tied[half] = _mm256_or_ps(tied[half], _mm256_cmp_ps(bounds, value, _CMP_EQ_OQ));
      }
    return {(_mm256_movemask_ps(passed[0]) | _mm256_movemask_ps(passed[1]) << 8) & ((1u << probe.capacity) - 1),
            static_cast<unsigned>(_mm256_movemask_ps(tied[0]) | _mm256_movemask_ps(tied[1]) << 8)};
  }

  /// Few slots pass, as a rule, so the first few are taken without a branch.
  static void follow(const NodeId* links, unsigned slots, std::uint32_t probe, Visit* out) {
    do
      for (int i = 0; i < 4; ++i, slots &= slots - 1) *out++ = {links[std::countr_zero(slots) % kFanout], probe};
    while (slots);
  }
  static void pack(const std::uint32_t* links, unsigned slots, std::uint32_t* out) {
    do
      for (int i = 0; i < 4; ++i, slots &= slots - 1) *out++ = links[std::countr_zero(slots) % kFanout];
    while (slots);
  }
};

struct Avx512 {
  static_assert(kFanout == 16);
  using Vector = __m512d;
  [[gnu::target("avx512f")]] static void widen(const float* bounds, Vector& wide) {
    wide = _mm512_maskz_cvtps_pd(0xff, _mm256_load_ps(bounds));
  }

  [[gnu::target("avx512f")]] static Comparison compare(const float* columns, const Probe& probe) {
    const __mmask16 all = (1u << probe.capacity) - 1;
    __mmask16 passed = all, clear = all;
    for (std::size_t c = 0; c < probe.columns; ++c, columns += probe.capacity) {
      const __m512 bounds = _mm512_maskz_loadu_ps(all, columns), value = _mm512_set1_ps(probe.values[c]);
      passed = _mm512_mask_cmp_ps_mask(passed, bounds, value, _CMP_LE_OQ);
      clear = _mm512_mask_cmp_ps_mask(clear, bounds, value, _CMP_LT_OQ);
    }
    return {passed, ~unsigned{clear}};
  }

  [[gnu::target("avx512f")]] static void follow(const NodeId* links, unsigned slots, std::uint32_t probe, Visit* out) {
    const __m512i children = _mm512_maskz_compress_epi32(slots, _mm512_load_si512(links));
    const __m512i probes = _mm512_set1_epi32(probe);
    const __m512i first = _mm512_setr_epi32(0, 16, 1, 16, 2, 16, 3, 16, 4, 16, 5, 16, 6, 16, 7, 16);
    const __m512i second = _mm512_add_epi32(first, _mm512_set1_epi32(8));
    _mm512_storeu_si512(out, _mm512_permutex2var_epi32(children, first, probes));
    if (std::popcount(slots) > 8) _mm512_storeu_si512(out + 8, _mm512_permutex2var_epi32(children, second, probes));
  }
  [[gnu::target("avx512f")]] static void pack(const std::uint32_t* links, unsigned slots, std::uint32_t* out) {
    _mm512_storeu_si512(out, _mm512_maskz_compress_epi32(slots, _mm512_maskz_loadu_epi32(slots, links)));
  }
};

}  // namespace weir::match
