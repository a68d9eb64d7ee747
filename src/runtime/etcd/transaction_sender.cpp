#include "runtime/etcd/transaction_sender.h"

#include "runtime/etcd/messages.h"

namespace weir::etcd {
namespace {

constexpr Duration kLate = 100ms;
constexpr Duration kProbeRetry = 50ms;
/// etcd accepts a request only when it has parsed it, and until then a probe overtakes it.
constexpr std::size_t kBytesReadBeforeLate = 64 << 10;

}  // namespace

void TransactionSender::stop() {
  stopped_ = true;
  cancel_probes();
  for (const auto& cancel : attempts_) cancel();
}

void TransactionSender::send(std::size_t member) {
  cancel_probes();
  const auto on_response = [self = shared_from_this(), member, attempt = attempts_.size() + 1](int status, auto body) {
    if (self->handle_response_(member, status, body)) return self->stop();
    self->members_.interruptions().note_failure(member);
    if (attempt == 1 && attempt == self->attempts_.size()) self->probe_all();
  };
  std::string request = make_request_(!attempts_.empty());
  const Duration late = members_.paced(kLate) + kLate * (request.size() / kBytesReadBeforeLate);
  attempts_.push_back(http_.send({members_[member], "/v3/kv/txn", std::move(request)}, on_response));
  later(late * attempts_.size() + members_.round_trip(), [this] { probe_all(); });
}

void TransactionSender::probe_all() {
  if (!probes_.empty()) return;
  probes_.resize(members_.size());
  for (std::size_t member = 0; member < members_.size(); ++member) probe(member);
}

void TransactionSender::probe(std::size_t member) {
  const auto on_response = [self = shared_from_this(), member, sent = Instant::clock::now()](int status, auto) {
    if (status != 200) {
      self->members_.interruptions().note_failure(member);
      return self->later(kProbeRetry, [self, member] { self->probe(member); });
    }
    // The transaction's own response may be just behind the probe's, and further behind the busier etcd is.
    const Duration grace = std::min<Duration>(Instant::clock::now() - sent, 100ms);
    self->later(grace, [self, member] { self->send(member); });
  };
  const Duration timeout = std::max<Duration>(2s, members_.timeout());
  probes_[member] = http_.send({members_[member], "/v3/kv/range", range_request("/weir-probe/"), timeout}, on_response);
}

void TransactionSender::later(Duration delay, std::function<void()> step) {
  http_.after(delay, [self = shared_from_this(), attempts = attempts_.size(), step = std::move(step)] {
    if (!self->stopped_ && self->attempts_.size() == attempts) step();
  });
}

void TransactionSender::cancel_probes() {
  for (const auto& cancel : std::exchange(probes_, {})) cancel();
}

}  // namespace weir::etcd
