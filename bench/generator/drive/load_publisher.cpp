#include "bench/generator/drive/load_publisher.h"

#include "bench/generator/verify/stamp.h"
#include "bench/generator/workload/attributes.h"

namespace weir::bench {
namespace {

constexpr int kMaxEventsInOneTurn = 2'000;  // Catching up must not stop the thread from reading.
constexpr int kEventsInASlice = 256;

}  // namespace

LoadPublisher::LoadPublisher(RunState& state, Tally& tally, Client& client, std::uint32_t index)
    : state_(state),
      tally_(tally),
      index_(index),
      source_(state.workload.publishers[index].events()),
      row_(state.workload.columns.size()) {
  const auto& advertisement = state.workload.publishers[index].advertisement;
  publisher_ = client.publisher({
      .name = state.publisher_name(index),
      .advertisement = state.advertise && advertisement ? advertisement() : "",
      .on_answer = [this](const PublishAnswer& answer) { on_answer(answer); },
      .on_status =
          [this](const ConnectionStatus& status) {
            if (status.connected) tally_.reconnections += std::exchange(opened_, true);
          },
      .on_ended =
          [this](const Ending& ending) {
            ended_ = true;
            if (state_.phase >= Phase::closing) return;
            tally_.findings.note(Wrong::failed, "{} ended: {}: {}", state_.publisher_name(index_),
                                 name_of(ending.error.code), ending.error.message);
          },
      .key = state.key,
  });
}

bool LoadPublisher::prepare(Micros until) {
  int count = 0;
  for (; count < kEventsInASlice && source_->due() < until; ++count) write_next();
  return count > 0;
}

void LoadPublisher::send_due(Micros now) {
  for (int count = 0; count < kMaxEventsInOneTurn && due() <= now; ++count) {
    if (script_.empty()) write_next();
    const auto [due, bytes] = load<Written>(script_.front().data());
    const Queued queued = publisher_.try_publish(script_.front().substr(sizeof(Written), bytes), due);
    if (queued == Queued::full) return;
    tally_.lateness.record(now - due);
    script_.pop(sizeof(Written) + bytes);
    ++sent_;
    if (queued == Queued::ended) {
      ended_ = true;
      tally_.findings.note(Wrong::failed, "{} would not take an event", publisher_.name());
    }
  }
}

void LoadPublisher::write_next() {
  const Stamp stamp{static_cast<std::uint64_t>(source_->due()), index_, ++written_};
  payload_.resize(std::max<std::size_t>(source_->take(row_), sizeof stamp));
  event_.clear().set_payload(payload_);
  set_attributes(event_, state_.workload.columns, row_);
  const Bytes bytes = event_.bytes();
  const Written written{stamp.due(), bytes.size()};
  stamp.write_to(script_.append({reinterpret_cast<const char*>(&written), sizeof written}, bytes));
}

void LoadPublisher::on_answer(const PublishAnswer& answer) {
  ++answered_;
  if (answer.code != Code::ok) {
    if (tally_.refused++ == 0)
      tally_.findings.examples.push_back(fmt::format("refused: an event of {}: {}", publisher_.name(), answer.message));
    return;
  }
  ++tally_.events_acked;
  untimed_.push_back(static_cast<Micros>(answer.tag));
  if (saved_ + 1 == answered_) ++saved_;
}

void LoadPublisher::note_answers(Micros now) {
  for (const Micros due : untimed_) tally_.publish_ack.record(now - due);
  untimed_.clear();
  if (std::exchange(noted_, saved_) != saved_) state_.ack_logs[index_].record({saved_, now});
}

}  // namespace weir::bench
