#pragma once

#include <algorithm>
#include <bit>
#include <map>
#include <span>
#include <vector>

#include "matching/filter/constraint_view.h"
#include "matching/filter/filter.h"

namespace weir::matching {

/// A yardstick for filters with many weak tests. Each value of a small field, and each bin of a number, has a bitmap of
/// the filters that it passes. An event ANDs one for each attribute, and the filters that are left are run.
class FilterBitmaps {
 public:
  /// The values and the bins are taken from these, whose tags are their indexes.
  explicit FilterBitmaps(std::span<const Filter> filters) : filters_(filters.size()), all_(blocks()) {
    for (const Filter& filter : filters.first(std::min(filters.size(), kSampled)))
      for (const Constraint& constraint : only_term_of(filter).constraints) {
        if (constraint.dimension.facet > Facet::boolean) continue;
        std::vector<double>& starts = columns_[{constraint.dimension, constraint.is_set()}].starts;
        for (const Key key : constraint.keys) starts.push_back(number_of(key));
        if (!constraint.is_set()) starts.insert(starts.end(), {constraint.interval.low, constraint.interval.high});
      }
    for (auto& [name, column] : columns_) choose_bins(column, name.second);
    std::erase_if(columns_, [](const auto& entry) { return entry.second.starts.size() > kMostValues; });
  }

  void add(const Filter& filter, std::uint32_t tag) {
    filters_[tag] = filter;
    const Term term = only_term_of(filter);
    set(all_, tag, true);
    for (auto& [name, column] : columns_) {
      const Constraint* test = term.find(name.first);
      if (test && test->is_set() != name.second) test = nullptr;
      std::vector<bool> passes(column.bitmaps.size(), !test);
      if (test && !test->is_set())
        std::fill(passes.begin() + column.bin_of(test->interval.low, false),
                  passes.begin() + column.bin_of(test->interval.high, false) + 1, true);
      for (const Key key : test ? test->keys : Keys()) passes[column.bin_of(number_of(key), true)] = true;
      for (std::size_t bin = 0; bin < passes.size(); ++bin) set(column.bitmaps[bin], tag, passes[bin]);
    }
  }
  void remove(const Filter&, std::uint32_t tag) { set(all_, tag, false); }

  void match(EventView event, std::vector<std::uint32_t>& tags) {
    chosen_.assign(1, all_.data());
    for (const auto& [name, column] : columns_) {
      const auto& [dimension, is_set] = name;
      const std::optional<Value> value = ConstraintView{dimension.attribute, dimension.facet}.value_in(event);
      const std::size_t bin = value ? column.bin_of(number_of(*key_of(*value, dimension.facet, 0)), is_set) : 0;
      chosen_.push_back(column.bitmaps[bin].data());
    }
    const std::size_t first = tags.size();
    intersect(chosen_, blocks(), tags);
    const auto fails = [&](std::uint32_t tag) { return !filters_[tag].accepts(event); };
    tags.erase(std::remove_if(tags.begin() + std::ptrdiff_t(first), tags.end(), fails), tags.end());
  }

 private:
  static constexpr std::size_t kSampled = 10'000, kMostValues = 256, kBins = 64, kBitsInABlock = 512;

  struct alignas(64) Block {
    using Words [[gnu::vector_size(64)]] = std::uint64_t;
    Words words;
  };
  using Bitmap = std::vector<Block>;
  struct Column {
    /// Bin zero also has absent and unknown values.
    std::size_t bin_of(double number, bool is_set) const {
      const std::size_t bin = std::ranges::upper_bound(starts, number) - starts.begin();
      return is_set && bin > 0 && starts[bin - 1] != number ? 0 : bin;
    }

    std::vector<double> starts;  ///< Keys are taken for the numbers that they look like.
    std::vector<Bitmap> bitmaps;
  };

  /// A filter with alternatives is run on every event.
  static Term only_term_of(const Filter& filter) {
    const std::vector<Term> terms = filter.terms();
    return terms.size() == 1 ? terms.front() : Term();
  }
  static void set(Bitmap& bitmap, std::uint32_t tag, bool passes) {
    Block::Words& words = bitmap[tag / kBitsInABlock].words;
    const std::size_t word = tag % kBitsInABlock / 64;
    words[word] = (words[word] & ~(std::uint64_t{1} << tag % 64)) | std::uint64_t{passes} << tag % 64;
  }
  std::size_t blocks() const { return (filters_.size() + kBitsInABlock - 1) / kBitsInABlock; }

  void choose_bins(Column& column, bool is_set) const {
    std::vector<double>& starts = column.starts;
    std::erase_if(starts, [](double start) { return !std::isfinite(start); });
    std::ranges::sort(starts);
    if (!is_set && starts.size() > kBins) {
      for (std::size_t bin = 0; bin < kBins; ++bin) starts[bin] = starts[bin * starts.size() / kBins];
      starts.resize(kBins);
    }
    starts.erase(std::unique(starts.begin(), starts.end()), starts.end());
    if (starts.size() <= kMostValues) column.bitmaps.assign(starts.size() + 1, Bitmap(blocks()));
  }

  [[gnu::target_clones("avx512f", "avx2", "default")]] static void intersect(std::span<const Block* const> bitmaps,
                                                                             std::size_t blocks,
                                                                             std::vector<std::uint32_t>& tags) {
    for (std::size_t block = 0; block < blocks; ++block) {
      Block::Words left = bitmaps.front()[block].words;
      for (const Block* bitmap : bitmaps.subspan(1)) left &= bitmap[block].words;
      if ((left[0] | left[1] | left[2] | left[3] | left[4] | left[5] | left[6] | left[7]) == 0) continue;
      for (std::size_t word = 0; word < kBitsInABlock / 64; ++word)
        for (std::uint64_t rest = left[word]; rest; rest &= rest - 1)
          tags.push_back(block * kBitsInABlock + 64 * word + std::countr_zero(rest));
    }
  }

  std::vector<Filter> filters_;
  Bitmap all_;
  std::map<std::pair<Dimension, bool>, Column> columns_;  ///< The second is whether its tests are sets.
  std::vector<const Block*> chosen_;
};

}  // namespace weir::matching
