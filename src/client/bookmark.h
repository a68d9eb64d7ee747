#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "base/buffer.h"
#include "weir/client_options.h"

namespace weir::client {

/// The number of the last event that a session's application has consumed from each series of each publisher.
/// Brokers store offsets only at checkpoints, so this is what lets a later process resume between two of them (see
/// wire::Close).
///
/// It has room only for the publishers that were heard from most recently. Forgetting one can cause repeats, so it says
/// when it has, unless the mark is *settled*: a broker's checkpoint that follows it has been confirmed. Even those
/// are kept while there is room, since brokers do not say that they have saved a checkpoint.
class Bookmark {
 public:
  /// An event and its leave have one number, so leaves are marked under the publisher's name with this after it.
  static constexpr Bytes kLeaveSuffix = " left";

  struct Encoded {
    std::string text;
    bool is_whole = true;  ///< No mark but a settled one has been forgotten or left out.
  };

  /// Whatever is malformed is left out.
  static Bookmark decode(Bytes encoded);
  /// Encodes this, and then as much as fits of what `earlier` says about other publishers and series.
  Encoded encode_with(const Bookmark& earlier) const;

  /// The client has consumed the message PUBLISHER:NUMBER, and all that it was sent before it.
  void add(Bytes message_id);
  /// `checkpoint` is the first that stands for the event.
  void add(Bytes publisher, std::uint64_t number, Checkpoint checkpoint = Checkpoint{1});
  void settle_through(Checkpoint checkpoint) { settled_ = checkpoint; }
  bool covers(Bytes publisher, std::uint64_t number) const;
  void for_each(const auto& visit) const {
    for (const auto& [key, mark] : marks_) visit(Bytes(key.first), mark.number);
  }

  bool empty() const { return marks_.empty(); }
  std::size_t text_bytes() const { return text_bytes_; }
  /// Roughly the memory that it takes.
  std::size_t bytes() const { return marks_.size() * 104 + text_bytes_; }

 private:
  struct Mark {
    std::uint64_t number = 0;
    std::uint64_t added = 0;  ///< It is higher for a more recent one.
    Checkpoint checkpoint{};
    /// An earlier process left it unsettled. Later checkpoints do not get past it while its stream is out of reach.
    bool may_await_replay = false;
  };
  /// The first two are settled.
  enum class Need : std::uint8_t { spare, doubtful, certain };

  Need need_of(const Mark& mark) const;

  std::map<std::pair<std::string, std::uint16_t>, Mark> marks_;  ///< By publisher and series.
  std::uint64_t last_added_ = 0;
  std::size_t text_bytes_ = 0;          ///< The size of the encoding of all the marks.
  Checkpoint settled_{}, forgotten_{};  ///< The latter is the latest of any mark that was forgotten.
};

}  // namespace weir::client
