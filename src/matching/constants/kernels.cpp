#include "matching/constants/kernels.h"

#include <immintrin.h>

namespace weir::match::constants {
namespace {

struct FourFloats {
  using Floats [[gnu::vector_size(16)]] = float;
  using Bits [[gnu::vector_size(16)]] = std::int32_t;
  static void fill(Floats& all, float number) { all = _mm_set1_ps(number); }
  static unsigned at_least(const Floats& one, const Floats& other) { return _mm_movemask_ps(_mm_cmpge_ps(one, other)); }
};

struct EightFloats {
  using Floats [[gnu::vector_size(32)]] = float;
  using Bits [[gnu::vector_size(32)]] = std::int32_t;
  [[gnu::target("avx2")]] static void fill(Floats& all, float number) { all = _mm256_set1_ps(number); }
  [[gnu::target("avx2")]] static unsigned at_least(const Floats& one, const Floats& other) {
    return _mm256_movemask_ps(_mm256_cmp_ps(one, other, _CMP_GE_OQ));
  }
};

struct SixteenFloats {
  using Floats [[gnu::vector_size(64)]] = float;
  using Bits [[gnu::vector_size(64)]] = std::int32_t;
  [[gnu::target("avx512f")]] static void fill(Floats& all, float number) { all = _mm512_set1_ps(number); }
  [[gnu::target("avx512f")]] static unsigned at_least(const Floats& one, const Floats& other) {
    return _mm512_cmp_ps_mask(one, other, _CMP_GE_OQ);
  }
};

/// Interval arithmetic, with each interval as a middle and a radius.
template <class Vector, bool kIsLeaf>
struct NodeTest {
  using Floats = typename Vector::Floats;
  using Bits = typename Vector::Bits;
  static constexpr std::size_t kParts = sizeof(Column) / sizeof(Floats), kWidth = kSlots / kParts;

  /// Several events share the loading of each column.
  template <std::size_t kEvents>
  [[gnu::always_inline]] unsigned test(Lane* lanes) const {
    std::array<const Inexact<float>*, kEvents> terms;
    std::array<Lane, kEvents> results;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kEvents; ++i) {
      terms[i] = events + std::uint16_t(lanes[i]) * dimensions;
      results[i] = lanes[i] | ~Lane{0} << kFirstSlotBit;
    }
    layout.for_each_test([&](Layout::Test test) __attribute__((always_inline)) {
#pragma GCC unroll 4
      for (std::size_t part = 0; part < kParts; ++part) test_part<kEvents>(test, part, terms, results);
    });
    Lane any = 0;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kEvents; ++i) any |= lanes[i] = results[i];
    return any >> kFirstSlotBit;
  }

  template <std::size_t kEvents>
  [[gnu::always_inline]] void test_part(Layout::Test test, std::size_t part,
                                        const std::array<const Inexact<float>*, kEvents>& terms,
                                        std::array<Lane, kEvents>& results) const {
    const Floats* const lows = reinterpret_cast<const Floats*>(node.lows()) + part;
    const Floats* const highs = lows + (kIsLeaf ? 0 : dimensions * kParts);
    Floats middles[kEvents], radii[kEvents];
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kEvents; ++i) {
      middles[i] = Floats{};
      Vector::fill(radii[i], terms[i][test.bound()].error);
    }
    for (std::size_t term = test.first; term < test.bound(); ++term) {
      const Floats low = lows[term * kParts], high = highs[term * kParts];
      const Floats radius = (high - low) * 0.5F, middle = kIsLeaf ? low : low + radius;
      const auto magnitude = Floats(Bits(middle) & INT32_MAX);
      const Floats size = kIsLeaf ? magnitude : magnitude + radius;
#pragma GCC unroll 4
      for (std::size_t i = 0; i < kEvents; ++i) {
        Floats value, error;
        Vector::fill(value, terms[i][term].value);
        Vector::fill(error, terms[i][term].error);
        middles[i] += middle * value;
        radii[i] += size * error;
        if (!kIsLeaf) radii[i] += radius * Floats(Bits(value) & INT32_MAX);
      }
    }
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kEvents; ++i) {
      unsigned passes = Vector::at_least(middles[i] + radii[i], lows[test.bound() * kParts]);
      if (test.is_band) passes &= Vector::at_least(highs[(test.bound() + 1) * kParts], middles[i] - radii[i]);
      results[i] &= ~((passes ^ ((1U << kWidth) - 1)) << (kFirstSlotBit + part * kWidth));
    }
  }

  [[gnu::always_inline]] static unsigned run(const Node* node, Layout layout, std::size_t dimensions,
                                             const Inexact<float>* events, std::span<Lane> lanes) {
    constexpr std::size_t kAtOnce = 4;
    const NodeTest tester{*node, layout, dimensions, events};
    unsigned any = 0;
    std::size_t at = 0;
    for (; at + kAtOnce <= lanes.size(); at += kAtOnce) any |= tester.test<kAtOnce>(&lanes[at]);
    for (; at < lanes.size(); ++at) any |= tester.test<1>(&lanes[at]);
    return any;
  }

  const Node& node;
  Layout layout;
  std::size_t dimensions;
  const Inexact<float>* events;
};

template <bool kIsLeaf, class... Arguments>
[[gnu::flatten]] unsigned test_plainly(Arguments... arguments) {
  return NodeTest<FourFloats, kIsLeaf>::run(arguments...);
}
template <bool kIsLeaf, class... Arguments>
[[gnu::target("avx2,fma,bmi"), gnu::flatten]] unsigned test_with_avx2(Arguments... arguments) {
  return NodeTest<EightFloats, kIsLeaf>::run(arguments...);
}
template <bool kIsLeaf, class... Arguments>
[[gnu::target("avx512f,fma,bmi"), gnu::flatten]] unsigned test_with_avx512(Arguments... arguments) {
  return NodeTest<SixteenFloats, kIsLeaf>::run(arguments...);
}

std::size_t keep_plainly(std::span<const Lane> lanes, unsigned slot, Lane* kept) {
  std::size_t count = 0;
  for (const Lane lane : lanes) {
    kept[count] = lane;
    count += lane >> (kFirstSlotBit + slot) & 1;
  }
  return count;
}

[[gnu::target("avx512f,popcnt")]] std::size_t keep_with_avx512(std::span<const Lane> lanes, unsigned slot, Lane* kept) {
  const __m512i bit = _mm512_set1_epi32(int(1U << (kFirstSlotBit + slot)));
  std::size_t count = 0;
  for (std::size_t at = 0; at < lanes.size(); at += kSlots) {
    const __m512i some = _mm512_loadu_si512(lanes.data() + at);
    const __mmask16 passing = _mm512_mask_test_epi32_mask((1U << std::min(lanes.size() - at, kSlots)) - 1, some, bit);
    _mm512_storeu_si512(kept + count, _mm512_mask_compress_epi32(some, passing, some));
    count += __builtin_popcount(passing);
  }
  return count;
}

}  // namespace

Vectors widest_vectors() {
  __builtin_cpu_init();
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma") || !__builtin_cpu_supports("bmi"))
    return Vectors::plain;
  return __builtin_cpu_supports("avx512f") ? Vectors::avx512 : Vectors::avx2;
}

const Kernels& kernels_for(Vectors vectors) {
  static constexpr Kernels kAll[] = {{test_plainly<true>, test_plainly<false>, keep_plainly},
                                     {test_with_avx2<true>, test_with_avx2<false>, keep_plainly},
                                     {test_with_avx512<true>, test_with_avx512<false>, keep_with_avx512}};
  return kAll[static_cast<int>(vectors)];
}

}  // namespace weir::match::constants
