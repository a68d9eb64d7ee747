#include "core/tenant/directory_limiter.h"

#include "base/check.h"

namespace weir {
namespace {

/// Returns how many operations the tenant may make in a second. Zero means no limit.
std::uint64_t quota_of(const Account* account) { return account ? account->tenant.quotas.lookups_per_second : 0; }

}  // namespace

Error DirectoryLimiter::check_backlog(Account* account) const {
  const std::uint64_t quota = quota_of(account);
  const auto queue = queues_.find(account);
  if (quota == 0 || queue == queues_.end() || queue->second.requests.size() < quota * (kLongestBacklog / 1s)) return {};
  return {Code::quota_exceeded, account->name + " may look up, create or delete at most " + std::to_string(quota) +
                                    " names a second, and has too many waiting already"};
}

DirectoryLimiter::Queue& DirectoryLimiter::queue_of(Account* account) {
  Queue& queue = queues_[account];
  queue.account = account;
  return queue;
}

void DirectoryLimiter::join_rotation(Queue& queue) {
  if (queue.is_in_rotation) return;
  queue.is_in_rotation = true;
  rotation_.push_back(&queue);
}

void DirectoryLimiter::submit(Account* account, Operation operation) {
  Queue& queue = queue_of(account);
  const bool is_first = queue.empty();
  queue.requests.push_back({std::move(operation), now_});
  ++waiting_;
  if (!is_first || !send_next(queue)) join_rotation(queue);
}

void DirectoryLimiter::erase(Account* account, std::string key, Directory::Revision revision) {
  WEIR_CHECK(revision != 0);
  submit_cleanup(account, {.key = std::move(key), .expected = revision});
}

void DirectoryLimiter::submit_cleanup(Account* account, Operation operation) {
  Queue& queue = queue_of(account);
  const bool is_first = queue.empty();
  queue.cleanups.push_back(std::move(operation));
  ++waiting_;
  if (!is_first || !send_next(queue)) join_rotation(queue);
}

bool DirectoryLimiter::allow_placement_read(Account* account) {
  if (quota_of(account) == 0) return true;
  if (account->placement_reads.allowed_at(kBurst) > now_) return false;
  charge(account, &Account::placement_reads);
  return true;
}

bool DirectoryLimiter::allow_credential_check() {
  if (credential_checks_.allowed_at(kBurst) > now_) return false;
  credential_checks_.charge(RateLimiter::price_of(1, kCredentialChecksPerSecond), now_);
  return true;
}

bool DirectoryLimiter::has_slot(const Queue& queue) const {
  return in_flight_ < kMostInFlight && (quota_of(queue.account) == 0 || queue.in_flight < kMostInFlightForATenant);
}

Instant DirectoryLimiter::next_request_at(const Queue& queue) const {
  if (quota_of(queue.account) == 0) return now_;
  const bool is_second_step = !queue.requests.empty() && queue.requests.front().operation.is_second_step;
  return (is_second_step ? queue.account->second_steps : queue.account->lookups).allowed_at(kBurst);
}

void DirectoryLimiter::charge(Account* account, RateLimiter Account::*limiter, int parts_of_a_lookup) {
  if (quota_of(account) == 0) return;
  (account->*limiter).charge_and_report(RateLimiter::price_of(1, quota_of(account)) / parts_of_a_lookup, now_);
  accounts_.has_unreported_usage = true;
}

void DirectoryLimiter::fail_abandoned_and_overdue(Queue& queue, bool directory_has_failed) {
  while (!queue.requests.empty()) {
    Waiting& first = queue.requests.front();
    const bool is_overdue = directory_has_failed && now_ - first.since >= kQueueTimeout;
    if (!is_overdue && first.operation.is_wanted()) return;
    const Directory::Done done = std::move(first.operation.done);
    queue.requests.pop_front();
    --waiting_;
    done({});
  }
}

bool DirectoryLimiter::send_next(Queue& queue) {
  if (!has_slot(queue)) return false;
  if (!queue.cleanups.empty()) {
    send(queue, std::move(queue.cleanups.front()));
    queue.cleanups.pop_front();
    return true;
  }
  if (queue.requests.empty() || next_request_at(queue) > now_) return false;
  if (queue.requests.front().operation.is_second_step)
    charge(queue.account, &Account::second_steps, /*parts_of_a_lookup=*/2);
  else
    charge(queue.account, &Account::lookups);
  send(queue, std::move(queue.requests.front().operation));
  queue.requests.pop_front();
  return true;
}

void DirectoryLimiter::send(Queue& queue, Operation operation) {
  WEIR_CHECK(waiting_ > 0 && in_flight_ < kMostInFlight);
  --waiting_;
  ++in_flight_;
  ++queue.in_flight;
  auto on_answer = [this, &queue, done = std::move(operation.done)](const Directory::Answer& answer) {
    WEIR_CHECK(queue.in_flight > 0 && in_flight_ >= queue.in_flight);
    --in_flight_;
    --queue.in_flight;
    directory_has_failed_ |= !answer.reached;
    if (done) done(answer);
  };
  if (operation.expected)
    directory_.swap(std::move(operation.key), *operation.expected, std::move(operation.bytes), std::move(on_answer));
  else
    directory_.get(std::move(operation.key), std::move(on_answer));
}

Instant DirectoryLimiter::work() {
  if (directory_has_failed_) {
    directory_has_failed_ = false;
    for (auto& [account, queue] : queues_) fail_abandoned_and_overdue(queue, /*directory_has_failed=*/true);
  }

  // Send one operation for each tenant in rotation, until a whole round has sent nothing.
  for (std::size_t idle = 0; idle < rotation_.size() && in_flight_ < kMostInFlight;) {
    Queue& queue = *rotation_.front();
    fail_abandoned_and_overdue(queue, /*directory_has_failed=*/false);
    const bool has_sent = send_next(queue);
    rotation_.pop_front();
    queue.is_in_rotation = false;
    if (queue.empty()) continue;
    join_rotation(queue);
    idle = has_sent ? 0 : idle + 1;
  }
  WEIR_CHECK(!rotation_.empty() || waiting_ == 0);

  Instant due = kNever;
  for (const Queue* queue : rotation_)
    if (has_slot(*queue)) due = std::min(due, next_request_at(*queue));
  return due;
}

}  // namespace weir
