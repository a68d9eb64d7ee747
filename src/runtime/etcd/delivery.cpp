#include "runtime/etcd/delivery.h"

#include "runtime/etcd/messages.h"

namespace weir::etcd {
namespace {

constexpr Duration kLate = 100ms;
constexpr Duration kScoutRetry = 50ms;

}  // namespace

void Delivery::stop() {
  stopped_ = true;
  recall_scouts();
  for (const auto& cancel : copies_) cancel();
}

void Delivery::send(std::size_t member) {
  recall_scouts();
  const auto on_response = [self = shared_from_this(), member, copy = copies_.size() + 1](int status, auto body) {
    if (status == 200 && self->take_(member, body)) return self->stop();
    self->members_.interruptions().note_failure(member);
    if (copy == 1 && copy == self->copies_.size()) self->suspect();
  };
  copies_.push_back(http_.send({members_[member], "/v3/kv/txn", request_}, on_response));
  later(kLate * copies_.size() + members_.round_trip(), [this] { suspect(); });
}

void Delivery::suspect() {
  if (!scouts_.empty()) return;
  scouts_.resize(members_.size());
  for (std::size_t member = 0; member < members_.size(); ++member) scout(member);
}

void Delivery::scout(std::size_t member) {
  const auto on_response = [self = shared_from_this(), member, sent = Instant::clock::now()](int status, auto) {
    if (status != 200) {
      self->members_.interruptions().note_failure(member);
      return self->later(kScoutRetry, [self, member] { self->scout(member); });
    }
    // The transaction's own answer may be just behind, the more so the busier etcd is.
    const Duration grace = std::min<Duration>(Instant::clock::now() - sent, 100ms);
    self->later(grace, [self, member] { self->send(member); });
  };
  const Duration patience = std::max<Duration>(2s, members_.patience());
  scouts_[member] =
      http_.send({members_[member], "/v3/kv/range", range_request("/weir-scout/"), patience}, on_response);
}

void Delivery::later(Duration delay, std::function<void()> step) {
  http_.after(delay, [self = shared_from_this(), copies = copies_.size(), step = std::move(step)] {
    if (!self->stopped_ && self->copies_.size() == copies) step();
  });
}

void Delivery::recall_scouts() {
  for (const auto& cancel : std::exchange(scouts_, {})) cancel();
}

}  // namespace weir::etcd
