#include "runtime/etcd/transactions.h"

#include <algorithm>
#include <set>

#include "runtime/etcd/transaction_sender.h"

namespace weir::etcd {
namespace {

// By default etcd takes 128 operations, counting those nested in the largest, and 1.5 MiB.
constexpr std::size_t kMostOperations = 120;
static_assert(Store::kMostRequired <= kMostOperations);
constexpr std::size_t kMostBytes = 256 << 10;
constexpr std::size_t kMostBatchesInFlight = 2;

constexpr Duration kQuick = 250ms, kSlow = 1s;
constexpr int kPauseForASlowAnswer = 4;
constexpr Duration kPauseForARefusal = 100ms;  ///< Callers may try again at once.
/// An operation may wait this long in the queue, and as long again for its answer. It is about etcd's own limit.
constexpr Duration kTimeout = 5s;

}  // namespace

struct Transactions::Batch {
  std::vector<Operation> operations;
  Writer writer;
  Instant sent = Instant::clock::now();
  bool was_resent = false, finished = false;
};

void Transactions::add(Operation operation) {
  waiting_.push_back({std::move(operation), Instant::clock::now()});
  schedule_sending();
}

/// Sending is deferred so that operations already posted to this thread can join the batch.
void Transactions::schedule_sending() {
  if (is_sending_scheduled_) return;
  is_sending_scheduled_ = true;
  http_.after(std::max<Duration>(paused_until_ - Instant::clock::now(), 0s), [this] { send_batches(); });
}

void Transactions::send_batches() {
  is_sending_scheduled_ = false;
  expire_waiting();
  while (batches_in_flight_ < kMostBatchesInFlight) {
    std::vector<Operation> operations = take_batch();
    if (operations.empty()) return;
    send_batch(std::move(operations));
  }
}

void Transactions::expire_waiting() {
  std::vector<Operation> expired;
  const Instant now = Instant::clock::now();
  for (; !waiting_.empty() && now - waiting_.front().since > kTimeout; waiting_.pop_front()) {
    expired.push_back(std::move(waiting_.front().operation));
  }
  std::vector<Store::Answer> unreached(expired.size());
  if (!expired.empty()) finished_(std::move(expired), std::move(unreached));
}

std::vector<Operation> Transactions::take_batch() {
  std::vector<Operation> taken;
  std::size_t bytes = 0;
  std::set<std::uint64_t> required_writers;  // Each takes one comparison, and etcd limits those as it does operations.
  for (auto next = waiting_.begin(); next != waiting_.end() && taken.size() < batch_limit_ && bytes < kMostBytes;) {
    if (required_writers.size() + next->operation.required.size() > kMostOperations) break;
    if (!keys_in_flight_.insert(next->operation.key).second) {
      ++next;
      continue;
    }
    for (const Store::WriteId& write : next->operation.required) required_writers.insert(write.writer);
    bytes += next->operation.bytes.size();
    taken.push_back(std::move(next->operation));
    next = waiting_.erase(next);
  }
  return taken;
}

Writer Transactions::take_writer() {
  if (idle_writers_.empty()) return {unused_writer_.prefix, unused_writer_.id++};
  Writer writer = std::move(idle_writers_.back());
  idle_writers_.pop_back();
  return writer;
}

void Transactions::send_batch(std::vector<Operation> operations) {
  ++batches_in_flight_;
  const bool writes = std::ranges::any_of(operations, &Operation::is_swap);
  const auto batch = std::make_shared<Batch>(Batch{std::move(operations), writes ? take_writer() : unused_writer_});
  const auto handle_response = [this, batch, writes](std::size_t member, int status, std::string_view response) {
    if (const std::string refusal = final_refusal_in(status, response); !refusal.empty()) {
      on_refused(*batch, refusal);
      return true;
    }
    if (status != 200) return false;
    auto outcome = read_transaction(response, batch->writer, batch->operations);
    if (!outcome) return false;
    last_responder_ = member;
    members_.note_revision(member, outcome->answers.front().newest.revision);
    const std::uint64_t interruptions = members_.interruptions().note_answer(member, outcome->raft_term);
    if (outcome->is_writer_stale) {
      send_again(*batch, batch->operations.size());
      return true;
    }
    if (writes) {
      const Store::Answer& answer = outcome->answers.front();
      if (!answer.lacks_required)
        idle_writers_.push_back({batch->writer.prefix, answer.newest.writer, answer.newest.revision});
      else if (!batch->was_resent)
        idle_writers_.push_back(batch->writer);
    }
    for (std::size_t n = 0; n < outcome->answers.size(); ++n) {
      Store::Answer& answer = outcome->answers[n];
      answer.interruptions = interruptions;
      // Its own first attempt may be what has made it fail.
      if (batch->operations[n].may_have_acted && !answer.swapped && !answer.lacks_required) answer = {};
    }
    finish(*batch, std::move(outcome->answers));
    return true;
  };
  const auto make_request = [this, batch](bool is_resent) {
    batch->was_resent = is_resent;
    Writer writer = batch->writer;
    if (is_resent) writer.successor = unused_writer_.id++;
    return transaction_request(writer, batch->operations);
  };
  const auto sender = std::make_shared<TransactionSender>(http_, members_, make_request, handle_response);
  sender->send(last_responder_.value_or(members_.current()));
  http_.after(kTimeout, [this, batch, weak = std::weak_ptr(sender)] {
    if (const auto late = weak.lock()) late->stop();
    finish(*batch, std::vector<Store::Answer>(batch->operations.size()));
  });
}

/// The batch may have been applied all the same: by another copy, or by an etcd that then found itself out of space.
void Transactions::send_again(Batch& batch, std::size_t operations_in_each) {
  batch.finished = true;
  --batches_in_flight_;
  std::vector<Operation> next;
  for (Operation& operation : batch.operations) {
    operation.may_have_acted = operation.is_swap;
    next.push_back(std::move(operation));
    if (next.size() == operations_in_each) send_batch(std::exchange(next, {}));
  }
}

/// One operation may be to blame, so each is then sent by itself.
void Transactions::on_refused(Batch& batch, const std::string& refusal) {
  if (batch.operations.size() == 1) return finish(batch, {Store::Answer{.refusal = refusal}}, kPauseForARefusal);
  send_again(batch, 1);
}

void Transactions::finish(Batch& batch, std::vector<Store::Answer> answers, Duration least_pause) {
  if (batch.finished) return;
  batch.finished = true;
  const Duration taken = Instant::clock::now() - batch.sent - members_.round_trip();
  if (taken < kQuick) batch_limit_ = std::min(batch_limit_ + batch.operations.size(), kMostOperations);
  if (taken > kSlow) batch_limit_ = std::max(batch_limit_ / 2, kLeastBatchLimit);
  for (const Operation& operation : batch.operations) keys_in_flight_.erase(operation.key);
  finished_(std::move(batch.operations), std::move(answers));
  // The more requests etcd has open, the longer it takes over each. So the brokers of a large cluster take turns.
  const Duration pause = std::min(kPauseForASlowAnswer * (taken - kQuick / 4), members_.pace.load() / 2);
  --batches_in_flight_;
  paused_until_ = Instant::clock::now() + std::max(pause, least_pause);
  schedule_sending();
}

}  // namespace weir::etcd
