#include "tests/sim/run/nemesis.h"

#include <boost/json.hpp>

#include "core/cluster/settings.h"
#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/nodes/stranding.h"

namespace weir::sim {

Nemesis::Nemesis(Cluster& cluster, Workload& workload)
    : cluster_(cluster), workload_(workload), world_(cluster.world()) {
#define KIND(name, ...) \
  { #name, &Nemesis::name, __VA_ARGS__ }
  const Kind all[] = {
      KIND(crash_broker, 8, true), KIND(power_cut, 2, true),   KIND(pause_broker, 5),
      KIND(isolate_broker, 4),     KIND(cut_pair, 5),          KIND(cut_site, 2),
      KIND(cut_client, 2),         KIND(reset_connections, 4), KIND(delay_host, 2),
      KIND(jump_clock, 1),         KIND(skew_clock, 1),        KIND(slow_disk, 2),
      KIND(full_disk, 1),          KIND(etcd_down, 1),         KIND(etcd_flaky, 2),
      KIND(etcd_slow, 2),          KIND(etcd_late_swaps, 2),   KIND(restart_broker, 4, true),
      KIND(kill_app, 4),           KIND(pause_app, 2),         KIND(stop_reading, 2),
      KIND(reopen_name, 2),        KIND(usurp_name, 2),        KIND(erase_session, 1),
      KIND(drain_briefly, 1),      KIND(cut_anyhow, 4),        KIND(stall_links, 4),
      KIND(back_up_disk, 1),       KIND(hung_disk, 3),         KIND(crawling_disk, 2),
      KIND(all_disks_stall, 1),    KIND(stop_confirming, 2),   KIND(rebuild_etcd, 1),
      KIND(short_of_memory, 2),    KIND(strand_opens, 4),      KIND(starve_broker, 3),
      KIND(slow_writes, 3),
  };
#undef KIND
  const unsigned share = random("share_of_kinds").one_of({20, 50, 100});
  while (kinds_.empty())
    for (const Kind& kind : all)
      if (random(fmt::format("uses.{}", kind.name)).percent(share)) kinds_.push_back(kind);
  cluster.on_notice = [this](Machine& machine, std::string_view) { inject_soon(machine); };
}

/// Each kind draws as many numbers as its weight, and the highest wins. So a new kind changes only the draws it wins.
const Nemesis::Kind& Nemesis::any_kind() {
  std::pair<std::uint64_t, std::size_t> highest;
  for (std::size_t index = 0; index < kinds_.size(); ++index) {
    Random& draws = random(fmt::format("picks.{}", kinds_[index].name));
    for (int draw = 0; draw < kinds_[index].weight; ++draw) highest = std::max(highest, {draws.next(), index});
  }
  return kinds_[highest.second];
}

void Nemesis::fault_burst(bool crashes) {
  is_in_burst_ = true;
  crashes_ = crashes;
  timed_faults_ = random("fault_burst").one_of({0, 1, 3});
  const Duration timeout = cluster_.plan().settings[setting::heartbeat_timeout];
  for (auto faults = random("fault_burst").scaled(1, 20); faults > 0; --faults) {
    inject(any_kind());
    world_.run_for(random("fault_burst").scaled(timeout / 30, 2 * timeout));
  }
  is_in_burst_ = false;
}

void Nemesis::split_brain() {
  const ClusterReport report = cluster_.report();
  const ClusterReport::Copy* primary =
      report.find(fmt::format("stream-{}", random("split_brain").below(cluster_.plan().shape.streams)), "primary");
  if (!primary) return;
  std::vector<Host*> misled, others;
  for (Host& host : cluster_.network().hosts()) {
    const bool knows_better = host.name == primary->partner || &host == &cluster_.etcd().host();
    (host.name == primary->broker || (!knows_better && random("split_brain").percent(50)) ? misled : others)
        .push_back(&host);
  }
  // Clients may reach both sides, so that each session can find its edge and each publisher the new primary.
  if (random("split_brain").percent(70)) {
    for (const Workload::ClientHost& client_host : workload_.client_hosts()) {
      std::erase(misled, client_host.host);
      std::erase(others, client_host.host);
    }
  }
  world_.note("nemesis", "keeps {} and {} others from {}", primary->broker, misled.size() - 1, primary->partner);
  cluster_.cut(misled, others);
  const Duration timeout = cluster_.plan().settings[setting::heartbeat_timeout];
  Machine& backup = cluster_.machine(primary->partner);
  const bool restarts = random("split_brain").percent(50);
  if (restarts && random("split_brain").percent(50)) cluster_.etcd().hold_swaps(backup.host());
  world_.run_for(timeout * random("split_brain").between(3, 8));
  if (restarts) {
    // The backup forgets that it took over, or tried to, and the old primary finds it again before anyone else.
    const std::vector<Host*> host{&backup.host()};
    cluster_.etcd().stop_holding_swaps();
    cluster_.etcd().host().lag = random("split_brain").scaled(1ms, timeout);
    backup.crash();
    cluster_.heal(misled, host);
    backup.start();
    world_.run_for(random("split_brain").scaled(timeout / 2, 3 * timeout));
    cluster_.etcd().host().lag = {};
    cluster_.etcd().let_swaps_through();
  }
  cluster_.heal(misled, others);
}

void Nemesis::reset_links_between_brokers() {
  const std::vector<Machine*> machines = cluster_.machines();
  const auto is_broker = [&](const Host* host) {
    return std::ranges::any_of(machines, [host](Machine* machine) { return &machine->host() == host; });
  };
  for (Socket* socket : cluster_.network().open_sockets())
    if (is_broker(socket->host) && is_broker(socket->peer->host) && random("reset_links_between_brokers").percent(20))
      cluster_.network().reset(*socket);
}

void Nemesis::break_one_link() {
  SimNetwork& network = cluster_.network();
  std::vector<std::pair<Host*, Host*>> pairs;
  const std::vector<Socket*> sockets = network.open_sockets();
  for (Machine* one : cluster_.machines())
    for (Machine* other : cluster_.machines()) {
      const bool is_in_use = std::ranges::any_of(sockets, [&](const Socket* socket) {
        return socket->host == &one->host() && socket->peer->host == &other->host();
      });
      if (one != other) pairs.insert(pairs.end(), is_in_use ? 10 : 1, {&one->host(), &other->host()});
    }
  for (const Workload::ClientHost& client_host : workload_.client_hosts())
    for (Machine* machine : cluster_.machines()) {
      const bool is_in_use = std::ranges::any_of(sockets, [&](const Socket* socket) {
        return socket->host == client_host.host && socket->peer->host == &machine->host();
      });
      if (is_in_use) pairs.insert(pairs.end(), 20, {client_host.host, &machine->host()});
    }
  const auto [one, other] = random("break_one_link").pick(pairs);
  if (std::ranges::count(workload_.client_hosts(), one, &Workload::ClientHost::host) &&
      random("break_one_link").percent(35)) {
    const bool outward = random("break_one_link").percent(75),
               inward = !outward || random("break_one_link").percent(67);
    world_.count("fault.large_packets_lost");
    world_.note("nemesis", "loses large packets {} {}-{} {}", one->name, inward ? "<" : "", outward ? ">" : "",
                other->name);
    if (outward) network.lose_large_packets(*one, *other);
    if (inward) network.lose_large_packets(*other, *one);
    undos_.push_back([&network] { network.stop_losing_large_packets(); });
    return;
  }
  if (random("break_one_link").percent(70)) return undos_.push_back(cut({one}, {other}));
  const bool both_ways = random("break_one_link").percent(60);
  world_.note("nemesis", "refuses calls {} {}-> {}", one->name, both_ways ? "<" : "", other->name);
  network.refuse(*one, *other);
  if (both_ways) network.refuse(*other, *one);
  undos_.push_back([&network] { network.stop_refusing(); });
}

void Nemesis::lengthen_paths() {
  SimNetwork& network = cluster_.network();
  Host &chosen = victim().host(), &etcd = cluster_.etcd().host();
  std::vector<Host*> far;
  if (const auto draw = random("lengthen_paths").below(100); draw < 50) {
    for (Host& host : network.hosts())
      if (host.site == chosen.site && &host != &etcd) far.push_back(&host);
  } else if (draw < 70) {
    far.push_back(&chosen);
  } else if (draw < 90) {
    for (const Workload::ClientHost& each : workload_.client_hosts()) far.push_back(each.host);
  } else {
    far.push_back(&etcd);
  }
  const Duration round_trip = random("lengthen_paths").one_of({250ms, 500ms, 1000ms});
  world_.note("nemesis", "moves {} and {} others {} ms away", far[0]->name, far.size() - 1, round_trip / 1ms);
  for (Host* host : far) host->distance = round_trip / 2;
  // Making a connection takes several round trips, so it is harder than keeping one.
  const unsigned share = random("lengthen_paths").one_of({0, 100, 100});
  for (Socket* socket : network.open_sockets())
    if (socket->host->distance > socket->peer->host->distance && random("lengthen_paths").percent(share))
      network.reset(*socket);
  undos_.push_back([far] {
    for (Host* host : far) host->distance = {};
  });
}

void Nemesis::heal() {
  world_.note("nemesis", "HEALS ALL");
  for (Undo& undo : undos_)
    if (undo) std::exchange(undo, {})();
}

void Nemesis::inject(const Kind& kind) {
  if (kind.crashes && !crashes_) return;
  world_.count(fmt::format("fault.{}", kind.name));
  world_.note("nemesis", "FAULT {}", kind.name);
  if (Undo undo = (this->*kind.inject)())
    undo_later([this, undo, name = kind.name] {
      world_.note("nemesis", "ENDS {}", name);
      undo();
    });
}

void Nemesis::undo_later(Undo undo) {
  const Duration timeout = cluster_.plan().settings[setting::heartbeat_timeout];
  undo_after(random("undo_later").percent(60) ? random("undo_later").scaled(timeout, 8 * timeout)
                                              : random("undo_later").scaled(1ms, timeout),
             std::move(undo));
}

void Nemesis::undo_after(Duration lasts, Undo undo) {
  world_.after(lasts, [&pending = undos_.emplace_back(std::move(undo))] {
    if (pending) std::exchange(pending, {})();
  });
}

/// Sometimes injects a fault into a broker that has just given a notice. It has begun something rare, and bugs are
/// likeliest in the next few milliseconds.
void Nemesis::inject_soon(Machine& machine) {
  if (!is_in_burst_ || timed_faults_ == 0 || !random("inject_soon").percent(10)) return;
  --timed_faults_;
  world_.after(random("inject_soon").scaled(10us, 20ms), [this, &machine] {
    if (!is_in_burst_) return;
    marked_ = &machine;
    inject(any_kind());
    marked_ = nullptr;
  });
}

Machine& Nemesis::victim() {
  Machine& machine = marked_ && !marked_->gone ? *marked_ : *random("victim").pick(cluster_.machines());
  world_.note("nemesis", "picks {}", machine.name());
  return machine;
}

// ---- Processes ----

Nemesis::Undo Nemesis::crash_broker() {
  Machine& machine = victim();
  machine.crash(random("crash_broker").one_of({Crash::killed, Crash::power_cut}));
  return [&machine] { machine.start(); };
}

/// Restarts a broker at once, before the rest of the cluster has reacted.
Nemesis::Undo Nemesis::restart_broker() {
  Machine& machine = victim();
  if (machine.up()) {
    machine.crash();
    machine.start();
  }
  return {};
}

Nemesis::Undo Nemesis::power_cut() {
  for (Machine* machine : cluster_.machines()) {
    machine->crash(Crash::power_cut);
    // It may come back with any time of day. The clock decides that, which takes no random draw.
    constexpr Duration kErrors[] = {0s, 0s, 0s, 20s, -20s, 24h, -1'800'000'000s};
    machine->time_of_day_error = kErrors[(world_.now() / 1us + undos_.size()) % std::size(kErrors)];
    cluster_.history().clock_was_wrong |= machine->time_of_day_error != 0s;
    undo_later([machine] { machine->start(); });
  }
  return {};
}

Nemesis::Undo Nemesis::pause_broker() {
  Process& process = victim().process();
  process.pause();
  return [&process] { process.resume(); };
}

Nemesis::Undo Nemesis::starve_broker() {
  Process& process = victim().process();
  process.starve(random("starve_broker").between(50ms, cluster_.plan().settings[setting::heartbeat_timeout]));
  return [&process] { process.starve({}); };
}

Nemesis::Undo Nemesis::slow_writes() {
  Process& process = victim().process();
  process.set_writing_time(random("slow_writes").scaled(1us, 1ms));
  return [&process] { process.set_writing_time({}); };
}

Nemesis::Undo Nemesis::jump_clock() {
  (random("jump_clock").percent(80) ? static_cast<Process&>(victim().process()) : *client_host().app)
      .jump_clock(random("jump_clock").scaled(100ms, 1h));
  return {};
}

Nemesis::Undo Nemesis::skew_clock() {
  Process& process = victim().process();
  process.set_clock_rate(random("skew_clock").one_of({20, 50, 200, 500}));
  return [&process] { process.set_clock_rate(100); };
}

Nemesis::Undo Nemesis::drain_briefly() {
  const std::string name = victim().name();
  const auto request = [name](std::string_view state) {
    return fmt::format(R"({{"op":"drain","broker":"{}","state":"{}"}})", name, state);
  };
  random("drain_briefly").pick(cluster_.machines())->process().ask(request("draining"), [](std::string) {});
  const auto count = [this, name](std::string) { ++drains_ended_[name]; };
  return [this, request, count] {
    random("drain_briefly").pick(cluster_.machines())->process().ask(request("active"), count);
  };
}

// ---- The network ----

/// Cuts the links between the two sets of hosts, in both directions or in one.
Nemesis::Undo Nemesis::cut(std::vector<Host*> one, std::vector<Host*> other) {
  const bool outward = random("cut").percent(75), inward = !outward || random("cut").percent(67);
  world_.note("nemesis", "cuts {}... {}-{} {}...", one[0]->name, inward ? "<" : "", outward ? ">" : "", other[0]->name);
  const auto apply = [=, this](void (SimNetwork::*action)(const Host&, const Host&)) {
    for (const Host* a : one)
      for (const Host* b : other) {
        if (outward) (cluster_.network().*action)(*a, *b);
        if (inward) (cluster_.network().*action)(*b, *a);
      }
  };
  apply(&SimNetwork::cut);
  return [apply] { apply(&SimNetwork::heal); };
}

Nemesis::Undo Nemesis::isolate_broker() {
  Host& host = victim().host();
  std::vector<Host*> others = cluster_.hosts_other_than(host);
  if (random("isolate_broker").percent(40)) std::erase(others, &cluster_.etcd().host());
  if (random("isolate_broker").percent(50))
    for (const Workload::ClientHost& spared : workload_.client_hosts()) std::erase(others, spared.host);
  return cut({&host}, others);
}

Nemesis::Undo Nemesis::cut_pair() {
  Host& host = victim().host();
  std::vector<Host*> others{&cluster_.etcd().host()};
  for (Machine* machine : cluster_.machines())
    if (&machine->host() != &host) others.push_back(&machine->host());
  return cut({&host}, {random("cut_pair").pick(others)});
}

Nemesis::Undo Nemesis::cut_site() {
  const std::uint32_t site = victim().host().site;
  std::vector<Host*> inside, outside;
  for (Host& host : cluster_.network().hosts())
    (host.site == site && &host != &cluster_.etcd().host() ? inside : outside).push_back(&host);
  return cut(inside, outside);
}

Nemesis::Undo Nemesis::cut_anyhow() {
  Host& chosen = victim().host();
  std::vector<Host*> sides[2] = {{&chosen}, {}};
  for (Host* host : cluster_.hosts_other_than(chosen))
    sides[sides[1].empty() || random("cut_anyhow").percent(50)].push_back(host);
  return cut(sides[0], sides[1]);
}

/// Many stalls, each too short to be taken for a failure, so that messages on different links overtake each other.
Nemesis::Undo Nemesis::stall_links() {
  const Duration timeout = cluster_.plan().settings[setting::heartbeat_timeout];
  for (auto stalls = random("stall_links").scaled(2, 60); stalls > 0; --stalls) {
    const Host &from = random("stall_links").pick(cluster_.network().hosts()),
               &to = random("stall_links").pick(cluster_.network().hosts());
    world_.after(random("stall_links").between(0ns, 2 * timeout),
                 [&, this, lasts = random("stall_links").scaled(1ms, timeout / 4)] {
                   if (!is_in_burst_ || &from == &to) return;
                   cluster_.network().cut(from, to);
                   undo_after(lasts, [&, this] { cluster_.network().heal(from, to); });
                 });
  }
  return {};
}

Nemesis::Undo Nemesis::cut_client() {
  Host& host = *client_host().host;
  return cut({&host},
             random("cut_client").percent(50) ? cluster_.hosts_other_than(host) : std::vector{&victim().host()});
}

/// Names change hands while some of the Opens that ask for them are held up, to arrive seconds later.
Nemesis::Undo Nemesis::strand_opens() {
  SimNetwork& network = cluster_.network();
  const auto left = std::make_shared<std::uint64_t>(random("strand_opens").between(1, 4));
  network.strands = [this, &network, left](Socket& from, Bytes bytes) {
    const bool is_client = std::ranges::count(workload_.client_hosts(), from.host, &Workload::ClientHost::host) > 0;
    const std::optional<wire::Open> open = is_client && *left > 0 ? first_open_in(bytes) : std::nullopt;
    if (!open || !random("strand_opens").percent(40)) return false;
    --*left;
    world_.count("network.open_stranded");
    world_.note("nemesis", "strands an Open from {} to {}", from.host->name, from.peer->host->name);
    const Duration delay = random("strand_opens").scaled(500ms, 9s);
    undo_after(delay, [&network, &from] { network.release(from); });
    world_.after(random("strand_opens").between(0ns, delay), [this, name = std::string(open->name)] {
      if (is_in_burst_) workload_.hand_over(name);
    });
    return true;
  };
  workload_.usurp_one();
  workload_.reopen_one();
  workload_.revive();
  return [this, left] {
    *left = 0;
    workload_.revive();
  };
}

Nemesis::Undo Nemesis::reset_connections() {
  const unsigned share = random("reset_connections").one_of({10, 30, 100});
  const Host* only = random("reset_connections").percent(60) ? &victim().host() : nullptr;
  for (Socket* socket : cluster_.network().open_sockets())
    if ((!only || socket->host == only) && random("reset_connections").percent(share))
      cluster_.network().reset(*socket);
  return {};
}

Nemesis::Undo Nemesis::delay_host() {
  Host& host = random("delay_host").percent(75) ? victim().host() : *client_host().host;
  host.lag = random("delay_host").scaled(10ms, cluster_.plan().settings[setting::heartbeat_timeout]);
  return [&host] { host.lag = {}; };
}

// ---- Disks and the directory ----

Nemesis::Undo Nemesis::slow_disk() {
  Drive& drive = victim().drive();
  drive.set_slow(random("slow_disk").scaled(20ms, 2s));
  return [&drive] { drive.set_slow({}); };
}

/// Hangs a disk's writes, its reads, or both.
Nemesis::Undo Nemesis::hung_disk() {
  Drive& drive = victim().drive();
  const bool writes = random("hung_disk").percent(80);
  drive.hang_writes(writes);
  drive.hang_reads(!writes || random("hung_disk").percent(50));
  return [&drive] {
    drive.hang_writes(false);
    drive.hang_reads(false);
  };
}

/// Either each flush is slow, or throughput has collapsed.
Nemesis::Undo Nemesis::crawling_disk() {
  Drive& drive = victim().drive();
  if (random("crawling_disk").percent(50))
    drive.set_crawling(random("crawling_disk").scaled(100ms, 3s));
  else
    drive.set_crawling({}, random("crawling_disk").scaled(1ms, 30ms));
  return [&drive] { drive.set_crawling({}); };
}

/// Hangs the writes of every disk, as a failure of shared storage would.
Nemesis::Undo Nemesis::all_disks_stall() {
  const std::vector<Machine*> machines = cluster_.machines();
  for (Machine* machine : machines) machine->drive().hang_writes(true);
  return [machines] {
    for (Machine* machine : machines) machine->drive().hang_writes(false);
  };
}

bool Nemesis::has_a_stream(const Drive& drive) const {
  return std::ranges::any_of(
      records_on(drive), [&](const StoredRecord& record) { return raw(record.log) < cluster_.plan().shape.streams; });
}

Nemesis::Undo Nemesis::full_disk() {
  Drive& drive = victim().drive();
  History& history = cluster_.history();
  history.disk_was_full = true;
  history.full_disks.emplace_back(history.latest, kNotYet);
  drive.set_full(true);
  // Half of the time no byte is left, and flushes wait.
  if (random("full_disk").percent(50)) drive.set_free(0);
  return [this, &drive, &history, index = history.full_disks.size() - 1, had_a_stream = has_a_stream(drive)] {
    drive.set_full(false);
    history.full_disks[index].second = history.latest;
    if (!had_a_stream && !has_a_stream(drive)) history.full_disks[index].first = kNotYet;
  };
}

/// Near the limit a broker refuses what is new, and beyond it also disconnects its sessions.
Nemesis::Undo Nemesis::short_of_memory() {
  Machine& machine = victim();
  machine.memory_in_use =
      cluster_.plan().settings[setting::memory_limit] / 100 * random("short_of_memory").between(86, 130);
  History& history = cluster_.history();
  history.memory_shortages.emplace_back(history.latest, kNotYet);
  return [&machine, &history, index = history.memory_shortages.size() - 1] {
    machine.memory_in_use = 0;
    machine.on_next_memory_reading.push_back(
        [&history, index] { history.memory_shortages[index].second = history.latest; });
  };
}

/// Backs up every disk. This does no harm until a later round rolls one back.
Nemesis::Undo Nemesis::back_up_disk() {
  for (Machine* machine : cluster_.machines()) machine->drive().back_up();
  return {};
}

Nemesis::Undo Nemesis::etcd_down() {
  cluster_.etcd().set_down(true);
  return [this] { cluster_.etcd().set_down(false); };
}

Nemesis::Undo Nemesis::etcd_flaky() {
  cluster_.etcd().set_flaky(random("etcd_flaky").one_of({30, 60, 90}));
  return [this] { cluster_.etcd().set_flaky(0); };
}

Nemesis::Undo Nemesis::etcd_late_swaps() {
  Etcd& etcd = cluster_.etcd();
  etcd.hold_swaps(victim().host());
  undo_later([&etcd] { etcd.stop_holding_swaps(); });
  return [&etcd] { etcd.let_swaps_through(); };
}

Nemesis::Undo Nemesis::etcd_slow() {
  cluster_.etcd().host().lag = random("etcd_slow").scaled(1ms, 500ms);
  cluster_.etcd().set_watch_lag(random("etcd_slow").scaled(10ms, 2s));
  return [this] {
    cluster_.etcd().host().lag = {};
    cluster_.etcd().set_watch_lag({});
  };
}

/// An operator may ask for this at any time, though nothing is wrong with etcd.
Nemesis::Undo Nemesis::rebuild_etcd() {
  BrokerProcess& process = victim().process();
  // If a paused broker answers only after the burst, the order would fall into the next round.
  const auto is_over = std::make_shared<bool>(false);
  process.ask(R"({"op":"rebuild"})", [&process, is_over](std::string reply) {
    if (*is_over) return;
    const boost::json::value state = boost::json::parse(reply);
    if (const boost::json::value* generation = state.as_object().if_contains("generation"))
      process.ask(boost::json::serialize(boost::json::object{{"op", "rebuild"}, {"replace", *generation}}),
                  [](std::string) {});
  });
  return [is_over] { *is_over = true; };
}

// ---- Clients ----

Nemesis::Undo Nemesis::kill_app() {
  Workload::ClientHost& chosen = client_host();
  if (chosen.app->alive()) cluster_.network().set_power(*chosen.host, random("kill_app").percent(70));
  chosen.app->kill();
  return [this] { workload_.revive(); };
}

Nemesis::Undo Nemesis::pause_app() {
  App& app = *client_host().app;
  app.pause();
  return [&app] { app.resume(); };
}

Nemesis::Undo Nemesis::stop_reading() {
  App& app = *client_host().app;
  if (random("hold_deliveries").percent(50)) {
    app.hold_deliveries(true);
    return [&app] { app.hold_deliveries(false); };
  }
  app.pause_reading(true);
  return [&app] { app.pause_reading(false); };
}

Nemesis::Undo Nemesis::stop_confirming() {
  App& app = *client_host().app;
  app.set_confirming(false);
  return [&app] { app.set_confirming(true); };
}

Nemesis::Undo Nemesis::reopen_name() {
  workload_.reopen_one();
  return [this] { workload_.revive(); };
}

Nemesis::Undo Nemesis::usurp_name() {
  workload_.usurp_one();
  return {};
}

Nemesis::Undo Nemesis::erase_session() {
  workload_.erase_one();
  return [this] { workload_.revive(); };
}

}  // namespace weir::sim
