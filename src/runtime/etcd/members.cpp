#include "runtime/etcd/members.h"

#include "runtime/etcd/messages.h"

namespace weir::etcd {
namespace {

constexpr Duration kCheckEvery = 1s;
constexpr Duration kLeastTimeout = 800ms, kMostTimeout = 4s;
/// One each for TCP, TLS and the request, and one to spare.
constexpr int kRoundTripsToAsk = 4;
constexpr std::size_t kRoundsBetweenReturns = 5;

}  // namespace

Members::Members(http::Client& http, std::vector<os::Address> addresses, Notice notice, std::function<void()> moved)
    : http_(http), addresses_(std::move(addresses)), notice_(std::move(notice)), moved_(std::move(moved)) {}

Duration Members::timeout() const {
  // When no member has answered in time, all of them may be far away.
  if (failures_in_a_row_ >= size()) return kMostTimeout;
  return std::clamp(paced(kRoundTripsToAsk * round_trip_), kLeastTimeout, kMostTimeout);
}

void Members::keep_checking() {
  http_.after(kCheckEvery, [this] { keep_checking(); });
  const Instant now = Instant::clock::now();
  if (failures_in_a_row_ == 0 && now < last_round_at_ + pace.load()) return;
  last_round_at_ = now;
  due_ = std::exchange(shown_at_last_round_, latest_.revision);
  // In a large cluster, etcd is spared a check that would prove no more than that answer did.
  if (!std::exchange(has_answered_, false) || pace.load() <= kCheckEvery || failures_in_a_row_ > 0) check();
  ++rounds_;
  if (rounds_ % kRoundsBetweenReturns == 0 && current_ != 0 && failures_in_a_row_ == 0) try_nearest();
}

void Members::check() {
  if (checking_) return;
  checking_ = true;
  probe(current_, [this, checked = current_, began = Instant::clock::now()](bool works) {
    checking_ = false;
    if (works) round_trip_ = Instant::clock::now() - began;
    if (checked == current_) on_checked(works);
  });
}

void Members::probe(std::size_t index, std::function<void(bool works)> done) {
  // This does not queue behind writes, so a busy member is not taken for a dead one.
  http_.send({addresses_[index], "/v3/maintenance/status", "{}", timeout()},
             [this, index, due = due_, done = std::move(done)](int status, std::string_view body) {
               const bool works = status == 200 && has_leader(body) && !lags(index, applied_revision(body), due);
               if (!works) interruptions_.note_failure(index);
               done(works);
             });
}

/// Revisions fall when etcd goes back in time, so none counts that is above the latest.
bool Members::lags(std::size_t index, std::uint64_t applied, std::uint64_t due) const {
  return index != latest_.by && applied < std::min(due, latest_.revision);
}

void Members::on_checked(bool works) {
  if (works) {
    if (failures_in_a_row_ == 0) return;
    const bool had_all_failed = std::exchange(failures_in_a_row_, 0) >= size();
    move_to(current_);
    // Members start together. A move voids the operations in flight, so it is best made before there are any.
    if (had_all_failed && current_ != 0) try_nearest();
    return;
  }
  ++failures_in_a_row_;
  if (failures_in_a_row_ == size()) notice_("etcd_unreachable", "failover and new names wait until it is back");
  current_ = (current_ + 1) % size();
  if (failures_in_a_row_ < size()) check();
}

void Members::try_nearest() {
  probe(0, [this](bool works) {
    if (works && current_ != 0) move_to(0);
  });
}

void Members::move_to(std::size_t index) {
  current_ = index;
  notice_("etcd_reached", addresses_[index].text());
  moved_();
}

}  // namespace weir::etcd
