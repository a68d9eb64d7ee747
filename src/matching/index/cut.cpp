#include "matching/index/cut.h"

#include "base/split_mix.h"

namespace weir::match {

std::size_t sides_of(const Cuts& cuts) {
  std::size_t sides = 0;
  for (const Cut& cut : cuts) sides += cut.sides();
  return sides;
}

bool has_only_sets(const Cuts& cuts) {
  return std::ranges::none_of(
      cuts, [](const Cut& cut) { return cut.kind == Cut::Kind::grid || cut.feature.facet == Facet::infix; });
}

std::uint64_t hash_of(const Cuts& cuts) {
  std::uint64_t hash = 0;
  for (const Cut& cut : cuts)
    hash += SplitMix::scramble(SplitMix::scramble(cut.feature.bits()) + (cut.level << 8 | int(cut.kind)));
  return hash;
}

std::uint64_t features_of(const Cuts& cuts) {
  std::uint64_t features = 0;
  for (const Cut& cut : cuts) features |= cut.feature.one_bit();
  return features;
}

std::uint64_t features_of(Conditions term) {
  std::uint64_t features = 0;
  for (const Condition* each : term) features |= each->feature.one_bit();
  return features;
}

float share_within(const Cuts& cuts, const Condition& condition) {
  const Cut* cut = cut_taking(cuts, condition);
  if (!cut || cut->kind == Cut::Kind::gate) return condition.share;
  if (cut->kind != Cut::Kind::grid) return 1;
  const auto steps = std::int64_t((condition.last - condition.first) >> (cut->level - Cut::kBitsInACell));
  return float(steps + 1) / float(std::int64_t(cut->copies_of(condition) << Cut::kBitsInACell));
}

Tested most_selective(const Cuts& cuts, Conditions term) {
  // Positive floats sort as integers do. The lowest byte says which condition it is.
  constexpr auto kUseless = std::bit_cast<std::uint32_t>(0.97F);
  std::array<std::uint32_t, Row::kTests> best{kUseless, kUseless, kUseless, kUseless};
  for (std::uint32_t index = 0; index < term.size(); ++index) {
    std::uint32_t rank = (std::bit_cast<std::uint32_t>(share_within(cuts, *term[index])) & ~0xffu) | index;
#pragma GCC unroll 4
    for (std::uint32_t& held : best) rank = std::max(rank, std::exchange(held, std::min(held, rank)));
  }
  Tested conditions{};
  for (std::size_t i = 0; i < Row::kTests && best[i] < kUseless; ++i) conditions[i] = term[best[i] & 0xff];
  return conditions;
}

std::optional<Copies> Copies::of(Conditions term, const Cuts& cuts) {
  constexpr double kLeastShare = 0.002;
  Copies copies;
  for (const Cut& cut : cuts) {
    const Condition* taken = cut.find_in(term);
    if (!taken) return std::nullopt;
    const auto factor = double(std::int64_t(cut.copies_of(*taken)));
    copies.rows *= factor;
    if (cut.kind == Cut::Kind::set) copies.largest_set = std::max(copies.largest_set, factor);
    copies.exposure *= cut.kind == Cut::Kind::grid ? factor : taken->share + kLeastShare;
  }
  return copies.rows <= std::max(kMost, copies.largest_set) ? std::optional(copies) : std::nullopt;
}

}  // namespace weir::match
