#pragma once

#include <algorithm>
#include <cstdint>

namespace weir {

/// Limits how many bytes of replay a broker handles in one turn, so that catching up never delays live events for long.
/// The FlowTable owns it.
///
/// The limit grows with the turn's live events. A busy broker has fewer and longer turns, so a fixed limit would starve
/// replays just when a failure has made the broker busy.
class ReplayAllowance {
 public:
  explicit ReplayAllowance(std::uint64_t chunk_bytes) : chunk_(chunk_bytes) {}

  void begin_turn() { live_ = spent_ = 0; }
  void on_live(std::size_t bytes) { live_ += bytes; }
  std::int64_t bytes() const { return std::min(chunk_ + kForEachLiveByte * live_, kMostChunks * chunk_); }

  void spend(std::size_t bytes) { spent_ += bytes; }
  bool is_spent() const { return spent_ >= bytes(); }

 private:
  static constexpr std::int64_t kForEachLiveByte = 6, kMostChunks = 16;

  std::int64_t chunk_, live_ = 0, spent_ = 0;
};

}  // namespace weir
