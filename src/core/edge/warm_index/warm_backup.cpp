#include "core/edge/warm_index/warm_backup.h"

#include "core/edge/sessions/settings.h"
#include "core/edge/warm_index/settings.h"
#include "core/log/settings.h"

namespace weir {
namespace {

constexpr Work kWorkOfAJob = 300'000;
/// The loop's turns are long during a takeover, and the next job would have to wait for one.
constexpr Work kWorkOfAnUrgentJob = 32 * kWorkOfAJob;
/// A selector is deferred for at most so many reviews, so that a group whose changes have stopped has none.
constexpr std::size_t kReviewsToDeferFor = 20;
/// This is about 200 ordinary changes.
constexpr std::size_t kBytesWorthAJob = 32 << 10;
/// A new primary reads so much on its own thread, which takes a few milliseconds.
constexpr std::size_t kMostBytesToFinish = 512 << 10;
constexpr std::size_t kMostBytesBehind = 16 << 20;
/// With many connections, a session's offsets may be stored only every ten seconds or so.
constexpr int kMostIdleReviews = 64;
/// One group's index may take this fraction of `memory_limit`.
constexpr std::uint64_t kShareOfMemory = 16;
constexpr BackupIndex::Serial kEverySerial = std::numeric_limits<BackupIndex::Serial>::max();

}  // namespace

WarmBackup::WarmBackup(Context& context, Markers& markers, SessionTable& table)
    : context_(context), markers_(markers), deferred_by_review_(kReviewsToDeferFor) {
  table.set_tap(tap_);
}

bool WarmBackup::is_overwhelmed() const { return copied_.size() > kMostBytesBehind; }

void WarmBackup::work(const SessionTable& table, const Situation& situation) {
  situation_ = situation;
  const bool is_urgent = is_needed_at_once();
  if (job_ && !job_->is_done()) return;
  job_.reset();
  if (context_.clock.now >= next_review_ && !is_urgent) continue_review(table);
  index_->set_due(situation.need == Need::some_day ? deferred_by_review_.front() : kEverySerial);
  const std::uint64_t limit = context_.settings[setting::memory_limit];
  const std::size_t most_bytes = limit ? std::min(kMostBytesBehind, limit / kShareOfMemory / 8) : kMostBytesBehind;
  const bool gives_way = situation.need == Need::some_day && !situation.has_spare_time;
  index_->set_bytes_postponed(gives_way ? most_bytes : 0);
  tap_->is_warming = awaits_activity_ || !to_restate_.empty() ||
                     reading_.size() + copied_.size() > kMostBytesToFinish / 2 ||
                     index_->deferred_work() > kWorkOfAnUrgentJob / 4;
  if (index_->sessions() == 0) {
    reading_.release();
    copied_.clear();
  }
  if (reading_.empty()) {
    if (!is_urgent && (!gives_way || context_.clock.housekeeping)) restate_some(table);
    if (copied_.size() >= kBytesWorthAJob || is_urgent || context_.clock.housekeeping) reading_.swap(copied_);
  }
  if (reading_.empty() && !index_->has_work()) return;
  start_job(is_urgent && context_.workers.count() > 1 ? kWorkOfAnUrgentJob : kWorkOfAJob);
  if (job_->is_done() && (!reading_.empty() || (!to_restate_.empty() && !gives_way) || index_->has_work()))
    context_.clock.wake_at(context_.clock.now);
}

void WarmBackup::start_job(Work most) {
  const Membership& membership = context_.cluster.membership;
  const CrashReport report{
      .cluster = membership.identity, .from = context_.cluster.self, .incarnation = situation_.incarnation};
  std::string address = membership.has(situation_.partner) ? membership[situation_.partner].peer_address : "";
  const auto priority = is_needed_at_once() ? Workers::Priority::live : Workers::Priority::background;
  job_ = context_.workers.start(priority, 1, [=, this, address = std::move(address)](std::size_t, Worker worker) {
    reading_.consume(index_->read(reading_.view(), most, {markers_[worker.index], {report, address}}));
  });
}

void WarmBackup::continue_review(const SessionTable& table) {
  constexpr std::size_t kMostSlices = 32;
  const auto& records = table.sessions();
  auto next = records.lower_bound(review_.next);
  auto before = std::ranges::lower_bound(activity_, review_.next, {}, &Activity::session);
  std::size_t left = std::max(sessions_reviewed_together(context_.settings), records.size() / kMostSlices);
  for (; next != records.end() && left > 0; ++next, --left) {
    while (before != activity_.end() && before->session < next->first) ++before;
    review(next->second, before != activity_.end() && before->session == next->first ? &*before : nullptr);
  }
  if (next == records.end()) return finish_review(table);
  review_.next = next->first;
  awaits_activity_ |= !has_reviewed_;
  next_review_ = context_.clock.now + (situation_.has_spare_time ? 2ms : 20ms);
  context_.clock.wake_at(next_review_);
}

void WarmBackup::review(const SessionTable::Session& record, Activity* before) {
  Activity& activity =
      review_.activity.emplace_back(Activity{record.number, record.cursor, before ? before->served_until : 0});
  // At the first review nothing is known of any session.
  if (has_reviewed_ && (before ? std::move(before->offsets) : nullptr) != record.cursor) {
    activity.served_until = busy_reviews_ + kMostIdleReviews;
    review_.has_any_moved = true;
  }
  review_.bytes += record.cost.bytes;

  const std::uint64_t limit = context_.settings[setting::memory_limit];
  const Account* account = context_.tenants.accounts.owner_of(record.name);
  // The CrashGuard must see these being loaded.
  const bool is_risky = record.cost.bytes >= context_.settings[setting::heavy_session_bytes] || record.reported_by ||
                        !record.unfinished_loads.empty() || (account && account->is_in_quarantine());
  const bool is_served = record.ended == Code::ok && busy_reviews_ < activity.served_until;
  if (!is_served || is_risky || (limit && review_.wanted_bytes + record.cost.bytes > limit / kShareOfMemory))
    return index_->forget(record.number);
  review_.wanted_bytes += record.cost.bytes;
  if (account && index_->is_outdated(record.number, account->entitlement))
    index_->forget(record.number);
  else if (!index_->follows(record.number))
    review_.to_follow.push_back(record.number);
}

void WarmBackup::finish_review(const SessionTable& table) {
  const Settings& settings = context_.settings;
  Review review = std::exchange(review_, {});
  activity_ = std::move(review.activity);
  busy_reviews_ += review.has_any_moved;
  awaits_activity_ = !has_reviewed_ && review.bytes > settings[setting::warm_backup_bytes];
  has_reviewed_ = true;
  tap_->wants_third_copy = review.wanted_bytes > settings[setting::third_copy_bytes] / (tap_->wants_third_copy ? 2 : 1);
  if (review.wanted_bytes >= settings[setting::warm_backup_bytes] / (index_->sessions() > 0 ? 2 : 1)) {
    for (const Number number : review.to_follow) {
      const auto record = table.sessions().find(number);
      if (record != table.sessions().end() && follow(record->second)) to_restate_.push_back({number});
    }
  } else if (index_->sessions() > 0) {
    for (const Activity& activity : activity_) index_->forget(activity.session);
  }
  std::erase_if(entitlements_, [](const auto& entry) { return entry.second.expired(); });
  deferred_by_review_.push_back(index_->last_deferred());
  deferred_by_review_.pop_front();
  next_review_ = context_.clock.now + 5 * settings[setting::checkpoint];
}

bool WarmBackup::follow(const SessionTable::Session& record) {
  std::shared_ptr<const Restriction> entitlement;
  if (context_.tenants.is_secure()) {
    const Account* account = context_.tenants.accounts.owner_of(record.name);
    if (!account || account->tenant.entitlement_version != record.entitlement) return false;
    std::weak_ptr<const Restriction>& shared = entitlements_[{account, record.entitlement}];
    entitlement = shared.lock();
    if (!entitlement) entitlement = std::make_shared<const Restriction>(account->entitlement);
    shared = entitlement;
  }
  index_->follow(record.number, record.name, std::move(entitlement));
  return true;
}

/// The table has applied every entry that has been copied, so these notes are right at this place among them.
void WarmBackup::restate_some(const SessionTable& table) {
  while (!to_restate_.empty() && copied_.size() < kBytesWorthAJob) {
    Restatement& restatement = to_restate_.front();
    std::optional<wire::SubscriptionId> next;
    if (const auto record = table.sessions().find(restatement.session); record != table.sessions().end())
      next = SessionTable::restate_filters(copied_, record->second, restatement.next);
    if (next)
      restatement.next = *next;
    else
      to_restate_.pop_front();
  }
}

bool WarmBackup::is_of_no_use() const {
  return index_->sessions() == 0 || reading_.size() + copied_.size() > kMostBytesToFinish;
}

bool WarmBackup::hurry(const SessionTable& table) {
  const auto is_nearly_finished = [this] {
    return (!job_ || job_->is_done()) && (is_of_no_use() || index_->deferred_work() <= kWorkOfAJob);
  };
  situation_.need = Need::at_once;
  if (!is_nearly_finished()) work(table, situation_);
  return is_nearly_finished();
}

std::unique_ptr<BackupIndex> WarmBackup::finish() {
  job_.reset();
  if (is_of_no_use()) return nullptr;
  reading_.append(copied_.view());
  index_->set_due(kEverySerial);
  start_job(2 * kWorkOfAnUrgentJob);
  job_->wait();
  return reading_.empty() && index_->deferred_work() == 0 ? std::move(index_) : nullptr;
}

/// A thread that must queue for a processor counts that time too, since our jobs would lengthen the queue.
bool WarmBackups::has_spare_time() {
  constexpr Duration kMeasuredOver = 10ms;
  constexpr double kMostShareWorked = 0.8;
  const Duration elapsed = context_.clock.now - measured_at_;
  if (!context_.work_clock || elapsed < kMeasuredOver) return had_spare_time_;
  const Duration before = std::exchange(time_worked_, context_.work_clock->read());
  had_spare_time_ = (time_worked_ - before) * context_.clock.slowdown < kMostShareWorked * elapsed;
  measured_at_ = context_.clock.now;
  return had_spare_time_;
}

void WarmBackups::keep(LogId group, SessionTable& table, WarmBackup::Situation situation) {
  const auto [used, limit] = context_.tenants.shedder.reading();
  auto found = warm_backups_.find(group);
  if (found != warm_backups_.end()) {
    const bool is_memory_short = limit != 0 && used > limit / 10 * 7;
    if (is_memory_short || !found->second.is_for(table) || found->second.is_overwhelmed()) return drop(group);
  } else {
    if (limit != 0 && used > limit / 10 * 4) return;
    found = warm_backups_.try_emplace(group, context_, markers_, table).first;
  }
  situation.has_spare_time = has_spare_time();
  found->second.work(table, situation);
}

bool WarmBackups::hurry(LogId group, const SessionTable& table) {
  WarmBackup& backup = warm_backups_.at(group);
  return !backup.is_for(table) || backup.hurry(table);
}

bool WarmBackups::is_taking_over() const {
  return std::ranges::any_of(warm_backups_, [](const auto& entry) { return entry.second.is_needed_at_once(); });
}

std::optional<Suspect> WarmBackups::suspect(std::size_t worker) const {
  const std::optional<const Suspect*> suspect = markers_[worker].subject();
  return suspect ? std::optional(**suspect) : std::nullopt;
}

std::unique_ptr<BackupIndex> WarmBackups::take(LogId group, const SessionTable& table) {
  auto backup = warm_backups_.extract(group);
  return backup && backup.mapped().is_for(table) ? backup.mapped().finish() : nullptr;
}

}  // namespace weir
