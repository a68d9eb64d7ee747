#pragma once

#include "bench/drive/intake.h"
#include "bench/verify/session_check.h"
#include "weir/client.h"

namespace weir::bench {

/// Plays one subscriber.
class Watcher {
 public:
  /// What the watchers of one thread share.
  struct Desk {
    Stage& stage;
    Tally& tally;
    Intake intake{stage, tally};
    PlannedChange change;
    std::size_t unanswered = 0, unopened = 0, live = 0;
  };

  Watcher(Desk& desk, Client& client, std::uint32_t index);

  /// When it next has something to send, or kEndOfTime.
  Micros due() const { return ended_ ? kEndOfTime : source_->due(); }
  /// Sends that, unless the window is full.
  bool send_next(Micros now);
  /// Changes a subscription that matches nothing. The answer follows every event acknowledged by now.
  bool send_marker(Micros now);
  void erase() { session_.erase(Timeout::zero()); }

  bool audited() const { return check_.audited(); }
  std::size_t unanswered() const { return check_.unanswered(); }
  const std::string& name() const { return check_.name(); }

 private:
  void send(ChangeOp op, std::int64_t id, std::string_view selector, Micros due, Micros now);
  void on_answer(const ChangeAnswer& answer);
  void on_ended(const Ending& ending);
  void mark_opened();

  Intake::Recipient as_recipient_;
  SessionCheck& check_ = as_recipient_.check;
  Desk& desk_;
  bool opened_ = false, ended_ = false, has_marker_ = false;
  std::unique_ptr<ChangeSource> source_;
  Session session_;
};

}  // namespace weir::bench
