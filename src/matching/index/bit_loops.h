#pragma once

#include <span>

#include "base/prefetch.h"
#include "matching/index/bit_table.h"
#include "matching/index/work_list.h"

namespace weir::match {

/// A page of programs that is to be run.
struct BitVisit {
  const BitWord* programs;
  const BitShelf::Owner* owners;
  BitShape shape;
  std::uint16_t count;
  Bitmap guard;
  std::uint16_t words;
};

/// The events that one program has passed.
struct BitHit {
  std::array<std::uint64_t, Bitmaps::kMostEvents / 64> events;
  const BitShelf::Owner* owner;
};

/// Runs programs on bitmaps that are kParts vectors wide. All the programs of a page take the same branches, so
/// kTogether of them take each step at once.
template <class Vector, std::size_t kParts, std::size_t kTogether, bool (*kHasAny)(const Vector&)>
class BitLoops {
 public:
  /// It runs the first `count` visits, and prefetches for the rest.
  static void run(std::span<const BitVisit> visits, std::size_t count, const Bitmaps& bitmaps, WorkList<BitHit>& hits) {
    constexpr std::size_t kVisitsAhead = 4, kWordsAhead = 96, kWordsInALine = 8, kFewEvents = 16;
    const auto* const bits = reinterpret_cast<const Vector*>(bitmaps[kNoEvents].data());
    for (std::size_t at = 0; at < count; ++at) {
      const BitWord* const later = visits[std::min(at + kVisitsAhead, visits.size() - 1)].programs;
      prefetch_line(later);
      prefetch_line(later + kWordsInALine);
      const BitVisit visit = visits[at];
      std::size_t events = 0;
      for (const std::uint64_t word : bitmaps[visit.guard]) events += std::popcount(word);
      const bool is_eager = events <= kFewEvents;
      const BitWord* const next_page = visits[std::min(at + 1, visits.size() - 1)].programs;
      const std::size_t total = std::size_t{visit.words} * visit.count;
      BitHit* end = hits.room(visit.count);
      std::size_t index = 0;
      for (; index + kTogether <= visit.count; index += kTogether) {
        for (std::size_t word = 0; word < kTogether * visit.words; word += kWordsInALine) {
          const std::size_t ahead = index * visit.words + word + std::min(kWordsAhead, total);
          prefetch_line(ahead < total ? visit.programs + ahead : next_page + (ahead - total));
        }
        end = Programs<kTogether>(bits, visit, index).run(end, is_eager);
      }
      for (; index < visit.count; ++index) end = Programs<1>(bits, visit, index).run(end, is_eager);
      hits.commit_to(end);
    }
  }

 private:
  template <std::size_t kCount>
  class Programs {
   public:
    Programs(const Vector* bitmaps, const BitVisit& visit, std::size_t first)
        : bitmaps_(bitmaps), visit_(visit), first_(first), word_(visit.programs + first * visit.words) {}

    // Whether any event is left is hard to predict, so it asks only where much is still to do, or there are few.
    BitHit* run(BitHit* hits, bool is_eager) {
      constexpr std::size_t kWordsWorthSkipping = 4;
      const BitWord* const end = word_ + visit_.words;
      Bits left;
      for_each(
          [&](std::size_t at, std::size_t, std::size_t part) { left[at] = bitmaps_[visit_.guard * kParts + part]; });
      for (std::size_t i = 0; i < visit_.shape.required; ++i) {
        apply(left, [](Vector& to, auto& a, auto& b, auto& c, auto& d) { to &= (a & b) & (c & d); });
        if ((is_eager || (i % 4 == 3 && word_ + kWordsWorthSkipping <= end)) && !has_any(left)) return hits;
      }
      for (const BitShape::Clause* clause = visit_.shape.clauses.data(); word_ < end; ++clause) {
        Bits either{};
        for (std::size_t i = clause->singles; i > 0; --i)
          apply(either, [](Vector& to, auto& a, auto& b, auto& c, auto& d) { to |= (a | b) | (c | d); });
        for (std::size_t i = clause->pairs; i > 0; --i)
          apply(either, [](Vector& to, auto& a, auto& b, auto& c, auto& d) { to |= (a & b) | (c & d); });
        for_each([&](std::size_t at, std::size_t, std::size_t) { left[at] &= either[at]; });
        if ((is_eager || word_ + 2 * kWordsWorthSkipping <= end) && !has_any(left)) return hits;
      }
      return has_any(left) ? report(left, hits) : hits;
    }

   private:
    using Bits = std::array<Vector, kCount * kParts>;

    /// Calls visit(index in Bits, program, part).
    static void for_each(auto visit) {
#pragma GCC unroll 8
      for (std::size_t at = 0; at < kCount * kParts; ++at) visit(at, at / kParts, at % kParts);
    }
    /// Calls combine(result, a, b, c, d) on the bitmaps of each program's next word.
    void apply(Bits& result, auto combine) {
      for_each([&](std::size_t at, std::size_t program, std::size_t part) {
        const BitWord& word = word_[program * visit_.words];
        const auto of = [&](std::size_t i) -> const Vector& { return bitmaps_[word[i] * kParts + part]; };
        combine(result[at], of(0), of(1), of(2), of(3));
      });
      ++word_;
    }
    static bool has_any(const Bits& bits) {
      Vector all{};
      for_each([&](std::size_t at, std::size_t, std::size_t) { all |= bits[at]; });
      return kHasAny(all);
    }
    /// Every program is written, and only those that have an event are counted.
    BitHit* report(const Bits& left, BitHit* hits) const {
      Vector all{};
      for_each([&](std::size_t at, std::size_t program, std::size_t part) {
        __builtin_memcpy(hits->events.data() + part * (sizeof(Vector) / 8), &left[at], sizeof(Vector));
        all = part == 0 ? left[at] : all | left[at];
        if (part + 1 < kParts) return;
        hits->owner = visit_.owners + first_ + program;
        hits += kHasAny(all);
      });
      prefetch_line(visit_.owners + first_);
      return hits;
    }

    const Vector* bitmaps_;
    const BitVisit& visit_;
    std::size_t first_;
    const BitWord* word_;
  };
};

}  // namespace weir::match
