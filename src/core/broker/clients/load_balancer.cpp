#include "core/broker/clients/load_balancer.h"

#include <algorithm>

namespace weir {
namespace {

/// So many deliveries a second weigh as much as one more session.
constexpr std::uint64_t kDeliveriesOfASession = 1000;
/// A smaller difference does not cost a stream its place in the rotation.
constexpr std::uint64_t kFewEventsPerSecond = 10'000;

std::uint64_t weight_of(const BrokerLoad& load) {
  return load.sessions + load.deliveries_per_second / kDeliveriesOfASession;
}

/// An average over about the last second, so that a burst does not count for much.
std::uint64_t average(std::uint64_t rate, std::uint64_t count, Duration elapsed) {
  return (rate + count) / (1 + elapsed / 1.0s);
}

}  // namespace

BrokerLoad LoadBalancer::update(Reading own, Loads others, Instant now) {
  const Duration elapsed = now - std::min(read_at_, now);
  own_ = {own.takes_sessions && !own.dedicated_lane, own.sessions,
          average(own_.deliveries_per_second, own.deliveries - last_reading_.deliveries, elapsed),
          average(own_.events_per_second, own.events - last_reading_.events, elapsed)};
  last_reading_ = own;
  read_at_ = now;
  others_ = std::move(others);
  std::erase_if(sent_, [this](const auto& entry) { return entry.second == 0 || !others_.contains(entry.first); });
  for (auto& [broker, sessions] : sent_) {
    others_[broker].sessions += sessions;
    sessions /= 2;
  }
  return own_;
}

bool LoadBalancer::add_session() {
  ++own_.sessions;
  return is_clearly_busier_than(least_busy());
}

BrokerId LoadBalancer::place_session(BrokerId preferred, std::uint64_t later) {
  const BrokerId other =
      is_clearly_busier_than(preferred, later) && !is_clearly_more(others_.at(preferred), others_.at(least_busy()))
          ? preferred
      : last_reading_.dedicated_lane ? next_in_rotation()
                                     : least_busy();
  if (!is_clearly_busier_than(other, later)) return cluster_.self;
  own_.sessions -= own_.sessions > 0;
  ++others_[other].sessions;
  ++sent_[other];
  return other;
}

/// A site's relays all send sessions away at the same time, and would all choose the same least busy broker. So each
/// goes round those that are not clearly busier, from a place of its own.
BrokerId LoadBalancer::next_in_rotation() {
  const BrokerId least = least_busy();
  std::vector<BrokerId> choices;
  for (const auto& [broker, load] : others_)
    if (load.takes_sessions && !is_clearly_more(load, others_.at(least))) choices.push_back(broker);
  if (choices.empty()) return kNoBroker;
  const std::size_t lanes = cluster_.layout.relay_grid(cluster_.self).lanes;
  return choices.rbegin()[(rotation_++ * lanes + last_reading_.dedicated_lane.value_or(0)) % choices.size()];
}

BrokerId LoadBalancer::least_busy() const {
  BrokerId least = kNoBroker;
  for (const auto& [broker, load] : others_)
    if (load.takes_sessions && (least == kNoBroker || weight_of(load) < weight_of(others_.at(least)))) least = broker;
  return least;
}

bool LoadBalancer::is_clearly_more(const BrokerLoad& load, const BrokerLoad& other) const {
  return weight_of(load) > weight_of(other) * 5 / 4 + settings_[setting::session_imbalance];
}

bool LoadBalancer::is_clearly_busier_than(BrokerId other, std::uint64_t left_out) const {
  const BrokerLoad* theirs = load_of(other);
  BrokerLoad own = own_;
  own.sessions -= std::min(own.sessions, left_out);
  return theirs && theirs->takes_sessions && (last_reading_.dedicated_lane || is_clearly_more(own, *theirs));
}

bool LoadBalancer::has_busier_streams(BrokerId broker, BrokerId other) const {
  const BrokerLoad *first = load_of(broker), *second = load_of(other);
  return first && second && first->events_per_second > second->events_per_second * 3 / 2 + kFewEventsPerSecond;
}

const BrokerLoad* LoadBalancer::load_of(BrokerId broker) const {
  if (broker == cluster_.self) return &own_;
  const auto found = others_.find(broker);
  return found == others_.end() ? nullptr : &found->second;
}

}  // namespace weir
