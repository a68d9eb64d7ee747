#pragma once

// Small vector operations that every x86-64 processor has, so they are inlined with no choice of instruction set. Each
// that compares returns a bit for each lane.

#include <emmintrin.h>

namespace weir::lanes {

/// Which of 16 bytes are that one.
inline unsigned equal(const char* bytes, char wanted) {
  return _mm_movemask_epi8(
      _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes)), _mm_set1_epi8(wanted)));
}

/// Which of 16 numbers lie in the closed interval.
inline unsigned between(const float* numbers, float low, float high) {
  const auto four = [&](int first) {
    const __m128 part = _mm_loadu_ps(numbers + first);
    return _mm_castps_si128(_mm_and_ps(_mm_cmple_ps(_mm_set1_ps(low), part), _mm_cmple_ps(part, _mm_set1_ps(high))));
  };
  return _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(four(0), four(4)), _mm_packs_epi32(four(8), four(12))));
}

/// Which of four numbers are greater than their counterparts.
inline unsigned greater(const float* numbers, const float* others) {
  return _mm_movemask_ps(_mm_cmpgt_ps(_mm_loadu_ps(numbers), _mm_loadu_ps(others)));
}

/// Which of two doubles are at most the number, and in the next two bits, which are at least the number.
inline unsigned compare_two(const char* doubles, double number) {
  const __m128d two = _mm_castsi128_pd(_mm_loadu_si128(reinterpret_cast<const __m128i*>(doubles)));
  const __m128d one = _mm_set1_pd(number);
  return _mm_movemask_ps(
      _mm_shuffle_ps(_mm_castpd_ps(_mm_cmple_pd(two, one)), _mm_castpd_ps(_mm_cmple_pd(one, two)), 0x88));
}

/// NaN becomes `low`. The compiler would make std::clamp() two branches.
inline double clamp(double number, double low, double high) {
  return _mm_cvtsd_f64(_mm_min_sd(_mm_max_sd(_mm_set_sd(number), _mm_set_sd(low)), _mm_set_sd(high)));
}
inline float at_least(float number, float low) {
  return _mm_cvtss_f32(_mm_max_ss(_mm_set_ss(number), _mm_set_ss(low)));
}

}  // namespace weir::lanes
