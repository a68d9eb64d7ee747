#pragma once

#include <array>
#include <bit>
#include <vector>

#include "core/edge/sessions/session.h"
#include "matching/index/index.h"

namespace weir {

/// The indexes that an edge matches events against besides its own, for a moment after a takeover. The FilterTable owns
/// them, and BorrowedFilters changes them while nothing is being matched.
struct BorrowedIndexes {
  /// Numbers an index. Zero is the edge's own.
  using Source = std::uint8_t;
  /// A set of them, with a bit for each. The EdgeIndexes use the higher bits.
  using Sources = std::uint64_t;
  static constexpr Source kSources = 32;
  static constexpr Sources kOwn = 1, kAll = (Sources{1} << kSources) - 1;

  struct Borrowed {
    const Index* index = nullptr;
    std::vector<FilterVersion>
        versions;  ///< By tag. A filter that no session has borrowed has kNoVersion, and is never run.
  };

  std::array<Borrowed, kSources> by_source;
  Sources in_use = kOwn;
  Sources for_live_events = kOwn;  ///< The others have had no borrower that is live.
};

/// Adds the matches in the BorrowedIndexes to those in an edge's own. Each Matcher owns one, and hears from it only of
/// versions, never of those indexes' tags.
class BorrowedMatcher final : private CheckObserver {
 public:
  BorrowedMatcher(const BorrowedIndexes& indexes, CheckObserver& observer) : indexes_(indexes), observer_(observer) {
    wants_only_some = true;
  }

  /// `found` has the matches so far of the first few events, and may end up with fewer events.
  void add_matches(BorrowedIndexes::Sources sources, std::span<const Bytes> events, Matches& found) {
    for (sources &= indexes_.in_use & ~BorrowedIndexes::kOwn; sources && found.events() > 0; sources &= sources - 1) {
      const int source = std::countr_zero(sources);
      current_ = &indexes_.by_source[source];
      if (scratches_.size() <= std::size_t(source)) scratches_.resize(source + 1);
      current_->index->match(events.first(found.events()), more_, scratches_[source], this);
      merged_.merge(found, more_, current_->versions);
      std::swap(found, merged_);
    }
  }

  /// The version that is being run just now, if any. A signal handler may call this and progress().
  std::optional<FilterVersion> version_at_work() const {
    const std::optional<std::uint32_t> tag = check_marker.subject();
    return tag && version_of(*tag) != kNoVersion ? std::optional(version_of(*tag)) : std::nullopt;
  }
  std::uint64_t progress() const { return check_marker.progress(); }

 private:
  FilterVersion version_of(std::uint32_t tag) const { return current_->versions[tag]; }

  bool on_check(std::uint32_t tag, Work work, std::size_t event) override {
    return version_of(tag) == kNoVersion || observer_.on_check(version_of(tag), work, event);
  }
  void on_walk(std::uint32_t tag, Work work) override {
    if (version_of(tag) != kNoVersion) observer_.on_walk(version_of(tag), work);
  }
  Verdict run_long_check(std::uint32_t tag, const LongCheck& check, std::size_t event) override {
    return version_of(tag) == kNoVersion ? Verdict::reject : observer_.run_long_check(version_of(tag), check, event);
  }
  bool wants(std::uint32_t tag) const override {
    return version_of(tag) != kNoVersion && observer_.wants(version_of(tag));
  }

  const BorrowedIndexes& indexes_;
  CheckObserver& observer_;
  const BorrowedIndexes::Borrowed* current_ = nullptr;
  std::vector<Index::Scratch> scratches_;  ///< By source.
  Matches more_, merged_;
};

}  // namespace weir
