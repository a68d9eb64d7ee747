#pragma once

#include "bench/generator/drive/delivery_recorder.h"
#include "bench/generator/verify/transcript_checker.h"
#include "weir/client.h"

namespace weir::bench {

/// Sends one session's changes, and records its answers and deliveries. A Worker owns it, and only that thread may use
/// it.
class alignas(64) LoadSubscriber {
 public:
  /// What the subscribers of one thread share.
  struct Shared {
    RunState& state;
    Tally& tally;
    TranscriptChecker checker{state.workload, state.events};
    DeliveryRecorder recorder{state, tally};
    PlannedChange change;
    Buffer selector;
    std::size_t unanswered = 0, unopened = 0, live = 0;
    bool has_lost_a_broker = false;
  };

  /// A change that is ready to be sent, but for its selector's text.
  struct Change {
    Micros due;
    ChangeOp op;
    SubscriptionId id;
    Predicate filter;  ///< Empty for an unsubscribe.
  };

  LoadSubscriber(Shared& shared, const DeliveryRecorder::SessionSet& session_set, Client& client,
                 std::uint32_t connection, std::uint32_t index);

  /// When the first change that is not yet prepared is due, or kEndOfTime.
  Micros due() const { return ended_ ? kEndOfTime : source_->due(); }
  /// Appends its selector.
  Change prepare_next(Buffer& selectors);
  void send(Change change, std::string_view selector, Micros now);
  void send_next(Micros now);
  /// Changes a subscription that matches nothing. The answer follows every event acknowledged by now.
  void send_marker(Micros now);
  void erase() { session_.erase(Timeout::zero()); }

  bool audited() const { return shared_.checker.session(number_).audited(); }
  std::size_t unanswered() const { return unanswered_; }
  const std::string& name() const { return shared_.checker.session(number_).name(); }

 private:
  Predicate parse(std::string_view selector);
  void on_answer(const ChangeAnswer& answer);
  void on_ended(const Ending& ending);
  void mark_opened();

  Shared& shared_;
  const DeliveryRecorder::SessionSet& session_set_;
  std::uint32_t number_, unanswered_ = 0;
  bool opened_ = false, ended_ = false, has_marker_ = false;
  std::unique_ptr<ChangeSource> source_;
  Session session_;
};

}  // namespace weir::bench
