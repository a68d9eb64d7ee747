#include "bench/generator/drive/load_subscriber.h"

namespace weir::bench {
namespace {

constexpr SubscriptionId kMarker = std::numeric_limits<SubscriptionId>::max();
constexpr std::string_view kMarkerSelector = "weir_bench_marker = 'never'";
// The load is open-loop: it never waits for answers.
constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();

}  // namespace

LoadSubscriber::LoadSubscriber(Shared& shared, const DeliveryRecorder::SessionSet& session_set, Client& client,
                               std::uint32_t connection, std::uint32_t index)
    : shared_(shared),
      session_set_(session_set),
      number_(shared.checker.add_session({shared.state.session_name(index), shared.state.workload.publishers.size(),
                                          shared.state.histories[index].get()})),
      source_(shared.state.workload.subscribers[index].changes()) {
  ++shared_.unopened;
  ++shared_.live;
  session_ = client.session({
      .name = name(),
      .window_changes = kNoLimit,
      .window_bytes = kNoLimit,
      .on_event =
          [&session_set, connection, number = number_](const Delivery& delivery) {
            session_set.recorder.take(session_set, connection, number, delivery);
          },
      .on_answer = [this](const ChangeAnswer& answer) { on_answer(answer); },
      .on_status =
          [this](const ConnectionStatus& status) {
            if (status.connected) {
              shared_.tally.reconnections += opened_;
              mark_opened();
            } else if (opened_ && !std::exchange(shared_.has_lost_a_broker, true) &&
                       shared_.state.phase < Phase::closing && !shared_.state.quiet) {
              fmt::print(stderr, "{} lost {}: {}\n", name(), status.address, status.reason);
            }
          },
      .on_ended = [this](const Ending& ending) { on_ended(ending); },
      .on_left = shared.state.leaves ? std::function([](const Delivery&) {}) : nullptr,
  });
}

LoadSubscriber::Change LoadSubscriber::prepare_next(Buffer& selectors) {
  const Micros due = source_->due();
  PlannedChange& planned = shared_.change;
  source_->take(planned);
  if (planned.op == PlannedChange::Op::unsubscribe) return {due, ChangeOp::unsubscribe, planned.id};
  selectors.append(planned.selector);
  return {due, planned.op == PlannedChange::Op::modify ? ChangeOp::modify : ChangeOp::subscribe, planned.id,
          parse(planned.selector)};
}

Predicate LoadSubscriber::parse(std::string_view selector) {
  auto parsed = Predicate::parse(selector, shared_.state.workload.columns);
  if (parsed) return std::move(*parsed);
  shared_.tally.findings.note(Wrong::failed, "{}", parsed.error().message);
  return {};
}

void LoadSubscriber::send(Change change, std::string_view selector, Micros now) {
  if (ended_ || (change.op != ChangeOp::unsubscribe && !change.filter)) return;  // Either has failed the run already.
  if (change.due != kStanding && change.id != kMarker) shared_.tally.lateness.record(now - change.due);
  if (session_.try_change(change.op, change.id, selector, static_cast<Tag>(change.due),
                          {.leaves = shared_.state.leaves}) != Queued::yes)
    return shared_.tally.findings.note(Wrong::failed, "{} would not take a change", name());
  session_set_.transcript.sent(number_, {change.id, std::move(change.filter), change.due, now});
  ++unanswered_;
  ++shared_.unanswered;
}

void LoadSubscriber::send_next(Micros now) {
  shared_.selector.clear();
  Change change = prepare_next(shared_.selector);
  send(std::move(change), shared_.selector.view(), now);
}

void LoadSubscriber::send_marker(Micros now) {
  const ChangeOp op = std::exchange(has_marker_, true) ? ChangeOp::modify : ChangeOp::subscribe;
  send({now, op, kMarker, parse(kMarkerSelector)}, kMarkerSelector, now);
}

void LoadSubscriber::on_answer(const ChangeAnswer& answer) {
  Tally& tally = shared_.tally;
  const Micros now = shared_.state.clock.now(), due = static_cast<Micros>(answer.tag);
  session_set_.transcript.answered(number_, answer.code == Code::ok, now);
  --unanswered_;
  --shared_.unanswered;
  if (answer.code != Code::ok) {
    if (tally.refused++ == 0)
      tally.findings.examples.push_back(fmt::format("refused: a change by {}: {}", name(), answer.message));
  } else if (due == kStanding) {
    ++tally.subscriptions;
  } else if (answer.id != kMarker) {
    ++tally.changes_acked;
    if (!session_set_.slow) tally.change_ack.record(now - due);
  }
}

void LoadSubscriber::on_ended(const Ending& ending) {
  ended_ = true;
  mark_opened();
  shared_.unanswered -= std::exchange(unanswered_, 0);
  --shared_.live;
  if (shared_.state.phase < Phase::closing)
    shared_.tally.findings.note(Wrong::failed, "{} ended: {}: {}", name(), name_of(ending.error.code),
                                ending.error.message);
}

void LoadSubscriber::mark_opened() { shared_.unopened -= !std::exchange(opened_, true); }

}  // namespace weir::bench
