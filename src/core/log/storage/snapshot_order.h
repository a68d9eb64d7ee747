#pragma once

#include <algorithm>
#include <array>
#include <span>

namespace weir {

/// Says which of a broker's outgoing snapshots should give way to others. The LogServices hold it.
///
/// When a broker fails, each of its partners sends snapshots of several logs at once, through one thread, and often
/// through one link and to one disk. Side by side they would all finish last.
class SnapshotOrder {
 public:
  /// The most urgent comes first.
  enum class Urgency {
    stream,      ///< Its snapshot is tiny, and every fence in the cluster waits for it.
    takeover,    ///< The group's sessions get no events, and must still be opened and replayed afterwards.
    new_backup,  ///< Only the group's changes wait.
  };

  /// Held from when a snapshot begins until the follower has it on disk.
  class Place {
   public:
    Place(SnapshotOrder& order, Urgency urgency) : counts_(order.counts_), rank_(static_cast<std::size_t>(urgency)) {
      ++counts_[rank_];
    }
    Place(const Place&) = delete;
    ~Place() { --counts_[rank_]; }

    Urgency urgency() const { return static_cast<Urgency>(rank_); }
    bool is_behind_another() const {
      return std::ranges::any_of(counts_.first(rank_), [](int count) { return count > 0; });
    }

   private:
    const std::span<int> counts_;
    const std::size_t rank_;
  };

 private:
  std::array<int, 3> counts_{};
};

}  // namespace weir
