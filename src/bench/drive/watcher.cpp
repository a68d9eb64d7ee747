#include "bench/drive/watcher.h"

namespace weir::bench {
namespace {

constexpr SubscriptionId kMarker = std::numeric_limits<SubscriptionId>::max();
constexpr std::string_view kMarkerSelector = "weir_bench_marker = 'never'";

}  // namespace

Watcher::Watcher(Desk& desk, Client& client, std::uint32_t index)
    : as_recipient_{static_cast<std::uint8_t>(desk.stage.workload.subscribers[index].site),
                    desk.stage.workload.subscribers[index].slow,
                    {desk.stage.session_name(index), desk.stage.workload.publishers.size(),
                     desk.stage.ledgers[index].get()}},
      desk_(desk),
      source_(desk.stage.workload.subscribers[index].changes()) {
  ++desk_.unopened, ++desk_.live;
  session_ = client.session({
      .name = check_.name(),
      .on_event = [this, &intake = desk.intake](const Delivery& delivery) { intake.take(as_recipient_, delivery); },
      .on_answer = [this](const ChangeAnswer& answer) { on_answer(answer); },
      .on_status =
          [this](const ConnectionStatus& status) {
            if (status.connected) desk_.tally.reconnections += opened_, mark_opened();
          },
      .on_ended = [this](const Ending& ending) { on_ended(ending); },
  });
}

bool Watcher::send_next(Micros now) {
  if (ended_ || !session_.ready()) return false;
  const Micros due = source_->due();
  PlannedChange& change = desk_.change;
  source_->take(change);
  if (due != kStanding) desk_.tally.lateness.record(now - due);
  const ChangeOp op = change.op == PlannedChange::Op::modify      ? ChangeOp::modify
                      : change.op == PlannedChange::Op::subscribe ? ChangeOp::subscribe
                                                                  : ChangeOp::unsubscribe;
  send(op, change.id, change.selector, due, now);
  return true;
}

bool Watcher::send_marker(Micros now) {
  if (ended_) return true;
  if (!session_.ready()) return false;
  send(std::exchange(has_marker_, true) ? ChangeOp::modify : ChangeOp::subscribe, kMarker, kMarkerSelector, now, now);
  return true;
}

void Watcher::send(ChangeOp op, std::int64_t id, std::string_view selector, Micros due, Micros now) {
  Predicate filter;
  if (op != ChangeOp::unsubscribe) {
    auto parsed = Predicate::parse(selector, desk_.stage.workload.columns);
    if (!parsed) return desk_.tally.findings.note(Wrong::failed, "{}", parsed.error().message);
    filter = std::move(*parsed);
  }
  if (session_.try_change(op, id, selector) != Queued::yes)
    return desk_.tally.findings.note(Wrong::failed, "{} would not take a change", name());
  check_.sent({id, std::move(filter), due, now});
  ++desk_.unanswered;
}

void Watcher::on_answer(const ChangeAnswer& answer) {
  desk_.intake.flush_for(as_recipient_);
  Tally& tally = desk_.tally;
  const Micros now = desk_.stage.clock.now(), due = check_.answered(answer.code == Code::ok, now);
  --desk_.unanswered;
  if (answer.code != Code::ok) {
    if (tally.refused++ == 0)
      tally.findings.examples.push_back(fmt::format("refused: a change by {}: {}", name(), answer.message));
  } else if (due == kStanding) {
    ++tally.subscriptions;
  } else if (answer.id != kMarker) {
    ++tally.changes_acked;
    if (!as_recipient_.slow) tally.change_ack.record(now - due);
  }
}

void Watcher::on_ended(const Ending& ending) {
  ended_ = true;
  mark_opened();
  desk_.unanswered -= check_.unanswered(), --desk_.live;
  if (desk_.stage.phase < Phase::closing)
    desk_.tally.findings.note(Wrong::failed, "{} ended: {}: {}", name(), name_of(ending.error.code),
                              ending.error.message);
}

void Watcher::mark_opened() { desk_.unopened -= !std::exchange(opened_, true); }

}  // namespace weir::bench
