#pragma once

#include "core/edge/rounds/dispatcher.h"

namespace weir {

/// Decides when the Dispatcher runs a round of live events. The Edge owns it.
///
/// An edge that cannot keep up lets events wait before they are matched, which costs least and keeps all its sessions
/// at one offset. So no round starts until the output of earlier ones has nearly been written (journal/one-backlog.md).
class RoundScheduler {
 public:
  /// The rest of the edge. A round calls the first three in order.
  class Listener {
   public:
    /// It is called for each of the round's batches.
    virtual void on_round_starting(const flow::Batch& batch) = 0;
    /// See Dispatcher::run_round().
    virtual void on_round_finished(bool is_complete) = 0;
    virtual void on_round_sent(const std::vector<ClientConnection*>& written) = 0;
    /// See Backlogs::has_room_to_write().
    virtual bool has_room_to_write() const = 0;

   protected:
    ~Listener() = default;
  };

  RoundScheduler(Context& context, Network& network, Dispatcher& dispatcher, LiveOffsets& offsets, Listener& listener);

  /// Gathers live events. Do not call it while the Dispatcher is full.
  void consume(const flow::Batch& batch);
  /// When the next round is expected. It is kNever if the edge is idle.
  Instant next_round() const;
  /// If it is not, there will be a turn when it may be.
  bool is_round_due();
  /// Runs a round if one is due, and further ones while a backlog lasts and the turn has time. Returns whether it did.
  bool run_if_due();
  /// It includes the time for which that round gathered its events.
  Duration last_round_took() const { return last_round_took_; }

 private:
  void run_round();

  Context& context_;
  Network& network_;
  Dispatcher& dispatcher_;
  LiveOffsets& offsets_;
  Listener& listener_;
  Instant next_round_;
  std::size_t most_written_ = 0;  ///< The most connections in a round since the last that waited for its time.
  Duration last_round_took_{};
};

}  // namespace weir
