#include "tests/sim/run/workload.h"

#include "tests/sim/run/content.h"
#include "tests/sim/run/plan.h"

namespace weir::sim {
namespace {

// Requests pile up during a fault. These limits keep a run short, and keep few the possibilities that the checker must
// try when a process dies with changes unanswered.
constexpr std::size_t kMaxUnansweredEvents = 40, kMaxUnansweredChanges = 5;
constexpr SubscriptionId kStandingIds = 5, kFloodId = kStandingIds + 1;

}  // namespace

Workload::Workload(Cluster& cluster)
    : cluster_(cluster), random_(cluster.world().random().fork()), advertising_percent_(random_.one_of({0, 50, 100})) {
  for (auto seats = random_.between(2, 4); seats > 0; --seats)
    seats_.push_back(
        {&cluster.fabric().add_host(fmt::format("host{}", seats), random_.below(cluster.plan().shape.sites))});
  for (auto feeds = random_.between(1, 4); feeds > 0; --feeds)
    feeds_.push_back({fmt::format("feed{}", feeds), &random_.pick(seats_)});
  for (auto desks = random_.between(1, 6); desks > 0; --desks) add_desk();
  revive();
  if (can_expire(cluster.plan())) {
    cluster.history().least_fault_for_expiry = least_fault_for_expiry(cluster.plan());
    watch_for_faults();
  }
  repeat(random_.scaled(10ms, 200ms), &Workload::publish_some);
  repeat(random_.scaled(30ms, 500ms), &Workload::change_some);
  repeat(random_.scaled(100ms, 1s), &Workload::race);
  if (random_.percent(4)) cluster.world().after(random_.scaled(10ms, 2s), [this] { hoard(random_.pick(desks_)); });
}

void Workload::repeat(Duration mean_gap, void (Workload::*action)()) {
  cluster_.world().after(random_.between(0ns, 2 * mean_gap), [=, this] {
    if (running_) (this->*action)();
    repeat(mean_gap, action);
  });
}

// ---- Who is there ----

void Workload::add_desk() {
  SessionLife& life = cluster_.new_session(fmt::format("desk{}", desks_.size() + 1));
  if (can_expire(cluster_.plan())) life.may_end_with = Code::session_expired;
  desks_.push_back({&life, &random_.pick(seats_)});
}

void Workload::add_names() {
  feeds_.push_back({fmt::format("feed{}", feeds_.size() + 1), &random_.pick(seats_)});
  add_desk();
  revive();
}

void Workload::open(Feed& feed) {
  const bool advertises = random_.percent(advertising_percent_);
  feed.publisher =
      &feed.seat->app->publisher(feed.name, advertises ? std::optional(draw_advertisement(random_)) : std::nullopt);
}

void Workload::open(Desk& desk) {
  desk.subscriber = &desk.seat->app->subscriber(*desk.life);
  if (desk.erasing) desk.subscriber->erase();
}

void Workload::revive() {
  for (Seat& seat : seats_) {
    if (seat.app && seat.app->alive()) continue;
    cluster_.fabric().set_power(*seat.host, true);
    seat.app = &cluster_.start_app(*seat.host, *random_.pick(cluster_.machines()));
    if (random_.percent(30)) seat.app->set_confirm_delay(random_.scaled(1ms, 100ms));
  }
  for (Feed& feed : feeds_)
    if (!feed.publisher || feed.publisher->left()) open(feed);
  if (std::ranges::all_of(desks_, [](const Desk& desk) { return desk.life->over; })) add_desk();
  for (Desk& desk : desks_) {
    if (desk.subscriber && !desk.subscriber->left()) continue;
    // A process that left before it heard of its session's end never will, so its successor must be told instead.
    if (!desk.life->over || !desk.subscriber->ending()) open(desk);
  }
}

/// No broker can tell a client that is cut off from one that has left, so trouble on its own links counts too.
bool Workload::has_trouble(const Desk& desk) {
  if (!desk.subscriber || !desk.subscriber->active() || !desk.subscriber->app().is_attentive()) return true;
  const Host& host = desk.subscriber->app().host();
  const Fabric& fabric = cluster_.fabric();
  const auto is_cut_from = [&](Machine* machine) {
    return fabric.is_cut(host, machine->host()) || fabric.is_cut(machine->host(), host) ||
           (fabric.is_refused(host, machine->host()) && desk.subscriber->broker().empty());
  };
  // A long path counts only if it leads to its own broker, or it is looking for one, and only against a time limit of
  // a few round trips, which no client could keep: it must find its broker again within the limit, be sent what it
  // missed, and confirm that. Making room has such a limit too.
  constexpr int kRoundTripsToCatchUp = 5;
  const Duration limit = std::min(cluster_.plan().settings.session_limit, least_lag_to_make_room(cluster_.plan()));
  const auto is_far_from = [&, broker = desk.subscriber->broker()](Machine* machine) {
    const Duration round_trip = 2 * Fabric::distance(host, machine->host());
    return limit < kRoundTripsToCatchUp * round_trip && (broker.empty() || broker == machine->name());
  };
  return host.lag > 0s || std::ranges::any_of(cluster_.machines(), is_cut_from) ||
         std::ranges::any_of(cluster_.machines(), is_far_from);
}

void Workload::watch_for_faults() {
  constexpr Duration kStep = 10ms;
  for (Desk& desk : desks_) {
    if (desk.life->over) continue;
    // A fault lasts until the client has found its broker again.
    desk.is_at_fault = has_trouble(desk) || (desk.is_at_fault && desk.subscriber->broker().empty());
    if (desk.is_at_fault) desk.life->time_at_fault += kStep;
  }
  cluster_.world().after(kStep, [this] { watch_for_faults(); });
}

bool Workload::all_present() const {
  return all_present_or_closing() && std::ranges::all_of(feeds_, &Publisher::active, &Feed::publisher);
}

static bool is_connected(const Actor* actor) { return actor && !actor->left() && !actor->broker().empty(); }

bool Workload::all_present_or_closing() const {
  return std::ranges::all_of(feeds_, is_connected, &Feed::publisher) && all_subscribers_present();
}

bool Workload::all_subscribers_present() const {
  return std::ranges::all_of(desks_, [](const Desk& desk) {
    if (desk.life->over) return desk.subscriber->ending().has_value();
    return is_connected(desk.subscriber) && desk.subscriber->active();
  });
}

void Workload::reopen_one() {
  Actor* actor = random_.pick(feeds_).publisher;
  if (random_.percent(60)) actor = random_.pick(desks_).subscriber;
  if (actor && actor->active()) random_.percent(50) ? actor->close() : actor->drop();
}

void Workload::usurp_one() {
  Seat& seat = random_.pick(seats_);
  if (!seat.app->alive()) return;
  const auto usurp = [&](auto& holder, Actor* first, auto send_from_first) {
    if (!first || !first->active() || !first->opened()) return;
    holder.seat = &seat;
    open(holder);
    for (int i = 0; i < 3; ++i)
      cluster_.world().after(random_.scaled(1ms, 500ms), [=, this] {
        if (running_ && first->active()) send_from_first();
      });
  };
  if (Feed& feed = random_.pick(feeds_); random_.percent(40))
    return usurp(feed, feed.publisher, [this, first = feed.publisher] { first->publish(draw_fact(random_)); });
  Desk& desk = random_.pick(desks_);
  usurp(desk, desk.subscriber, [this, &desk, first = desk.subscriber] {
    desk.maybe_live.insert(1);
    first->modify(1, draw_filter(random_));
  });
}

void Workload::erase_one() {
  Desk& desk = random_.pick(desks_);
  if (!desk.subscriber || !desk.subscriber->active() || desk.life->over) return;
  // A process that is fenced out, but has not heard so yet, may be told of the deletion instead.
  if (std::ranges::count(desk.life->tenures, kNotYet, &Tenure::left) > 1) return;
  desk.erasing = true;
  desk.subscriber->erase();
  add_desk();
}

bool Workload::unsubscribe_all() {
  bool any = false;
  for (Desk& desk : desks_) {
    if (desk.life->over) continue;
    any |= !desk.maybe_live.empty();
    if (!desk.subscriber->active() || desk.subscriber->unanswered()) continue;
    for (const SubscriptionId id : desk.maybe_live)
      desk.subscriber->unsubscribe(id, [&desk, id] { desk.maybe_live.erase(id); });
  }
  return any;
}

// ---- What they send ----

void Workload::publish(Fact fact, Then then) {
  Publisher* publisher = random_.pick(feeds_).publisher;
  if (!running_ || !publisher->active() || publisher->unanswered() >= kMaxUnansweredEvents) return;
  for (int tries = 0; !then && tries < 3 && publisher->advertisement(); ++tries)
    if (!publisher->advertisement()->accepts(fact)) fact = draw_fact(random_);
  publisher->publish(std::move(fact), std::move(then));
}

void Workload::publish_some() {
  for (auto count = random_.percent(10) ? random_.between(2, 20) : 1; count > 0; --count) publish(draw_fact(random_));
  if (hoarded_) publish({fmt::format("hoard{}", random_.between(1, hoarded_))});
}

Workload::Desk* Workload::free_desk() {
  Desk& desk = random_.pick(desks_);
  return desk.subscriber && desk.subscriber->active() && desk.subscriber->unanswered() < kMaxUnansweredChanges
             ? &desk
             : nullptr;
}

void Workload::change(Desk& desk, ChangeOp op, SubscriptionId id, Predicate filter, Then then) {
  if (!running_ || !desk.subscriber->active()) return;
  desk.maybe_live.insert(id);
  desk.subscriber->send({{}, op, id, std::move(filter)}, std::move(then));
}

/// So many filters at once that the broker must take them, and after a failover install them, over several turns.
void Workload::hoard(Desk& desk) {
  if (!desk.subscriber || !desk.subscriber->active()) return;
  hoarded_ = random_.scaled(200, 2000);
  for (std::int64_t n = 1; n <= hoarded_; ++n)
    change(desk, ChangeOp::subscribe, -n, topic_is(fmt::format("hoard{}", n)));
}

void Workload::swamp_one() {
  constexpr std::int64_t kEvents = 150, kMostBuffered = 64 << 10;
  Seat& seat = *random_.pick(desks_).seat;
  for (Desk& desk : desks_)
    if (desk.seat == &seat) change(desk, ChangeOp::subscribe, kFloodId, topic_is("flood"));

  // Many times what the way to it can hold, for many times as long as a change waits for its session to be live again.
  const Settings& settings = cluster_.plan().settings;
  const std::int64_t buffered = cluster_.plan().network.window_bytes + settings.client_backlog_bytes;
  const std::int64_t payload = std::min(buffered, kMostBuffered) * random_.between(4, 12) / kEvents;
  const Duration lasts = (4 * settings.checkpoint + settings.heartbeat) * random_.between(3, 8);
  World& world = cluster_.world();
  for (std::int64_t event = 0; event < kEvents; ++event)
    world.after(lasts * event / kEvents,
                [=, this] { publish({.topic = "flood", .payload_bytes = std::size_t(payload)}, [] {}); });
  seat.app->set_reading_time(lasts / (kEvents * payload) * random_.between(15, 40) / 10);
  world.after(lasts * random_.between(1, 3), [app = seat.app] { app->set_reading_time({}); });
  if (random_.percent(30))
    world.after(random_.between(lasts / 2, lasts), [this] {
      if (running_) reopen_one();
    });
}

void Workload::change_some() {
  Desk* desk = free_desk();
  if (!desk) return;
  do {
    const SubscriptionId id = random_.between(1, kStandingIds);
    const auto known = desk->believed.find(id);
    if (random_.percent(4)) {
      desk->subscriber->send(
          {{}, known == desk->believed.end() ? ChangeOp::subscribe : ChangeOp::modify, id, {}, true});
    } else if (known == desk->believed.end() || random_.percent(5)) {
      change(*desk, ChangeOp::subscribe, id, desk->believed[id] = draw_filter(random_));
    } else if (random_.percent(20)) {
      if (random_.percent(90)) desk->believed.erase(known);
      change(*desk, ChangeOp::unsubscribe, id);
    } else {
      change(*desk, ChangeOp::modify, id, known->second = draw_successor(random_, known->second));
    }
  } while (random_.percent(30) && desk->subscriber->unanswered() < kMaxUnansweredChanges);
}

// ---- Races ----

/// A filter, and an event that few others accept, so that only this filter's place in the summaries can bring it.
std::pair<Predicate, Fact> Workload::private_pair() {
  const std::int64_t n = next_private_++;
  const std::string topic = fmt::format("private{}", n);
  if (random_.percent(50)) return {topic_is(topic), Fact{topic, -1.0 * n}};
  return {Predicate{{Clause{.at_least = -1.0 * n, .below = 0.5 - n}}}, Fact{"oak", -1.0 * n}};
}

void Workload::race() {
  Desk *one = free_desk(), *other = free_desk();
  if (one && other) random_.percent(70) ? switch_race(*one) : uncover_race(*one, *other);
}

/// Publishes on the heels of each change's acknowledgement, and changes on the heels of each event's.
void Workload::switch_race(Desk& desk) {
  const SubscriptionId id = next_private_;
  const auto first = private_pair(), second = private_pair();
  const Then withdraw = [=, this, &desk] {
    change(desk, ChangeOp::unsubscribe, id, {}, [=, this] { publish(second.second, [] {}); });
  };
  const Then modify = [=, this, &desk] {
    change(desk, ChangeOp::modify, id, second.first, [=, this] {
      publish(second.second, withdraw);
      publish(first.second, [] {});
    });
  };
  change(desk, ChangeOp::subscribe, id, first.first, [=, this] { publish(first.second, modify); });
}

/// Publishes to a narrow filter while the only one that covers it is being withdrawn.
void Workload::uncover_race(Desk& coverer, Desk& covered) {
  const SubscriptionId broad_id = next_private_++, narrow_id = next_private_;
  auto pair = private_pair();
  Predicate narrow = pair.first;
  narrow.any_of[0].key = pair.second.key = 7;
  const Then finish = [=, this, &covered] { change(covered, ChangeOp::unsubscribe, narrow_id); };
  const Then uncover = [=, this, &coverer] {
    change(coverer, ChangeOp::unsubscribe, broad_id, {}, [=, this] { publish(pair.second, finish); });
    publish(pair.second, [] {});
  };
  change(coverer, ChangeOp::subscribe, broad_id, pair.first,
         [=, this, &covered] { change(covered, ChangeOp::subscribe, narrow_id, narrow, uncover); });
}

}  // namespace weir::sim
