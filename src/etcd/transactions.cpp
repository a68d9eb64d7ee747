#include "etcd/transactions.h"

#include <algorithm>

namespace weir::etcd {
namespace {

// By default etcd takes 128 operations, counting those nested in the largest, and 1.5 MiB.
constexpr std::size_t kMostOperations = 120;
constexpr std::size_t kMostBytes = 256 << 10;
constexpr std::size_t kMostBatchesInFlight = 4;

constexpr Duration kLeastHedgeDelay = 120ms, kMostHedgeDelay = 500ms;
constexpr Duration kPatience = 1500ms;
/// An operation that could not even be sent in this time is given up, which bounds the queue when etcd is away.
constexpr Duration kQueuePatience = 1s;

}  // namespace

struct Transactions::Batch {
  std::vector<Operation> operations;
  std::string request;
  std::size_t first_member = 0;
  std::vector<http::Client::Cancel> attempts;
  bool finished = false;
};

void Transactions::add(Operation operation) {
  waiting_.push_back({std::move(operation), Instant::clock::now()});
  launch_soon();
}

/// Not at once, so that operations already on their way to this thread can join.
void Transactions::launch_soon() {
  if (!std::exchange(launch_due_, true)) http_.run([this] { launch(); });
}

void Transactions::launch() {
  launch_due_ = false;
  expire_waiting();
  while (batches_in_flight_ < kMostBatchesInFlight) {
    const auto batch = std::make_shared<Batch>(Batch{take_batch()});
    if (batch->operations.empty()) return;
    ++batches_in_flight_;
    batch->request = transaction_request(batch->operations);
    batch->first_member = winner_.value_or(members_.current());
    // An etcd that is merely busy must not be sent everything several times over.
    hedge(batch, std::clamp(3 * usual_latency_, kLeastHedgeDelay, kMostHedgeDelay));
    http_.after(kPatience, [this, weak = std::weak_ptr(batch)] {
      if (const auto late = weak.lock()) finish(*late, std::vector<Directory::Answer>(late->operations.size()));
    });
  }
}

void Transactions::expire_waiting() {
  std::vector<Operation> expired;
  const Instant now = Instant::clock::now();
  for (; !waiting_.empty() && now - waiting_.front().since > kQueuePatience; waiting_.pop_front()) {
    expired.push_back(std::move(waiting_.front().operation));
  }
  std::vector<Directory::Answer> unreached(expired.size());
  if (!expired.empty()) finished_(std::move(expired), std::move(unreached));
}

std::vector<Operation> Transactions::take_batch() {
  std::vector<Operation> taken;
  std::size_t bytes = 0;
  for (auto next = waiting_.begin(); next != waiting_.end() && taken.size() < kMostOperations && bytes < kMostBytes;) {
    if (!keys_in_flight_.insert(next->operation.key).second) {
      ++next;
      continue;
    }
    bytes += next->operation.bytes.size();
    taken.push_back(std::move(next->operation));
    next = waiting_.erase(next);
  }
  return taken;
}

/// Goes round the members more than once, because one that works loses what it forwarded to a leader that has died.
void Transactions::hedge(const Shared& batch, Duration delay) {
  if (batch->finished) return;
  attempt(batch);
  http_.after(delay, [this, batch, delay] { hedge(batch, delay + delay / 8); });
}

void Transactions::attempt(const Shared& batch) {
  const std::size_t member = batch->first_member + batch->attempts.size();
  const auto on_response = [this, batch, member, sent = Instant::clock::now()](int status, std::string_view body) {
    auto answers = status == 200 ? read_transaction(body, batch->operations) : std::nullopt;
    if (answers) {
      winner_ = member % members_.size();
      usual_latency_ += (Instant::clock::now() - sent - usual_latency_) / 4;
      finish(*batch, std::move(*answers));
    } else if (batch->attempts.size() < members_.size()) {
      attempt(batch);
    }
  };
  batch->attempts.push_back(http_.send({members_[member], "/v3/kv/txn", batch->request}, on_response));
}

void Transactions::finish(Batch& batch, std::vector<Directory::Answer> answers) {
  if (std::exchange(batch.finished, true)) return;
  for (const auto& cancel : batch.attempts) cancel();
  for (const Operation& operation : batch.operations) keys_in_flight_.erase(operation.key);
  --batches_in_flight_;
  finished_(std::move(batch.operations), std::move(answers));
  launch_soon();
}

}  // namespace weir::etcd
