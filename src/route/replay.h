#pragma once

#include <deque>
#include <optional>

#include "route/switchboard.h"
#include "summary/summary.h"

namespace weir {

/// Reads one stream's positions (from, until] out of its primary's log, whoever the primary is or becomes.
/// A short range is cheaper to take whole than to describe, so a large summary is sent only if the replay goes on.
class Replay : public ChildEnd {
 public:
  /// `summary` is asked for only if it is needed, and must then cover everything that the range is being read for.
  Replay(Switchboard& board, flow::Stream stream, Position from, Position until,
         std::function<const Summary&()> summary);

  /// The next batch, if there is one and this turn has time for it.
  std::optional<flow::KeptBatch> next();
  bool is_done() const { return received_ >= until_ && arrived_.empty(); }

  void on(const flow::Batch& batch) override;

 private:
  void start(Link primary);
  void send_summary();

  const flow::Stream stream_;
  const Position until_;
  Position received_;
  const std::function<const Summary&()> summary_;
  std::deque<flow::KeptBatch> arrived_;
  std::uint32_t batches_ = 0;
};

}  // namespace weir
