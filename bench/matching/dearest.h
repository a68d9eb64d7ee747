#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>
#include <string>

#include "matching/index/index.h"

namespace weir::matching {

/// Finds the filters whose checks take the most work, from the samples that a broker charges tenants by.
class Dearest final : private CheckObserver {
 public:
  /// `selectors` are by tag.
  std::string describe(Index& index, std::span<const Bytes> events, std::span<const std::string> selectors) {
    constexpr std::size_t kShown = 5;
    Index::Scratch scratch;
    Matches matches;
    for (std::span<const Bytes> rest = events; !rest.empty(); rest = rest.subspan(matches.events()))
      index.match(rest.first(std::min(rest.size(), Matches::kMaxEvents)), matches, scratch, this);
    std::multimap<Work, std::uint32_t, std::greater<>> ranked;
    for (const auto& [tag, work] : work_) ranked.emplace(work, tag);
    std::string text;
    for (std::size_t shown = 0; const auto& [work, tag] : ranked)
      if (shown++ < kShown)
        text += fmt::format("{:.1f} ns an event, {}: {}\n", 1.0 * work / events.size(),
                            index.describe(*Filter::parse(selectors[tag])), selectors[tag]);
    return text;
  }

 private:
  bool on_check(std::uint32_t tag, Work work, std::size_t) override {
    work_[tag] += work;
    return true;
  }
  void on_walk(std::uint32_t, Work) override {}
  Verdict run_long_check(std::uint32_t, const LongCheck&, std::size_t) override { return Verdict::reject; }
  bool wants(std::uint32_t) const override { return true; }

  std::map<std::uint32_t, Work> work_;
};

}  // namespace weir::matching
