#include "core/transit/stream/admission.h"

#include <cmath>

namespace weir {
namespace {

using flow::Delivered;

/// An overload is over once no window has been full for this long.
constexpr Duration kCalm = 1s;
/// Events that were taken longer ago count as delivered.
constexpr Duration kRemembered = 5s;
/// A shorter wait would make rounds so small that an edge did little but write to each of its connections.
constexpr int kFewestPassesInAWait = 8;
constexpr Duration kCostsAveragedOver = 1s;
/// In a silence the pace doubles in each of the first, and the limits end after the second.
constexpr Duration kDoublingTime = 1s, kLongestSilence = 3s;

std::chrono::duration<double> period_of(const Delivered& report) { return std::max(report.period_us, 1u) * 1us; }

/// A window shrinks for as long as events take longer than the allowed wait, even if the cause is not a backlog. This
/// is how many times longer the wait must be, so that the edge is not left idle.
double widening_for(std::uint32_t load_percent) {
  constexpr double kMost = 16, kLoadOfAFullEdge = 80;
  return std::clamp(std::pow(kLoadOfAFullEdge / std::max(load_percent, 1u), 2), 1.0, kMost);
}

}  // namespace

std::uint64_t Admission::Tenant::taken_through(Offset offset) const {
  const auto first_beyond = std::ranges::lower_bound(recent, offset, {}, &Taken::head);
  return first_beyond == recent.end() ? taken : first_beyond->before;
}

std::uint64_t Admission::Tenant::taken_before(Instant time) const {
  const auto first_since = std::ranges::lower_bound(recent, time, {}, &Taken::at);
  return first_since == recent.end() ? taken : first_since->before;
}

void Admission::note_saved(Duration took, Instant now) {
  if (now >= saving_measured_until_) {
    least_saving_ = {took, now < saving_measured_until_ + kRemembered ? least_saving_[0] : took};
    saving_measured_until_ = now + kRemembered;
  }
  least_saving_[0] = std::min(least_saving_[0], took);
}

void Admission::note_taken(const Account* account, std::uint64_t events, Offset head, Instant now) {
  if (events == 0) return;
  Tenant& tenant = tenants_.try_emplace(account, Tenant{.window = window_of_a_newcomer_}).first->second;
  if (tenant.recent.empty() || tenant.recent.back().head != head) tenant.recent.push_back({head, now, tenant.taken});
  tenant.taken += events;
}

void Admission::forget_old(Instant now) {
  for (auto next = tenants_.begin(); next != tenants_.end();) {
    std::deque<Taken>& recent = next->second.recent;
    while (!recent.empty() && now - recent.front().at > kRemembered) recent.pop_front();
    next = recent.empty() ? tenants_.erase(next) : std::next(next);
  }
}

double Admission::windows_in_silence(Instant now) const {
  if (now < report_ends_at_) return 0;
  const auto waits = (now - report_ends_at_) / wait_;
  return (waits + 1) * std::exp2(1.0 * waits * wait_ / kDoublingTime);
}

std::uint64_t Admission::room_for(const Account* account, Instant now) const {
  if (now >= limited_until_ || (!only_tenant_.empty() && only_tenant_ != tenant_of(account))) return kUnlimited;
  const auto found = tenants_.find(account);
  if (found == tenants_.end()) return window_of_a_newcomer_;
  const Tenant& tenant = found->second;
  const std::uint64_t most = tenant.window * (1 + windows_in_silence(now));
  return most - std::min(most, tenant.taken - tenant.delivered);
}

Instant Admission::room_at(const Account* account, Instant now) const {
  if (room_for(account, now) > 0) return Instant::min();
  const Instant step = now < report_ends_at_ ? report_ends_at_ : now + wait_ - (now - report_ends_at_) % wait_;
  return std::min(step, limited_until_);
}

std::uint64_t Admission::turn_for(const Account* account, std::size_t publishers, Instant now) const {
  constexpr std::uint64_t kTurnsInAWindow = 4;
  const std::uint64_t room = room_for(account, now);
  if (room == kUnlimited || !tenants_.contains(account)) return room;
  return std::min(room, tenants_.at(account).window / (kTurnsInAWindow * publishers) + 1);
}

Duration Admission::allowed_wait(const Delivered& report, const Situation& situation) {
  return std::max<Duration>(situation.do_several_publish ? kWaitBesideOthers : kWaitAlone,
                            kFewestPassesInAWait * (report.pass_us * 1us));
}

void Admission::on(const Delivered& report, DeliveryTracker::Verdict verdict, const Situation& situation, Instant now) {
  const bool was_overloaded = now < overloaded_until_;
  const auto is_full = [&](const auto& tenant) { return room_for(tenant.first, now) == 0; };
  if (verdict.usual_lag >= allowed_wait(report, situation) / 2 ||
      (was_overloaded && std::ranges::any_of(tenants_, is_full)))
    overloaded_until_ = now + kCalm;
  const bool is_overloaded = now < overloaded_until_;
  if (!is_overloaded && !situation.do_several_publish) {
    limited_until_ = now;
    return;
  }
  report_ends_at_ = now + Delivered::lifetime(verdict.lag);
  limited_until_ = report_ends_at_ + kLongestSilence;
  only_tenant_ = report.tenant;
  const Duration delay = verdict.round_trip + std::ranges::min(least_saving_);
  wait_ = allowed_wait(report, situation) + delay * 3 / 2;
  learn_costs(report, situation, now);
  if (is_overloaded)
    set_windows(report);
  else
    set_wide_windows(report, now - verdict.usual_lag - delay - Delivered::kInterval);  // Most reports are older.
}

/// The periods of reports overlap, so each counts only for the time since the last.
void Admission::learn_costs(const Delivered& report, const Situation& situation, Instant now) {
  const Duration elapsed = now - std::exchange(learnt_at_, now);
  const double weight = std::min(elapsed / period_of(report), 1.0),
               kept = std::exp(-1.0 * elapsed / kCostsAveragedOver);
  for (auto& [account, tenant] : tenants_) {
    tenant.delivered = tenant.taken_through(report.through);
    const std::uint64_t lately = tenant.delivered - std::min(tenant.delivered, tenant.taken_through(report.from));
    tenant.events = kept * tenant.events + weight * lately;
    tenant.samples *= kept;
  }
  double named = 0;
  for (const Delivered::Publisher& publisher : report.publishers) named += publisher.samples;
  for (const Delivered::Publisher& publisher : report.publishers) {
    const std::optional<const Account*> account = situation.account_of(publisher.name);
    if (const auto found = account ? tenants_.find(*account) : tenants_.end(); found != tenants_.end() && named > 0)
      found->second.samples += weight * report.samples * publisher.samples / named;
  }
}

/// One is added to each count, so a tenant on which no sample has fallen is taken to be as heavy as it could be. And a
/// window grows by steps, since the first few events may be far dearer than that.
void Admission::set_windows(const Delivered& report) {
  constexpr double kMostTimesDelivered = 8;
  double heaviest = 0, all = 0;
  for (const auto& [account, tenant] : tenants_) {
    heaviest = std::max(heaviest, tenant.samples);
    all += tenant.samples;
  }
  const double samples_in_a_window = (report.samples_of_busiest + 1.0) * (heaviest + 1) / (all + 1) *
                                     (wait_ / period_of(report)) * widening_for(report.load_percent);
  const double most_times = kMostTimesDelivered * std::max(1.0 * wait_ / kCostsAveragedOver, 1.0);
  for (auto& [account, tenant] : tenants_) {
    const double window = (tenant.events + 1) * std::min(samples_in_a_window / (tenant.samples + 1), most_times);
    tenant.window = std::max<std::uint64_t>(window, kLeastWindow);
  }
  window_of_a_newcomer_ = kLeastWindow;
}

/// A window is what the edge would do if it were never idle, and at least several times all its present work, since
/// larger batches are cheaper. It goes by the progress of most edges, since one that is slow must hold nobody back. A
/// tenant that has had few events is taken to be like the others.
void Admission::set_wide_windows(const Delivered& report, Instant delivered_before) {
  constexpr double kLeastTimesThePresentWork = 3;
  double events = 0, samples = 0;
  for (const auto& [account, tenant] : tenants_) {
    events += tenant.events;
    samples += tenant.samples;
  }
  const double events_in_a_sample = (events + 1) / (samples + 1);
  const double times = std::max(kLeastTimesThePresentWork, 1000.0 / std::max(report.busy_permille, 1u));
  const double samples_in_a_window = times * (report.samples_of_busiest + 1.0) * (wait_ / period_of(report));
  const auto window_for = [&](double own_events, double own_samples) {
    return std::max<std::uint64_t>(samples_in_a_window * (own_events + events_in_a_sample) / (own_samples + 1),
                                   kLeastWindow);
  };
  for (auto& [account, tenant] : tenants_) {
    tenant.window = window_for(tenant.events, tenant.samples);
    tenant.delivered = tenant.taken_before(delivered_before);
  }
  window_of_a_newcomer_ = window_for(0, 0);
}

}  // namespace weir
