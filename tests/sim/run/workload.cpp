#include "tests/sim/run/workload.h"

#include "tests/sim/nodes/publisher_deletion.h"
#include "tests/sim/run/content.h"
#include "tests/sim/run/plan.h"

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/transit/stream/settings.h"
#include "ports/name_keys.h"

namespace weir::sim {
namespace {

// Requests pile up during a fault. These limits keep a run short, and keep few the possibilities that the checker must
// try when a process dies with changes unanswered.
constexpr std::size_t kMaxUnansweredEvents = 40, kMaxUnansweredChanges = 5;
constexpr SubscriptionId kStandingIds = 5, kFloodId = kStandingIds + 1;

}  // namespace

Workload::Workload(Cluster& cluster, bool uses_keys, bool has_days)
    : cluster_(cluster),
      uses_keys_(uses_keys),
      has_days_(has_days),
      advertising_percent_(random("advertising").one_of({0, 50, 100})) {
  for (auto client_hosts = random("hosts").between(2, 4); client_hosts > 0; --client_hosts)
    client_hosts_.push_back({&cluster.network().add_host(fmt::format("host{}", client_hosts),
                                                         random("sites").below(cluster.plan().shape.sites))});
  for (auto publishers = random("publishers").between(1, 4); publishers > 0; --publishers)
    publishers_.push_back({fmt::format("feed{}", publishers), &random("publishers").pick(client_hosts_)});
  for (auto sessions = random("sessions").between(1, 6); sessions > 0; --sessions) add_session();
  revive();
  if (can_expire(cluster.plan())) {
    cluster.history().least_fault_for_expiry = least_fault_for_expiry(cluster.plan());
    watch_for_faults();
  }
  repeat(random("publish_some.pace").scaled(10ms, 200ms), &Workload::publish_some);
  repeat(random("change_some.pace").scaled(30ms, 500ms), &Workload::change_some);
  repeat(random("race.pace").scaled(100ms, 1s), &Workload::race);
  if (cluster.plan().settings[setting::keep] > 0s) repeat(200ms, &Workload::mark_a_start);
  if (has_days) {
    repeat(random("days").scaled(200ms, 2s), &Workload::end_a_day);
    repeat(random("days").scaled(5ms, 100ms), &Workload::begin_days);
  }
  if (random("bulk").percent(4))
    cluster.world().after(random("bulk").scaled(10ms, 2s),
                          [this] { subscribe_in_bulk(random("bulk").pick(sessions_)); });
}

void Workload::repeat(Duration mean_gap, void (Workload::*action)()) {
  cluster_.world().after(random("repeat").between(0ns, 2 * mean_gap), [=, this] {
    if (running_) (this->*action)();
    repeat(mean_gap, action);
  });
}

// ---- Starting and replacing clients ----

void Workload::add_session() {
  SessionLife& life = cluster_.new_session(fmt::format("desk{}", sessions_.size() + 1));
  if (can_expire(cluster_.plan())) life.may_end_with = Code::session_expired;
  life.uses_keys = uses_keys_ && random("keys").percent(80);
  if (uses_keys_ && random("keys").percent(30))
    life.conflate = random("keys").scaled(1ms, can_expire(cluster_.plan()) ? 8ms : 1s);
  sessions_.push_back({&life, &random("add_session").pick(client_hosts_)});
}

void Workload::mark_a_start() {
  starts_.emplace_back(cluster_.history().now(), Time(1'800'000'000s + cluster_.world().now()));
}

void Workload::add_replaying_session() {
  if (starts_.empty() || cluster_.history().clock_was_wrong) return;
  add_session();
  Session& session = sessions_.back();
  const auto [logical_time, time] = random("replay").pick(starts_);
  session.life->replays_from = logical_time;
  session.subscriber = &session.client_host->app->subscriber(*session.life, SessionOptions{.from = ReplayStart{time}});
  session.believed[1] = draw_filter(random("replay"));
  session.maybe_live.insert(1);
  session.subscriber->send(
      {{}, ChangeOp::subscribe, 1, session.believed[1], false, {.leaves = session.life->uses_keys}});
}

EventContent Workload::content_for(PublisherSlot& slot, EventContent content) {
  if (slot.last_sequence) content.sequence = ++*slot.last_sequence;
  content.deletes = slot.is_keyed && random("keys").percent(8);
  return content;
}

void Workload::add_names() {
  publishers_.push_back({fmt::format("feed{}", publishers_.size() + 1), &random("add_names").pick(client_hosts_)});
  add_session();
  revive();
}

bool Workload::is_established(const PublisherSlot& slot) {
  const auto& earlier = cluster_.history().publishers[slot.name];
  const auto has_opened = [](const Incarnation& process) { return process.opened != kNotYet; };
  const auto is_opening = [](const Incarnation& process) {
    return process.opened == kNotYet && process.left == kNotYet;
  };
  return std::ranges::any_of(earlier, has_opened) && std::ranges::none_of(earlier, is_opening);
}

/// Now and then a process of the day before starts late.
std::uint64_t Workload::choose_epoch(PublisherSlot& slot) {
  const bool was_deleted = slot.publisher && slot.publisher->ending() == Code::data_lost;
  if (!was_deleted && !is_established(slot)) return slot.sequence_epoch;
  if (!was_deleted && slot.sequence_epoch > 0 && random("days").percent(15)) return slot.sequence_epoch - 1;
  if (was_deleted || random("days").percent(40)) {
    cluster_.world().count("workload.new_epochs");
    ++slot.sequence_epoch;
    slot.last_sequence = 0;
  }
  return slot.sequence_epoch;
}

void Workload::begin_days() {
  for (PublisherSlot& slot : publishers_)
    if (slot.publisher->ending() && slot.client_host->app->alive()) open(slot);
}

void Workload::end_a_day() {
  PublisherSlot& slot = random("days").pick(publishers_);
  if (days_to_end_ == 0 || !is_established(slot)) return;
  --days_to_end_;
  // A name whose values cannot expire for want of room could not be opened again.
  if (random("days").percent(40) && !cluster_.history().disk_was_full && !has_little_room(cluster_.plan())) {
    if (slot.last_sequence) cluster_.history().lost_publishers.insert(slot.name);
    return delete_publisher(cluster_, slot.name);
  }
  if (slot.publisher->active()) slot.publisher->close();
}

void Workload::open(PublisherSlot& slot) {
  const bool advertises = random("open").percent(advertising_percent_);
  if (uses_keys_ && !slot.publisher) {
    slot.is_keyed = random("keys").percent(80);
    if (random("keys").percent(40)) slot.last_sequence = 0;
    if (has_days_ && slot.is_keyed && random("days").percent(60)) slot.key_ttl = 1ms * random("days").scaled(5, 3000);
  }
  Sequencing sequencing = Sequencing::none;
  PublisherOptions options{.key = slot.is_keyed ? "topic" : ""};
  options.key_ttl = slot.key_ttl;
  if (has_days_ && slot.last_sequence) options.sequence_epoch = choose_epoch(slot);
  if (slot.last_sequence) {
    const auto& earlier = cluster_.history().publishers[slot.name];
    const bool stands_by = std::ranges::count(earlier, kNotYet, &Incarnation::left) == 0 && random("keys").percent(50);
    sequencing = stands_by ? Sequencing::standby : Sequencing::sequenced;
    // After a rebuild of etcd, a new name must say where it begins.
    if (std::ranges::count(earlier, kNotYet, &Incarnation::opened) == std::ssize(earlier)) options.resume_after = 0;
    *slot.last_sequence -= std::min(*slot.last_sequence, random("keys").between(0, 20));
  }
  slot.publisher = &slot.client_host->app->publisher(
      slot.name, advertises ? std::optional(draw_advertisement(random("open"))) : std::nullopt, sequencing, options);
}

void Workload::open(Session& session) {
  session.subscriber = &session.client_host->app->subscriber(*session.life);
  if (session.erasing) session.subscriber->erase();
}

void Workload::note_idle_applications() {
  days_to_end_ = kDaysInARound;
  const std::vector<Socket*> sockets = cluster_.network().open_sockets();
  for (ClientHost& client_host : client_hosts_)
    client_host.was_idle = std::ranges::count(sockets, client_host.app, &Socket::owner) == 0;
}

void Workload::revive() {
  for (ClientHost& client_host : client_hosts_) {
    const auto is_known = [&](Machine* machine) {
      return client_host.app->was_told_of(machine->member().client_address);
    };
    if (client_host.was_idle && client_host.app->alive() && std::ranges::none_of(cluster_.machines(), is_known)) {
      cluster_.world().count("workload.restarted_with_new_addresses");
      client_host.app->kill();
    }
    if (client_host.app && client_host.app->alive()) continue;
    client_host.was_idle = false;
    cluster_.network().set_power(*client_host.host, true);
    client_host.app = &cluster_.start_app(*client_host.host, *random("revive").pick(cluster_.machines()));
    if (random("revive").percent(30)) client_host.app->set_confirm_delay(random("revive").scaled(1ms, 100ms));
  }
  for (PublisherSlot& slot : publishers_)
    if (!slot.publisher || slot.publisher->left()) open(slot);
  if (std::ranges::all_of(sessions_, [](const Session& session) { return session.life->over; })) add_session();
  for (Session& session : sessions_) {
    if (session.subscriber && !session.subscriber->left()) continue;
    // A process that left before it heard of its session's end never will, so its successor must be told instead.
    if (!session.life->over || !session.subscriber->ending()) open(session);
  }
}

/// No broker can tell a client that is cut off from one that has left, so trouble on its own links counts too.
bool Workload::has_trouble(const Session& session) {
  if (!session.subscriber || !session.subscriber->active() || !session.subscriber->app().is_attentive()) return true;
  const Host& host = session.subscriber->app().host();
  const SimNetwork& network = cluster_.network();
  const auto is_cut_from = [&](Machine* machine) {
    return network.is_cut(host, machine->host()) || network.is_cut(machine->host(), host) ||
           network.is_narrow(host, machine->host()) || network.is_narrow(machine->host(), host) ||
           (network.is_refused(host, machine->host()) && session.subscriber->broker().empty());
  };
  // A long path counts only if it leads to its own broker, or it is looking for one, and only against a time limit of
  // a few round trips, which no client could keep: it must find its broker again within the limit, be sent what it
  // missed, and confirm that.
  constexpr int kRoundTripsToCatchUp = 5;
  const Duration limit = cluster_.plan().settings[setting::session_limit];
  const auto is_far_from = [&, broker = session.subscriber->broker()](Machine* machine) {
    const Duration round_trip = 2 * SimNetwork::distance(host, machine->host());
    return limit < kRoundTripsToCatchUp * round_trip && (broker.empty() || broker == machine->name());
  };
  // To a client, a connection that is stranded is a link that is cut.
  const auto is_stranded_from = [&, broker = session.subscriber->broker()](Machine* machine) {
    return (broker.empty() || broker == machine->name()) && network.is_stranded(host, machine->host());
  };
  return host.lag > 0s || std::ranges::any_of(cluster_.machines(), is_stranded_from) ||
         std::ranges::any_of(cluster_.machines(), is_cut_from) || std::ranges::any_of(cluster_.machines(), is_far_from);
}

void Workload::watch_for_faults() {
  constexpr Duration kStep = 10ms;
  for (Session& session : sessions_) {
    if (session.life->over) continue;
    // A fault lasts until the client has found its broker again.
    session.is_at_fault = has_trouble(session) || (session.is_at_fault && session.subscriber->broker().empty());
    if (session.is_at_fault) session.life->time_at_fault += kStep;
  }
  cluster_.world().after(kStep, [this] { watch_for_faults(); });
}

bool Workload::all_present() const {
  return all_present_or_closing() && std::ranges::all_of(publishers_, &Publisher::active, &PublisherSlot::publisher);
}

static bool is_connected(const Actor* actor) { return actor && !actor->left() && !actor->broker().empty(); }

bool Workload::all_present_or_closing() const {
  return std::ranges::all_of(publishers_, is_connected, &PublisherSlot::publisher) && all_subscribers_present();
}

bool Workload::all_subscribers_present() const {
  return std::ranges::all_of(sessions_, [](const Session& session) {
    if (session.life->over) return session.subscriber->ending().has_value();
    return is_connected(session.subscriber) && session.subscriber->active();
  });
}

std::string Workload::why_not_bound() const {
  std::vector<std::string> keys;
  for (const PublisherSlot& slot : publishers_)
    if (is_connected(slot.publisher)) keys.push_back(std::string(kPublisherKeys) + slot.name);
  for (const Session& session : sessions_)
    if (is_connected(session.subscriber) && session.subscriber->active())
      keys.push_back(std::string(kSessionKeys) + session.life->name);
  for (const std::string& key : keys)
    if (!cluster_.has_in_directory(key)) return "etcd lacks " + key;
  return {};
}

void Workload::reopen_one() {
  Actor* actor = random("reopen_one").pick(publishers_).publisher;
  if (random("reopen_one").percent(60)) actor = random("reopen_one").pick(sessions_).subscriber;
  if (actor && actor->active()) {
    if (random("reopen_one").percent(50))
      actor->close();
    else
      actor->drop();
  }
}

void Workload::usurp_one() {
  ClientHost& client_host = random("usurp_one").pick(client_hosts_);
  if (!client_host.app->alive()) return;
  const auto usurp = [&](auto& holder, Actor* first, auto send_from_first) {
    if (!first || !first->active() || !first->opened()) return;
    holder.client_host = &client_host;
    open(holder);
    for (int i = 0; i < 3; ++i)
      cluster_.world().after(random("usurp_one").scaled(1ms, 500ms), [=, this] {
        if (running_ && first->active()) send_from_first();
      });
  };
  if (PublisherSlot& slot = random("usurp_one").pick(publishers_); random("usurp_one").percent(40))
    return usurp(slot, slot.publisher, [this, &slot, first = slot.publisher] {
      first->publish(content_for(slot, draw_content(random("usurp_one"))));
    });
  Session& session = random("usurp_one").pick(sessions_);
  usurp(session, session.subscriber, [this, &session, first = session.subscriber] {
    session.maybe_live.insert(1);
    first->modify(1, draw_filter(random("usurp_one")));
  });
}

void Workload::hand_over(const std::string& name) {
  ClientHost& client_host = random("hand_over").pick(client_hosts_);
  if (!running_ || !client_host.app->alive()) return;
  const auto replace = [&](auto& holder, Actor* present) {
    if (!present || !present->active()) return;
    if (!present->opened() || random("hand_over").percent(50)) present->drop();
    holder.client_host = &client_host;
    open(holder);
  };
  for (PublisherSlot& slot : publishers_)
    if (slot.name == name) replace(slot, slot.publisher);
  for (Session& session : sessions_)
    if (session.life->name == name && !session.life->over) replace(session, session.subscriber);
}

void Workload::erase_one() {
  Session& session = random("erase_one").pick(sessions_);
  if (!session.subscriber || !session.subscriber->active() || session.life->over) return;
  // A process that is fenced out, but has not heard so yet, may be told of the deletion instead.
  if (std::ranges::count(session.life->incarnations, kNotYet, &Incarnation::left) > 1) return;
  session.erasing = true;
  session.subscriber->erase();
  add_session();
}

bool Workload::unsubscribe_all() {
  bool any = false;
  for (Session& session : sessions_) {
    if (session.life->over) continue;
    any |= !session.maybe_live.empty();
    if (!session.subscriber->active() || session.subscriber->unanswered()) continue;
    for (const SubscriptionId id : session.maybe_live)
      session.subscriber->unsubscribe(id, [&session, id] { session.maybe_live.erase(id); });
  }
  return any;
}

// ---- Publishes and changes ----

void Workload::publish(EventContent content, Then then) {
  PublisherSlot& slot = random("publish").pick(publishers_);
  Publisher* publisher = slot.publisher;
  if (!running_ || !publisher->active() || publisher->unanswered() >= kMaxUnansweredEvents) return;
  for (int tries = 0; !then && tries < 3 && publisher->advertisement(); ++tries)
    if (!publisher->advertisement()->accepts(content)) content = draw_content(random("publish"));
  publisher->publish(content_for(slot, std::move(content)), std::move(then));
}

void Workload::publish_some() {
  for (auto count = random("publish_some").percent(10) ? random("publish_some").between(2, 20) : 1; count > 0; --count)
    publish(draw_content(random("publish_some")));
  if (bulk_filters_) publish({fmt::format("hoard{}", random("publish_some").between(1, bulk_filters_))});
}

Workload::Session* Workload::free_session() {
  Session& session = random("free_session").pick(sessions_);
  return session.subscriber && session.subscriber->active() && session.subscriber->unanswered() < kMaxUnansweredChanges
             ? &session
             : nullptr;
}

void Workload::change(Session& session, ChangeOp op, SubscriptionId id, Predicate filter, Then then) {
  if (!running_ || !session.subscriber->active()) return;
  session.maybe_live.insert(id);
  ChangeOptions options;
  if (session.life->uses_keys && op != ChangeOp::unsubscribe)
    options = {random("keys").percent(60), random("keys").percent(60)};
  session.subscriber->send({{}, op, id, std::move(filter), false, options}, std::move(then));
}

/// Subscribes to so many filters at once that the broker must take them, and after a failover install them, over
/// several turns.
void Workload::subscribe_in_bulk(Session& session) {
  if (!session.subscriber || !session.subscriber->active()) return;
  bulk_filters_ = random("subscribe_in_bulk").scaled(200, 2000);
  for (std::int64_t n = 1; n <= bulk_filters_; ++n)
    change(session, ChangeOp::subscribe, -n, topic_is(fmt::format("hoard{}", n)));
}

void Workload::overload_one() {
  constexpr std::int64_t kEvents = 150, kMostBuffered = 64 << 10;
  ClientHost& client_host = *random("overload_one").pick(sessions_).client_host;
  for (Session& session : sessions_)
    if (session.client_host == &client_host) change(session, ChangeOp::subscribe, kFloodId, topic_is("flood"));

  // The events are many times what the connection can buffer, and last many times as long as a change waits for its
  // session to catch up.
  const Settings& settings = cluster_.plan().settings;
  const std::int64_t buffered = cluster_.plan().network.window_bytes + settings[setting::client_backlog_bytes];
  const std::int64_t payload = std::min(buffered, kMostBuffered) * random("overload_one").between(4, 12) / kEvents;
  const Duration lasts =
      (4 * settings[setting::checkpoint] + settings[setting::heartbeat]) * random("overload_one").between(3, 8);
  World& world = cluster_.world();
  for (std::int64_t event = 0; event < kEvents; ++event)
    world.after(lasts * event / kEvents,
                [=, this] { publish({.topic = "flood", .payload_bytes = std::size_t(payload)}, [] {}); });
  client_host.app->set_reading_time(lasts / (kEvents * payload) * random("overload_one").between(15, 40) / 10);
  world.after(lasts * random("overload_one").between(1, 3), [app = client_host.app] { app->set_reading_time({}); });
  if (random("overload_one").percent(30))
    world.after(random("overload_one").between(lasts / 2, lasts), [this] {
      if (running_) reopen_one();
    });
}

void Workload::flood_all(std::int64_t events, std::size_t payload_bytes, Duration lasts) {
  for (Session& session : sessions_) change(session, ChangeOp::subscribe, kFloodId, topic_is("flood"));
  for (std::int64_t event = 0; event < events; ++event)
    cluster_.world().after(lasts * event / events,
                           [=, this] { publish({.topic = "flood", .payload_bytes = payload_bytes}, [] {}); });
}

void Workload::change_some() {
  Session* session = free_session();
  if (!session) return;
  do {
    const SubscriptionId id = random("change_some").between(1, kStandingIds);
    const auto known = session->believed.find(id);
    if (random("change_some").percent(4)) {
      session->subscriber->send(
          {{}, known == session->believed.end() ? ChangeOp::subscribe : ChangeOp::modify, id, {}, true});
    } else if (known == session->believed.end() || random("change_some").percent(5)) {
      session->believed[id] = draw_filter(random("change_some"));
      change(*session, ChangeOp::subscribe, id, session->believed[id]);
    } else if (random("change_some").percent(20)) {
      if (random("change_some").percent(90)) session->believed.erase(known);
      change(*session, ChangeOp::unsubscribe, id);
    } else {
      known->second = draw_successor(random("change_some"), known->second);
      change(*session, ChangeOp::modify, id, known->second);
    }
  } while (random("change_some").percent(30) && session->subscriber->unanswered() < kMaxUnansweredChanges);
}

// ---- Races ----

/// A filter, and an event that few others accept, so that only this filter's place in the summaries can bring it.
std::pair<Predicate, EventContent> Workload::private_pair() {
  const std::int64_t n = next_private_++;
  const std::string topic = fmt::format("private{}", n);
  if (random("private_pair").percent(50)) return {topic_is(topic), EventContent{topic, -1.0 * n}};
  return {Predicate{{Clause{.at_least = -1.0 * n, .below = 0.5 - n}}}, EventContent{"oak", -1.0 * n}};
}

void Workload::race() {
  Session *one = free_session(), *other = free_session();
  if (one && other) {
    if (random("race").percent(70))
      switch_race(*one);
    else
      uncover_race(*one, *other);
  }
}

/// Publishes as soon as each change is acknowledged, and changes the filter as soon as each event is.
void Workload::switch_race(Session& session) {
  const SubscriptionId id = next_private_;
  const auto first = private_pair(), second = private_pair();
  const Then withdraw = [=, this, &session] {
    change(session, ChangeOp::unsubscribe, id, {}, [=, this] { publish(second.second, [] {}); });
  };
  const Then modify = [=, this, &session] {
    change(session, ChangeOp::modify, id, second.first, [=, this] {
      publish(second.second, withdraw);
      publish(first.second, [] {});
    });
  };
  change(session, ChangeOp::subscribe, id, first.first, [=, this] { publish(first.second, modify); });
}

/// Publishes to a narrow filter while the only one that covers it is being withdrawn.
void Workload::uncover_race(Session& coverer, Session& covered) {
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
