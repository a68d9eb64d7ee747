#include "core/edge/progress/delivery_reporter.h"

#include <cmath>
#include <numeric>

namespace weir {
namespace {

using flow::Delivered;

/// A shorter period would be mostly chance, and a longer one slow to follow a change.
constexpr Duration kPeriod = 8 * Delivered::kInterval;
/// An edge reports for this long after it was late, or spent one part in so many of its time on events.
constexpr Duration kReportsFor = 1s;
constexpr int kShareOfTimeWorthAReport = 50;
constexpr Duration kLoadAveragedOver = 300ms;
/// While events wait for longer than the first, the edge is doing all that it can. The most that it has done is then
/// forgotten over about the second, since its machine or its work may have changed.
constexpr Duration kWaitAtAFullEdge = 50ms, kMemoryOfLoad = 2s;
constexpr std::size_t kMostSamplesNamed = 32;

std::uint32_t microseconds_of(Duration time) { return std::min<Duration>(time, 1h) / 1us; }

std::vector<Delivered::Publisher> name_a_few(const std::vector<const WorkSample*>& samples) {
  std::vector<Delivered::Publisher> publishers;
  const std::size_t count = std::min(samples.size(), kMostSamplesNamed);
  for (std::size_t nth = 0; nth < count; ++nth) {
    const std::string& name = samples[nth * samples.size() / count]->publisher;
    auto found = std::ranges::find(publishers, name, &Delivered::Publisher::name);
    if (found == publishers.end()) found = publishers.insert(found, {name});
    ++found->samples;
  }
  return publishers;
}

}  // namespace

bool DeliveryReporter::is_due(const OffsetVector& live) {
  if (marks_.empty()) marks_.push_back({clock_.now, live});
  const Instant due = marks_.back().at + Delivered::kInterval;
  // A publisher may be waiting for the word that its last events have been delivered.
  return clock_.now < reports_until_ && *live != *marks_.back().delivered ? clock_.due(due) : clock_.now >= due;
}

std::vector<Delivered> DeliveryReporter::report(const State& state, std::vector<WorkSample>& samples) {
  const Instant now = clock_.now;
  static_assert(Delivered::kWorkOfASample == WorkSampler::kWorkOfASample * 1ns);
  const Duration interval = now - marks_.back().at, work = std::ssize(samples) * Delivered::kWorkOfASample;
  if (work * kShareOfTimeWorthAReport > interval || (state.lateness > Delivered::kInterval && !samples.empty()))
    reports_until_ = now + kReportsFor;
  const std::uint32_t load = measure_load(samples.size(), interval, state.lateness > kWaitAtAFullEdge + 2 * state.pass);
  add_to_streams(samples, state.received.size(), interval);
  const auto busy = std::chrono::duration_cast<Duration>((state.at_work > 0s ? state.at_work : work) * clock_.slowdown);
  marks_.push_back({now, state.delivered, std::exchange(samples, {}), busy});
  while (marks_.size() > 2 && now - marks_.front().at > kPeriod) marks_.pop_front();
  marks_.front().samples.clear();  // They were taken before the period.
  marks_.front().busy = {};
  if (now >= reports_until_) return {};
  // It makes no work in the moment between falling behind and beginning to catch up.
  const Account* const heaviest = find_heaviest_subscriber();
  if (heaviest) heaviest_until_ = now + kReportsFor;
  if (heaviest || now >= heaviest_until_) heaviest_subscriber_ = heaviest;
  weigh_own_events(interval);
  return describe_period(state, load);
}

/// A publisher with a public name counts as another's, since its feed is meant for others.
void DeliveryReporter::weigh_own_events(Duration interval) {
  lead_of_own_events_ *= std::exp(-1.0 * interval / kLoadAveragedOver);
  if (!heaviest_subscriber_) return;
  const std::string prefix = heaviest_subscriber_->name + '/';
  for (const WorkSample& sample : marks_.back().samples)
    if (sample.subscriber == heaviest_subscriber_) lead_of_own_events_ += sample.publisher.starts_with(prefix) ? 1 : -1;
}

std::uint32_t DeliveryReporter::measure_load(std::size_t samples, Duration interval, bool is_full) {
  const double kept = std::exp(-1.0 * interval / kLoadAveragedOver);
  samples_a_second_ = kept * samples_a_second_ + (1 - kept) * samples / (interval / 1.0s);
  is_full &= samples > 0;
  if (is_full) most_samples_a_second_ *= std::exp(-1.0 * interval / kMemoryOfLoad);
  most_samples_a_second_ = std::max(most_samples_a_second_, samples_a_second_);
  return !is_full && samples_a_second_ < most_samples_a_second_ ? 100 * samples_a_second_ / most_samples_a_second_
                                                                : 100;
}

void DeliveryReporter::add_to_streams(const std::vector<WorkSample>& samples, std::size_t streams, Duration interval) {
  constexpr Duration kAveragedOver = 1s;
  const double kept = std::exp(-1.0 * interval / kAveragedOver);
  samples_of_streams_.resize(streams);
  for (double& count : samples_of_streams_) count *= kept;
  for (const WorkSample& sample : samples) ++samples_of_streams_[sample.stream];
}

/// It finds the only tenant that can have a majority of the samples, and then counts that one's.
const Account* DeliveryReporter::find_heaviest_subscriber() const {
  const Account* leader = nullptr;
  for (int lead = 0; const Mark& mark : marks_)
    for (const WorkSample& sample : mark.samples) {
      if (lead == 0) leader = sample.subscriber;
      lead += sample.subscriber == leader ? 1 : -1;
    }
  std::ptrdiff_t majority = 0;
  for (const Mark& mark : marks_)
    majority += 2 * std::ranges::count(mark.samples, leader, &WorkSample::subscriber) - std::ssize(mark.samples);
  return majority > 0 ? leader : nullptr;
}

std::vector<Delivered> DeliveryReporter::describe_period(const State& state, std::uint32_t load) const {
  const Mark &first = marks_.front(), &previous = marks_[marks_.size() - 2], &last = marks_.back();
  std::vector<std::vector<const WorkSample*>> by_stream(last.delivered->size());
  std::size_t samples = 0;
  Duration busy{};
  for (const Mark& mark : marks_) {
    busy += mark.busy;
    samples += mark.samples.size();
    for (const WorkSample& sample : mark.samples) by_stream[sample.stream].push_back(&sample);
  }
  const double of_all = std::reduce(samples_of_streams_.begin(), samples_of_streams_.end());
  const double share_of_busiest = std::ranges::max(samples_of_streams_) / std::max(of_all, 1.0);
  std::vector<Delivered> reports;
  for (flow::Stream stream = 0; stream < by_stream.size(); ++stream) {
    // A stream that brings nothing is quiet or out of reach, and neither is a reason to slow its publishers.
    if (state.received[stream] <= (*previous.delivered)[stream]) continue;
    reports.push_back({.stream = stream,
                       .from = (*first.delivered)[stream],
                       .through = (*last.delivered)[stream],
                       .period_us = microseconds_of(last.at - first.at),
                       .samples = static_cast<std::uint32_t>(by_stream[stream].size()),
                       .samples_of_busiest = static_cast<std::uint32_t>(samples * share_of_busiest),
                       .publishers = name_a_few(by_stream[stream]),
                       .tenant = tenant_of(heaviest_subscriber_),
                       .load_percent = load,
                       .pass_us = microseconds_of(state.pass),
                       .usual_load_percent = load,
                       .busy_permille = static_cast<std::uint32_t>(1000 * busy / (last.at - first.at))});
  }
  return reports;
}

}  // namespace weir
