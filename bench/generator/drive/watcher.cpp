#include "bench/generator/drive/watcher.h"

namespace weir::bench {
namespace {

constexpr SubscriptionId kMarker = std::numeric_limits<SubscriptionId>::max();
constexpr std::string_view kMarkerSelector = "weir_bench_marker = 'never'";
constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();  // The loop is open.

}  // namespace

Watcher::Watcher(Desk& desk, const Intake::Party& party, Client& client, std::uint32_t index)
    : desk_(desk),
      party_(party),
      number_(desk.examiner.add_session(
          {desk.stage.session_name(index), desk.stage.workload.publishers.size(), desk.stage.ledgers[index].get()})),
      source_(desk.stage.workload.subscribers[index].changes()) {
  ++desk_.unopened;
  ++desk_.live;
  session_ = client.session({
      .name = name(),
      .window_changes = kNoLimit,
      .window_bytes = kNoLimit,
      .on_event = [&party, number = number_](const Delivery& delivery) { party.intake.take(party, number, delivery); },
      .on_answer = [this](const ChangeAnswer& answer) { on_answer(answer); },
      .on_status =
          [this](const ConnectionStatus& status) {
            if (status.connected) {
              desk_.tally.reconnections += opened_;
              mark_opened();
            }
          },
      .on_ended = [this](const Ending& ending) { on_ended(ending); },
  });
}

Watcher::Change Watcher::prepare_next(Buffer& selectors) {
  const Micros due = source_->due();
  PlannedChange& planned = desk_.change;
  source_->take(planned);
  if (planned.op == PlannedChange::Op::unsubscribe) return {due, ChangeOp::unsubscribe, planned.id};
  selectors.append(planned.selector);
  return {due, planned.op == PlannedChange::Op::modify ? ChangeOp::modify : ChangeOp::subscribe, planned.id,
          parse(planned.selector)};
}

Predicate Watcher::parse(std::string_view selector) {
  auto parsed = Predicate::parse(selector, desk_.stage.workload.columns);
  if (parsed) return std::move(*parsed);
  desk_.tally.findings.note(Wrong::failed, "{}", parsed.error().message);
  return {};
}

void Watcher::send(Change change, std::string_view selector, Micros now) {
  if (ended_ || (change.op != ChangeOp::unsubscribe && !change.filter)) return;  // Either has failed the run already.
  if (change.due != kStanding && change.id != kMarker) desk_.tally.lateness.record(now - change.due);
  if (session_.try_change(change.op, change.id, selector, static_cast<Tag>(change.due)) != Queued::yes)
    return desk_.tally.findings.note(Wrong::failed, "{} would not take a change", name());
  party_.transcript.sent(number_, {change.id, std::move(change.filter), change.due, now});
  ++unanswered_;
  ++desk_.unanswered;
}

void Watcher::send_next(Micros now) {
  desk_.selector.clear();
  Change change = prepare_next(desk_.selector);
  send(std::move(change), desk_.selector.view(), now);
}

void Watcher::send_marker(Micros now) {
  const ChangeOp op = std::exchange(has_marker_, true) ? ChangeOp::modify : ChangeOp::subscribe;
  send({now, op, kMarker, parse(kMarkerSelector)}, kMarkerSelector, now);
}

void Watcher::on_answer(const ChangeAnswer& answer) {
  Tally& tally = desk_.tally;
  const Micros now = desk_.stage.clock.now(), due = static_cast<Micros>(answer.tag);
  party_.transcript.answered(number_, answer.code == Code::ok, now);
  --unanswered_;
  --desk_.unanswered;
  if (answer.code != Code::ok) {
    if (tally.refused++ == 0)
      tally.findings.examples.push_back(fmt::format("refused: a change by {}: {}", name(), answer.message));
  } else if (due == kStanding) {
    ++tally.subscriptions;
  } else if (answer.id != kMarker) {
    ++tally.changes_acked;
    if (!party_.slow) tally.change_ack.record(now - due);
  }
}

void Watcher::on_ended(const Ending& ending) {
  ended_ = true;
  mark_opened();
  desk_.unanswered -= std::exchange(unanswered_, 0);
  --desk_.live;
  if (desk_.stage.phase < Phase::closing)
    desk_.tally.findings.note(Wrong::failed, "{} ended: {}: {}", name(), name_of(ending.error.code),
                              ending.error.message);
}

void Watcher::mark_opened() { desk_.unopened -= !std::exchange(opened_, true); }

}  // namespace weir::bench
