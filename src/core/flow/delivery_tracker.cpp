#include "core/flow/delivery_tracker.h"

#include <algorithm>

#include "core/flow/downstream.h"

namespace weir {
namespace {

using flow::Delivered;

/// Times are kept to this precision, and for this long. A child that is further behind seems no more so.
constexpr Duration kPrecision = 2ms, kKeptFor = 10s;
/// Edges with less have time to spare, and must not be kept waiting for a slower one.
constexpr std::uint32_t kLoadOfABusyEdge = 50;

}  // namespace

void DeliveryTracker::note_available(Offset offset, Instant now) {
  if (!available_.empty() && offset <= available_.back().through) return;
  if (!available_.empty() && now - available_.back().since < kPrecision)
    available_.back().through = offset;
  else
    available_.push_back({offset, now});
  while (now - available_.front().since > kKeptFor) available_.pop_front();
}

Duration DeliveryTracker::age_of_first_after(Offset offset, Instant now) const {
  const auto first = std::ranges::upper_bound(available_, offset, {}, &Available::through);
  return first == available_.end() ? Duration{} : now - first->since;
}

/// A backlog from an outage shrinks by itself, unless there is an overload as well. A silence that the edge
/// spent at work was no outage.
bool DeliveryTracker::is_excused(Standing& standing, const Delivered& report, Duration age, Duration lag,
                                 bool was_silent) {
  constexpr int kShareOfTimeAtWork = 20;  // Samples count only estimates, and these only one stream's.
  const Duration period = report.period_us * 1us;
  const bool was_busy = report.load_percent >= kLoadOfABusyEdge ||
                        report.samples_of_busiest * Delivered::kWorkOfASample * kShareOfTimeAtWork >= period;
  const Duration at_work = was_busy ? period : Duration{};
  if (was_silent) standing.excused = age > Delivered::kLifetime + at_work ? age : Duration{};
  standing.excused = std::min(standing.excused, age);
  // A link that has just come back may seem to have a round trip as long as its outage.
  const bool has_caught_up = lag < Delivered::kInterval && age < kLongestRoundTrip + Delivered::kLifetime;
  if (has_caught_up || age > standing.excused + standing.excused / 4 + Delivered::kLifetime) standing.excused = {};
  return standing.excused > Duration{};
}

std::optional<DeliveryTracker::Verdict> DeliveryTracker::on(const Child& sender, const Delivered& report,
                                                            std::span<const Child* const> children, Duration round_trip,
                                                            Instant now) {
  if (std::ranges::find(children, &sender) == children.end()) return std::nullopt;
  const auto is_current = [&](const Child& child) {
    return child.slot < standings_.size() && standings_[child.slot].broker == child.link.peer &&
           standings_[child.slot].flow == child.flow && now < standings_[child.slot].current_until;
  };
  const bool was_silent = !is_current(sender);
  if (sender.slot >= standings_.size()) standings_.resize(sender.slot + 1);
  Standing& own = standings_[sender.slot];
  const Duration age = age_of_first_after(report.through, now), lag = std::max(age - round_trip, Duration{});
  const bool is_catching_up = is_excused(own, report, age, lag, was_silent);
  own.broker = sender.link.peer;
  own.flow = sender.flow;
  own.heard_at = now;
  own.current_until = now + Delivered::lifetime(lag);
  own.lag = is_catching_up ? Duration{} : lag;
  own.usual_lag = std::max<Duration>(own.lag - report.lead_us * 1us, Duration{});
  own.usual_load_percent = report.usual_load_percent;
  if (is_catching_up || now < next_verdict_) return std::nullopt;

  static constexpr Standing kOnTime;
  voters_.clear();
  for (const Child* child : children) voters_.push_back(is_current(*child) ? &standings_[child->slot] : &kOnTime);
  const auto median_by = [this](auto figure) {
    const auto median = voters_.begin() + (voters_.size() - 1) / 2;
    std::ranges::nth_element(voters_, median, {}, figure);
    return (*median)->*figure;
  };
  const Verdict verdict{median_by(&Standing::usual_lag), median_by(&Standing::usual_load_percent), lag, round_trip};
  const Duration most_lag =
      verdict.usual_load_percent >= kLoadOfABusyEdge ? verdict.usual_lag + kFarBehind : Duration{};
  const Duration limit = std::max(most_lag, median_by(&Standing::lag));
  // The other may have gained since its report. While all are gaining, none would otherwise ever be the slowest.
  const auto is_slower = [&](const Standing* other) {
    return other->lag > lag && other->lag - lag > now - other->heard_at && other->lag <= limit;
  };
  if (lag > limit || std::ranges::any_of(voters_, is_slower)) return std::nullopt;
  next_verdict_ = now + Delivered::kInterval / 2;
  return verdict;
}

}  // namespace weir
