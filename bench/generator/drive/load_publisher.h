#pragma once

#include "base/buffer.h"
#include "bench/generator/drive/run_state.h"
#include "bench/generator/drive/script.h"
#include "weir/client.h"

namespace weir::bench {

/// Sends one publisher's events when they are due, and records their acknowledgements. A Worker owns it, and only that
/// thread may use it.
class LoadPublisher {
 public:
  LoadPublisher(RunState& state, Tally& tally, Client& client, std::uint32_t index);

  /// When it next has something to send, or kEndOfTime.
  Micros due() const {
    const Micros due = script_.empty() ? source_->due() : load<Written>(script_.front().data()).due;
    return !ended_ && due < state_.end ? due : kEndOfTime;
  }
  /// Makes a few more events ahead of time, if any are due before `until`, and says whether it did.
  bool prepare(Micros until);
  std::size_t bytes_prepared() const { return script_.bytes(); }
  void send_due(Micros now);
  /// Records the latency of the answers since the last call, as of `now`.
  void note_answers(Micros now);
  void close() { publisher_.close(Timeout::zero()); }

  bool opened() const { return opened_ || ended_; }
  bool ended() const { return ended_; }
  std::size_t unanswered() const { return ended_ ? 0 : sent_ - answered_; }

 private:
  /// Comes before each event in the script.
  struct Written {
    Micros due;
    std::size_t bytes;
  };

  void write_next();
  void on_answer(const PublishAnswer& answer);

  RunState& state_;
  Tally& tally_;
  std::uint32_t index_;
  std::unique_ptr<EventSource> source_;
  std::vector<Datum> row_;
  std::string payload_;
  Event event_;
  Script script_;
  std::vector<Micros> untimed_;  ///< When each event that has just been acknowledged was due.
  std::uint32_t written_ = 0, sent_ = 0, answered_ = 0;
  std::uint32_t saved_ = 0;  ///< All up to here were accepted.
  std::uint32_t noted_ = 0;
  bool opened_ = false, ended_ = false;
  Publisher publisher_;
};

}  // namespace weir::bench
