#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/buffer.h"
#include "protocol/client/opening.h"
#include "weir/client_options.h"

namespace weir::client {

/// The number of the last event that a session's application has consumed from each series of each publisher.
/// Brokers store offsets only at checkpoints, so this is what lets a later process resume between two of them (see
/// wire::Close).
///
/// It has room only for the publishers that were heard from most recently. Forgetting one can cause repeats, so it says
/// when it has, unless the mark is *settled*: offsets beyond it are stored already, or will be with this bookmark.
class Bookmark {
 public:
  /// An event and its leave have one number, so leaves are marked under the publisher's name with this after it.
  static constexpr Bytes kLeaveSuffix = " left";

  struct Encoded {
    std::string text;
    bool is_whole = true;  ///< No mark but a settled one has been forgotten or left out.
  };

  /// What the session has confirmed to its present broker, which stores that no later than the next bookmark.
  struct Progress {
    Checkpoint opened{};                  ///< The last that was issued before the session was opened there.
    std::optional<Checkpoint> caught_up;  ///< The first that follows CaughtUp.
    Checkpoint confirmed{};

    bool is_before_opening(Checkpoint mark) const { return mark == kInherited || mark <= opened; }
    /// What came before the opening may be beyond the stored offsets, so that its replay is still to come.
    bool settles(Checkpoint mark) const {
      return mark == kStored || (is_before_opening(mark) ? caught_up && *caught_up <= confirmed : mark <= confirmed);
    }
  };

  /// Whatever is malformed is left out.
  static Bookmark decode(Bytes encoded);
  /// Encodes this, and then as much as fits of what `earlier` says about other publishers and series.
  Encoded encode_with(const Bookmark& earlier) const;

  /// The client has consumed the message PUBLISHER:NUMBER, and all that it was sent before it.
  void add(Bytes message_id);
  /// `checkpoint` is the first that stands for the event.
  void add(Bytes publisher, std::uint64_t number, Checkpoint checkpoint = Checkpoint{1});
  void on_opened(Checkpoint last_issued) { progress_ = {.opened = last_issued}; }
  void on_caught_up(Checkpoint next) { progress_.caught_up = next; }
  void settle_through(Checkpoint checkpoint) { progress_.confirmed = checkpoint; }
  const Progress& progress() const { return progress_; }
  /// The broker has saved a bookmark that was encoded at that progress.
  void on_saved(const Progress& then);
  bool covers(Bytes publisher, std::uint64_t number) const;
  void for_each(const auto& visit) const {
    for (const auto& [key, mark] : marks_) visit(Bytes(key.first), mark.number);
  }

  bool empty() const { return marks_.empty(); }
  std::size_t text_bytes() const { return text_bytes_; }
  /// Only the encoding of a long one says which marks are settled.
  bool is_long() const;
  /// Whether it should be saved now, so that the marks that a failover would unsettle are sure to fit.
  bool has_grown_much() const;
  /// Roughly the memory that it takes.
  std::size_t bytes() const { return marks_.size() * 96 + text_bytes_; }

 private:
  /// For marks that are known to be stored, and for those that an earlier process left unsettled.
  static constexpr Checkpoint kStored{}, kInherited{UINT64_MAX};

  struct Mark {
    std::uint64_t number = 0;
    std::uint64_t added = 0;  ///< It is higher for a more recent one.
    Checkpoint checkpoint{};
  };

  bool are_forgotten_settled(const Progress& progress) const;

  std::map<std::pair<std::string, std::uint16_t>, Mark> marks_;  ///< By publisher and series.
  std::uint64_t last_added_ = 0;
  std::size_t text_bytes_ = 0;  ///< The size of the encoding of all the marks.
  std::size_t grown_bytes_ =
      0;  ///< That of those that have been added, or have ceased to be stored, since it was saved.
  Progress progress_;
  /// The earliest and latest checkpoints of the forgotten marks that are not known to be stored.
  std::optional<std::pair<Checkpoint, Checkpoint>> forgotten_;
};

}  // namespace weir::client
