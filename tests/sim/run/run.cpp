#include "tests/sim/run/run.h"

#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/nodes/status.h"
#include "tests/sim/run/fork_round.h"
#include "tests/sim/run/nemesis.h"
#include "tests/sim/run/plan.h"
#include "tests/sim/run/silent_round.h"

namespace weir::sim {
namespace {

/// How long anything that is promised to happen may take. Far above any time-out, so that only being stuck exceeds it.
constexpr Duration kPatience = 30s;

/// The run of one seed: a cluster, its workload, and a few rounds of faults. Each round begins with the cluster fully
/// replicated. That keeps a run within what is promised: a round may destroy one broker or its disk, and none of the
/// faults that it adds loses saved data.
class Run {
 public:
  Run(World& world, ClusterPlan plan)
      : world_(world),
        random_(world.random().fork()),
        cluster_(world, std::move(plan)),
        heartbeat_timeout_(cluster_.plan().settings.heartbeat_timeout),
        workload_(cluster_),
        nemesis_(cluster_, workload_) {}

  Violations play(bool forks_etcd) {
    cluster_.history().disk_was_full = has_little_room(cluster_.plan());
    workload_.set_running(true);
    // Some clusters get faults while they are still forming.
    if (random_.percent(10)) {
      nemesis_.fault_burst(true);
      nemesis_.heal();
    }
    for (auto rounds = random_.between(1, 5); rounds > 0 && recover(); --rounds) {
      world_.run_for(random_.scaled(10ms, 500ms));
      if (!recover()) break;
      has_lost_one_of_two_hosts_ = false;  // The witnesses have been replaced, so the operator has no more to do.
      if (random_.percent(12) && !overload()) break;
      if (random_.percent(15) && !test_status()) break;
      if (random_.percent(cluster_.plan().settings.session_limit != kNoTimeLimit ? 25 : 1) && !play_silent_client())
        break;
      if (forks_etcd)
        fork_etcd();
      else
        play_round();
      // Half of the runs end with no traffic, so that no later event can reveal a gap that a broker has missed.
      if (rounds == 1 && random_.percent(50)) workload_.set_running(false);
      nemesis_.heal();
    }
    // Summaries must drain and logs be trimmed in spite of a broken link, too.
    const bool breaks_link = random_.percent(10) && cluster_.machines().size() >= 3 && recover();
    if (breaks_link) broken_link();
    if (!stuck_ && recover()) finish(breaks_link);

    History& history = cluster_.history();
    Violations found = check_all(history, !stuck_);
    if (stuck_) found.push_back(*stuck_);
    world_.count("checked.events", history.events.size());
    world_.count("checked.owed_deliveries", found.empty() ? count_owed(history) : 0);
    world_.count("checked.simulated_ms", world_.now() / 1ms);
    return found;
  }

 private:
  void play_round() {
    workload_.note_idle_applications();
    for (Machine* machine : cluster_.machines())
      if (random_.percent(40)) machine->drive().back_up();
    if (random_.percent(40)) cluster_.etcd().back_up();
    if (random_.percent(10)) {
      begin("etcd_goes_back");
      return etcd_goes_back();
    }
    if (random_.percent(6) && cluster_.machines().size() >= 4) return lose_takeovers();
    const bool spare_broker = cluster_.machines().size() >= 3;
    if (random_.percent(8) && spare_broker) return broken_link();
    if (random_.percent(6)) return long_path();
    if (!cluster_.plan().brokers_on_host.empty() && random_.percent(30) && lose_host()) return;
    // With `acknowledge_before_flush`, a crash of both holders is documented to lose events.
    const bool may_crash_both_holders = !cluster_.plan().settings.acknowledge_before_flush;
    if (random_.percent(6) && may_crash_both_holders) return damage_both_holders();
    if (random_.percent(5)) return damage_running_broker();
    if (random_.percent(4)) return fail_reads();
    if (random_.percent(8) && may_crash_both_holders) return cut_power_in_turn();
    const auto draw = random_.below(100);
    if (draw < 20) {
      begin("damaged_disk");
      damage_disk();
      return;
    }
    if (draw < 30 && spare_broker) {
      begin("dead_for_good");
      kill_for_good();
      return;
    }
    if (draw < 38 && spare_broker) {
      begin("outage");
      outage();
      return;
    }
    if (draw < 43 && spare_broker) {
      begin("retire");
      retire();
      return;
    }
    if (draw < 48) {
      begin("etcd_outage");
      etcd_outage();
      return;
    }
    if (draw < 53 && spare_broker) {
      begin("split_brain");
      nemesis_.split_brain();
      return;
    }
    if (draw >= 92 && spare_broker) {
      begin("stalled_move");
      stalled_move();
      return;
    }
    if (draw >= 84 && spare_broker) return failing_disk();
    if (draw >= 60 && draw < 67) return replace_broker();
    if (draw < 60) {
      begin("join");
      cluster_.join(random_.below(cluster_.plan().shape.sites));
    }
    nemesis_.fault_burst(true);
  }

  /// Overloads one application. The next round then finds its sessions at any stage of falling behind or catching up.
  bool overload() {
    begin("overloaded");
    workload_.overload_one();
    world_.run_for(random_.scaled(100ms, 4s));
    return recover();
  }

  /// Hangs a disk or cuts a link in one direction, and leaves it so. Status may call the cluster healthy only if
  /// clients are answered all the same.
  bool test_status() {
    begin("status");
    Machine &one = any_machine(), &other = any_machine();
    const bool hangs_disk = &one == &other;
    if (hangs_disk) {
      world_.note(one.name(), "DISK HANGS");
      one.drive().set_slow(1h);
    } else {
      world_.note(one.name(), "CANNOT SEND TO {}", other.name());
      cluster_.network().cut(one.host(), other.host());
    }
    world_.run_for(random_.scaled(1ms, 3 * heartbeat_timeout_));
    await("status", [&, sent_by = cluster_.history().latest] {
      const bool is_healthy = status_of(cluster_, heartbeat_timeout_).healthy();
      world_.count(is_healthy ? "status.healthy_despite_a_fault" : "status.not_healthy");
      const Violations late = check_answered(cluster_.history(), sent_by);
      return is_healthy && !late.empty() ? "status says healthy, but there is " + late[0].detail : "";
    });
    if (hangs_disk) {
      one.crash(Crash::killed);
      one.drive().set_slow({});
      one.start();
    } else {
      cluster_.network().heal(one.host(), other.host());
    }
    return recover();
  }

  /// With no fault left, the first status check must find nothing stalled. A log may still be moving.
  void expect_no_false_alarm() {
    using About = admin::Problem::About;
    // A write that began to crawl before its disk's fault ended crawls to its end, and an alarm about that is true. The
    // drives are asked too, since a broker may not have judged such a write slow yet.
    await("status", [this] {
      const auto is_crawling = [](Machine* machine) { return machine->drive().has_slowed_flush(); };
      const bool is_slow = std::ranges::any_of(cluster_.machines(), is_crawling);
      return is_slow || cluster_.report().totals["disk_slow"] ? "a disk is still slow after its fault ended" : "";
    });
    // An alarm about witnesses is true too, until a broker that was left out for its disk is a witness again and the
    // others have heard.
    if (!cluster_.why_witnesses_are_unsettled().empty() &&
        await("status", [this] { return cluster_.why_witnesses_are_unsettled(); }))
      world_.run_for(heartbeat_timeout_);
    // An alarm about a full broker is true too, until it has freed the room after trimming and the others have heard.
    const auto still_full = [this] {
      return cluster_.report().totals["disk_nearly_full"] ? "a broker stays full" : "";
    };
    if (has_little_room(cluster_.plan()) && await("status", still_full))
      world_.run_for(cluster_.plan().settings.failback_delay + heartbeat_timeout_);
    await("status", [this] {
      const bool has_lost_a_broker = cluster_.has_lost_a_broker();
      std::string passing;
      for (const admin::Problem& problem : status_of(cluster_, 6s).problems) {
        if (problem.about == About::risk && has_lost_a_broker) continue;  // It may have been the third.
        if (problem.about == About::finding || problem.about == About::risk)
          stuck_ = {"status", "a false alarm: " + problem.text};
        passing = problem.text;
      }
      return stuck_ ? "" : passing;
    });
  }

  bool play_silent_client() {
    begin("silent_client");
    stuck_ = play_silent_round(cluster_, workload_, random_);
    return recover();
  }

  void begin(std::string_view round) {
    world_.count(fmt::format("round.{}", round));
    world_.note("nemesis", "ROUND {}", round);
  }

  Machine& any_machine() { return *random_.pick(cluster_.machines()); }
  Crash any_crash() { return random_.one_of({Crash::killed, Crash::power_cut}); }

  void damage_disk() {
    Machine& machine = any_machine();
    const auto damage = static_cast<Damage>(random_.below(5));
    constexpr std::string_view kNames[] = {"emptied", "rolled_back", "truncated", "bits_flipped", "segment_missing"};
    machine.crash(any_crash());
    machine.drive().damage(damage);
    world_.count(fmt::format("fault.disk_{}", kNames[raw(damage)]));
    world_.note(machine.name(), "DISK {}", kNames[raw(damage)]);
    const auto restart = [&machine, done = std::make_shared<bool>()] {
      if (!std::exchange(*done, true)) machine.start();
    };
    world_.after(random_.scaled(1ms, 3 * heartbeat_timeout_), restart);
    nemesis_.fault_burst(true);
    restart();
  }

  /// Both holders of a log stop, and return with bad records. No entry is damaged on both disks.
  void damage_both_holders() {
    const ClusterReport report = cluster_.report();
    const ClusterReport::Copy* primary = report.find(random_.pick(report.logs).first, "primary");
    if (!primary) return;
    begin("both_holders_damaged");
    const std::array holders{&cluster_.machine(primary->broker), &cluster_.machine(primary->partner)};
    for (Machine* holder : holders) holder->crash(any_crash());
    std::set<std::pair<LogId, Offset>> spoiled;
    for (Machine* holder : holders) {
      std::vector<StoredRecord> records = records_on(holder->drive());
      std::erase_if(records, [](const StoredRecord& record) { return !record.is_entry(); });
      for (auto times = random_.between(1, 6); times > 0 && !records.empty(); --times) {
        // The newest records matter most, and most of the old ones have been trimmed.
        const StoredRecord& record = records[records.size() - random_.scaled(std::size_t{1}, records.size())];
        if (!spoiled.emplace(record.log, record.offset).second) continue;
        world_.note(holder->name(), "DISK SPOILS entry {} of log {}", record.offset, raw(record.log));
        spoil(holder->drive(), record, random_);
      }
    }
    for (Machine* holder : holders) {
      world_.run_for(random_.scaled(1ms, 2 * heartbeat_timeout_));
      holder->start();
    }
    if (random_.percent(50)) nemesis_.fault_burst(true);
  }

  /// A running broker's records are damaged, or its files deleted. It must find that out by itself.
  void damage_running_broker() {
    begin("running_broker_damaged");
    Machine& machine = any_machine();
    Drive& drive = machine.drive();
    const std::vector<StoredRecord> records = records_on(drive);
    const bool deletes = random_.percent(40);
    std::set<std::uint64_t> segments;
    for (auto times = random_.scaled(1, 30); times > 0 && !records.empty(); --times) {
      const StoredRecord& record = random_.pick(records);
      if (!segments.insert(record.location.segment).second) continue;
      world_.note(machine.name(), "DISK {} segment {}", deletes ? "LOSES" : "SPOILS", record.location.segment);
      if (deletes)
        drive.delete_file(record.location.segment);
      else
        spoil(drive, record, random_);
    }
    const BrokerProcess* process = &machine.process();
    if (random_.percent(30)) nemesis_.fault_burst(true);
    nemesis_.heal();
    world_.run_for(2s);  // The folder is listed once a second.
    await("repair", [&] {
      const auto is_there = [&](std::uint64_t segment) { return drive.files().contains(segment); };
      const bool has_restarted = &machine.process() != process;
      return has_restarted || std::ranges::none_of(segments, is_there) ? ""
                                                                       : machine.name() + " keeps a damaged segment";
    });
  }

  /// Any number of disks fail every read for a while, and some of their brokers restart meanwhile.
  void fail_reads() {
    begin("read_errors");
    // With `acknowledge_before_flush`, a crash of both holders is documented to lose events.
    std::size_t crashes_left = cluster_.plan().settings.acknowledge_before_flush ? 1 : cluster_.machines().size();
    for (Machine* machine : cluster_.machines()) {
      if (random_.percent(30)) continue;
      world_.note(machine->name(), "DISK FAILS TO READ");
      machine->drive().fail_reads(true);
      if (random_.percent(50) && crashes_left > 0) {
        --crashes_left;
        machine->crash(any_crash());
      }
      machine->start();
    }
    if (random_.percent(50)) nemesis_.fault_burst(true);
    world_.run_for(random_.scaled(10ms, 8s));
    for (Machine* machine : cluster_.machines()) machine->drive().fail_reads(false);
    world_.run_for(200ms);  // Each broker that has exited starts again.
  }

  /// The brokers lose power one at a time, so logs are caught at every stage of failing over. One disk is damaged too.
  void cut_power_in_turn() {
    begin("power_cut_in_turn");
    std::vector<Machine*> machines = cluster_.machines();
    for (Machine* machine : machines)
      if (random_.percent(30)) machine->drive().set_slow(random_.scaled(10ms, heartbeat_timeout_));
    for (std::size_t cut = 0; cut < machines.size(); ++cut) {
      std::swap(machines[cut], machines[cut + random_.below(machines.size() - cut)]);
      // The others learn at once that a broker has gone if its process dies first, as in a hasty shutdown.
      machines[cut]->crash(any_crash());
      machines[cut]->drive().set_slow({});
      world_.run_for(random_.percent(40) ? random_.scaled(100us, 50ms)
                                         : heartbeat_timeout_ * random_.between(0, 30) / 20);
    }
    const auto is_over = std::make_shared<bool>();
    for (Machine* machine : machines)
      world_.after(random_.scaled(1ms, 2 * heartbeat_timeout_), [=] {
        if (!*is_over) machine->start();
      });
    damage_disk();
    *is_over = true;
    for (Machine* machine : machines) machine->start();
  }

  /// Kills one broker for ever. Its partners must stay up until they have new ones, since a second crash before then
  /// needs an operator.
  void kill_for_good() {
    Machine& machine = any_machine();
    machine.crash(any_crash());
    machine.gone = true;
    if (random_.percent(50))
      nemesis_.fault_burst(false);
    else
      world_.run_for(heartbeat_timeout_);
  }

  /// A broker is dead or frozen, and is replaced. If it is frozen, its successor may get its address. Then the old one
  /// boots or wakes, and must exit.
  void replace_broker() {
    begin("replaced");
    Machine& old = any_machine();
    const bool is_frozen = random_.percent(60);
    world_.note(old.name(), "{} AND IS REPLACED", is_frozen ? "FREEZES" : "DIES");
    if (is_frozen)
      old.process().pause();
    else
      old.crash(any_crash());
    world_.run_for(random_.scaled(1ms, 3 * heartbeat_timeout_));
    Machine& successor = cluster_.replace(old, /*keeps_address=*/is_frozen && random_.percent(50));
    const auto has_enrolled = [&] {
      const std::string reply = cluster_.ask(successor, R"({"op":"membership","cached":true})");
      return reply.find("members") == reply.npos ? "the replacement has not enrolled" : "";
    };
    if (!await("replacement", has_enrolled)) return;
    world_.run_for(random_.scaled(10us, 3 * heartbeat_timeout_));
    if (random_.percent(40) && !recover()) return;
    world_.note(old.name(), "THE OLD ONE RETURNS");
    if (is_frozen)
      old.process().resume();
    else
      old.start();
    if (random_.percent(50)) {
      nemesis_.fault_burst(true);
      nemesis_.heal();
    }
    await("replacement", [&] { return old.up() ? "the broker that was replaced is still running" : ""; });
  }

  /// A host loses its power and the disks of all its brokers, and returns empty or never. Does nothing, and returns
  /// false, if the cluster has no other host.
  bool lose_host() {
    if (!await_copies_apart()) return false;
    begin("host_lost");
    const std::vector<Machine*> lost = cluster_.on_host_of(any_machine());
    const bool is_for_good = cluster_.machines().size() >= lost.size() + 2 && random_.percent(40);
    std::set<std::string> hosts;
    for (const Machine* machine : cluster_.machines()) hosts.insert(machine->member().machine);
    has_lost_one_of_two_hosts_ |= is_for_good && hosts.size() == 2;
    for (Machine* machine : lost) {
      machine->crash(Crash::power_cut);
      machine->drive().damage(Damage::emptied);
      machine->gone = is_for_good;
    }
    if (is_for_good) {
      nemesis_.fault_burst(false);  // As when one broker is dead for good.
      return true;
    }
    world_.run_for(random_.scaled(1ms, 3 * heartbeat_timeout_));
    for (Machine* machine : lost) machine->start();
    nemesis_.fault_burst(true);
    return true;
  }

  /// Waits until the cluster is fully replicated and any one host may be lost. Returns false if there is only one host,
  /// or if stored filters have left no room to separate the copies. The end of a run, when no filters are left, also
  /// waits for this.
  bool await_copies_apart() {
    const Duration excuses_from = world_.now() + kPatience;
    bool has_several_hosts = false, lacks_room = false;
    const auto obstacle = [&] {
      const ClusterReport report = cluster_.report();
      give_up_dead_brokers(report);
      has_several_hosts = report.has_several_hosts();
      const std::string why = report.why_not_replicated();
      if (!why.empty() || !has_several_hosts) return why;
      lacks_room = world_.now() > excuses_from && filters_keep_copies_together(report);
      return lacks_room ? "" : report.why_not_apart();
    };
    return await("copies_apart", obstacle) && has_several_hosts && !lacks_room;
  }

  /// Whether each log with both copies on one host fits on no other, because of its own filters or those stored there.
  bool filters_keep_copies_together(const ClusterReport& report) {
    const std::uint64_t room = room_of(cluster_.plan());
    for (const auto& [log, copies] : report.logs) {
      const ClusterReport::Copy* primary = report.find(log, "primary");
      if (!primary || !report.host_of.contains(primary->partner)) continue;
      const std::string& host = report.host_of.at(primary->broker);
      if (host != report.host_of.at(primary->partner)) continue;
      if (primary->snapshot_bytes <= room / 2 && !filters_fill_a_broker(report)) return false;
      for (Machine* machine : cluster_.machines())
        if (machine->member().machine != host && machine->drive().used_bytes() + primary->snapshot_bytes < room)
          return false;
    }
    return true;
  }

  /// One broker is silent for as long as it takes the rest to carry on without it.
  void outage() {
    Machine& machine = any_machine();
    const std::vector<Host*> others = cluster_.hosts_other_than(machine.host());
    const bool paused = random_.percent(50);
    world_.note(machine.name(), "{}", paused ? "IS PAUSED" : "IS CUT OFF");
    if (paused)
      machine.process().pause();
    else
      cluster_.cut({&machine.host()}, others);
    expect_progress("with one broker silent");
    if (paused)
      machine.process().resume();
    else
      cluster_.heal({&machine.host()}, others);
    world_.run_for(random_.scaled(1ms, heartbeat_timeout_));
  }

  /// One disk hangs or crawls for as long as it takes the rest to carry on without it. Its broker stays up.
  void failing_disk() {
    begin("failing_disk");
    Machine& machine = any_machine();
    Drive& drive = machine.drive();
    const bool writes_fail = random_.percent(85), crawls = writes_fail && random_.percent(30);
    const bool reads_hang = !writes_fail || random_.percent(50);
    world_.note(machine.name(), "DISK FAILS: writes {}, reads {}", crawls ? "crawl" : (writes_fail ? "hang" : "work"),
                reads_hang ? "hang" : "work");
    // A disk that merely crawls may keep its logs while the other disks are still in doubt after an earlier round.
    ClusterReport before = cluster_.report();
    const bool must_lose_logs =
        writes_fail && (!crawls || before.totals["disk_slow"] + before.totals["disk_recovering"] == 0);
    drive.hang_writes(writes_fail && !crawls);
    drive.set_crawling(crawls ? random_.between(1s, Duration(3s)) : 0s);
    drive.hang_reads(reads_hang);

    expect_progress("with one disk failing");
    // A stream does not leave a crawling disk for a full one. It is excused only if the others had too little time
    // with room for it to move.
    constexpr Duration kTimeToMove = 10s;
    const Duration excuses_from = world_.now() + kPatience;
    std::map<std::string, Duration> time_with_room;
    Duration last_look = world_.now();
    await("failing_disk", [&]() -> std::string {
      const ClusterReport report = cluster_.report();
      const Duration since_last_look = world_.now() - std::exchange(last_look, world_.now());
      std::string obstacle;
      for (const auto& [log, copies] : report.logs) {
        if (!report.has_no_room_for(log)) time_with_room[log] += since_last_look;
        const bool may_stay =
            crawls && log.starts_with("stream-") && world_.now() > excuses_from && time_with_room[log] < kTimeToMove;
        for (const ClusterReport::Copy& copy : copies)
          if (must_lose_logs && copy.broker == machine.name() && copy.role != "spare" &&
              !(may_stay && copy.role == "backup"))
            obstacle = fmt::format("{} is still the {} of {}", copy.broker, copy.role, log);
      }
      return obstacle;
    });
    drive.hang_writes(false);
    drive.set_crawling({});
    drive.hang_reads(false);
  }

  /// While one link stays broken, clients are answered and every log comes to have two copies that can talk.
  void broken_link() {
    begin("broken_link");
    nemesis_.break_one_link();
    expect_progress("with one link broken");
    recover();
  }

  void long_path() {
    begin("long_path");
    nemesis_.lengthen_paths();
    expect_progress("with a long path");
    recover();
  }

  void etcd_outage() {
    cluster_.etcd().set_down(true);
    expect_progress("with only etcd down");
    cluster_.etcd().set_down(false);
  }

  /// etcd loses its latest writes, or all of them, in the middle of a burst of faults. Some brokers may have missed
  /// those writes, and they come back at the same moment.
  void etcd_goes_back() {
    Etcd& etcd = cluster_.etcd();
    std::vector<Host*> absent;
    for (Machine* machine : cluster_.machines())
      if (2 * (absent.size() + 1) < cluster_.machines().size() && random_.percent(30))
        absent.push_back(&machine->host());
    std::vector<Host*> present = cluster_.hosts_other_than(etcd.host());
    std::erase_if(present, [&](Host* host) { return std::ranges::count(absent, host) > 0; });
    present.push_back(&etcd.host());
    cluster_.cut(absent, present);
    if (random_.percent(50)) etcd.back_up();
    workload_.add_names();
    if (random_.percent(25))
      damage_disk();
    else
      nemesis_.fault_burst(true);

    for (auto losses = random_.one_of({1, 1, 1, 2}); losses > 0; --losses) {
      const bool is_wiped = random_.percent(30);
      world_.note("nemesis", "etcd {}", is_wiped ? "IS WIPED" : "IS RESTORED");
      if (is_wiped)
        etcd.lose_data();
      else
        etcd.restore();
      for (auto tries = random_.below(4); tries > 0; --tries) workload_.usurp_one();
      if (absent.empty() || random_.percent(50)) {
        world_.run_for(random_.scaled(1ms, 4 * heartbeat_timeout_));
        continue;
      }
      // Those that know least reach etcd well before they reach the others.
      cluster_.heal(absent, {&etcd.host()});
      world_.run_for(random_.scaled(1ms, 4 * heartbeat_timeout_));
      cluster_.cut(absent, {&etcd.host()});
    }
    cluster_.heal(absent, present);
    nemesis_.fault_burst(true);
    nemesis_.heal();
    await_use_of_etcd();
  }

  /// The brokers are split in two, and clients reach both sides. One side has etcd, and takes logs over. Then etcd goes
  /// back to before that, and only the other side can reach it.
  void lose_takeovers() {
    begin("takeovers_lost");
    std::vector<Host*> first, second;
    for (Machine* machine : cluster_.machines()) second.push_back(&machine->host());
    for (auto moved = random_.between(2, std::ssize(second) - 2); moved > 0; --moved) {
      first.push_back(random_.pick(second));
      std::erase(second, first.back());
      world_.note(first.back()->name, "IS ON THE FIRST SIDE");
    }
    Etcd& etcd = cluster_.etcd();
    const auto take_a_turn = [this] {
      if (random_.percent(30)) workload_.add_names();
      world_.run_for(random_.between(heartbeat_timeout_, 6 * heartbeat_timeout_) +
                     cluster_.plan().settings.failback_delay);
    };
    cluster_.cut(first, second);
    cluster_.cut(second, {&etcd.host()});
    etcd.back_up();
    etcd.set_flaky(random_.one_of({0, 0, 10}));
    take_a_turn();

    world_.note("nemesis", "etcd IS RESTORED");
    etcd.set_flaky(0);
    cluster_.cut(first, {&etcd.host()});
    etcd.restore();
    cluster_.heal(second, {&etcd.host()});
    take_a_turn();

    cluster_.heal(first, second);
    cluster_.heal(first, {&etcd.host()});
    if (random_.percent(30)) {
      nemesis_.fault_burst(true);
      nemesis_.heal();
    }
    await_use_of_etcd();
  }

  void fork_etcd() {
    begin("etcd_forks");
    play_fork_round(cluster_, workload_, nemesis_, random_);
    await_use_of_etcd();
  }

  /// Makes every broker use etcd, as `weir status` would. Until a broker next does so, it cannot know that etcd has
  /// gone back.
  void await_use_of_etcd() {
    await("recovery", [this] {
      give_up_dead_brokers(cluster_.report());
      for (Machine* machine : cluster_.machines())
        if (const std::string reply = cluster_.ask(*machine, R"({"op":"membership"})");
            reply.find("members") == reply.npos)
          return fmt::format("{} cannot use etcd: {}", machine->name(), reply);
      return std::string();
    });
  }

  /// A rebuild of etcd waits for every broker, until an operator names those that are dead for good. Status also asks
  /// for that if half of the witnesses have gone and contact with etcd was interrupted before they were replaced. That
  /// is allowed only if one of two hosts was lost.
  void give_up_dead_brokers(const ClusterReport& report) {
    const std::vector<std::string> dead = cluster_.dead_for_good();
    const auto& waiting =
        report.rebuilding.empty() && has_lost_one_of_two_hosts_ ? report.short_of_witnesses : report.rebuilding;
    if (waiting.empty() || dead.empty()) return;
    const auto& [broker, generation] = *waiting.begin();
    cluster_.ask(cluster_.machine(broker), fmt::format(R"({{"op":"rebuild","replace":{},"without":["{}"]}})",
                                                       generation, fmt::join(dead, R"(",")")));
  }

  /// Logs begin to move, and etcd goes while one broker's swaps are on their way. That broker may not live to hear.
  void stalled_move() {
    // A heartbeat timeout left over from the last round may yet start a failover, which is not promised to finish
    // without etcd.
    world_.run_for(2 * heartbeat_timeout_);
    if (!recover()) return;
    Machine &leaving = any_machine(), &proposer = any_machine();
    if (!set_state(leaving, "draining")) return;
    Etcd& etcd = cluster_.etcd();
    etcd.hold_swaps(proposer.host());
    world_.run_for(random_.scaled(heartbeat_timeout_ / 8, 4 * heartbeat_timeout_));
    etcd.set_down(true);
    for (auto resets = random_.between(1, 4); resets > 0; --resets) {
      world_.run_for(random_.scaled(1ms, heartbeat_timeout_));
      nemesis_.reset_links_between_brokers();
    }
    expect_progress("with etcd down in the middle of a move");
    if (random_.percent(40)) {
      proposer.crash(any_crash());
      proposer.gone = true;
      world_.run_for(random_.scaled(1ms, 3 * heartbeat_timeout_));
    }
    etcd.set_down(false);
    world_.run_for(random_.scaled(10us, heartbeat_timeout_));
    etcd.let_swaps_through();
    set_state(leaving, "active");
  }

  void retire() {
    Machine& machine = any_machine();
    int ended = nemesis_.drains_ended(machine.name());
    // An earlier burst of faults may have left others draining, and its roles need somewhere to go.
    for (Machine* each : cluster_.machines())
      if (!set_state(*each, each == &machine ? "draining" : "active")) return;
    const auto emptied = [&] {
      // The nemesis's order to end a brief drain may arrive late and undo ours. Only then is our order repeated.
      const ClusterReport report = cluster_.report();
      if (ended < nemesis_.drains_ended(machine.name()) && !report.draining.contains(machine.name())) {
        ++ended;
        set_state(machine, "draining");
      }
      return report.why_not_drained(machine.name());
    };
    if (!await("drain", emptied) || !set_state(machine, "retired")) return;
    machine.crash(any_crash());
    machine.gone = true;
    nemesis_.fault_burst(true);
  }

  bool set_state(Machine& machine, std::string_view state) {
    return await("drain", [&] {
      const std::string reply = cluster_.ask(
          any_machine(), fmt::format(R"({{"op":"drain","broker":"{}","state":"{}"}})", machine.name(), state));
      return reply.empty() || reply.find("error") != std::string::npos ? "drain was answered: " + reply : "";
    });
  }

  void expect_progress(std::string_view when) {
    world_.run_for(random_.between(heartbeat_timeout_, 3 * heartbeat_timeout_));
    const Duration excuses_from = world_.now() + kPatience;
    await("progress", [&, sent_by = cluster_.history().latest] {
      // Such events are insisted on at the end of the run, when there is room.
      const bool are_events_excused = world_.now() > excuses_from && resent_events_must_wait(sent_by);
      const Violations late = are_events_excused ? check_changes_answered(cluster_.history(), sent_by)
                                                 : check_answered(cluster_.history(), sent_by);
      // Resent events are owed an answer only once there is room, which an absent subscriber may be holding.
      if (!late.empty() && resent_events_may_await_room()) workload_.revive();
      return late.empty() ? "" : fmt::format("{}, {}", when, late[0].detail);
    });
  }

  bool resent_events_may_await_room() {
    if (!has_little_room(cluster_.plan()) || cluster_.plan().settings.when_full != "refuse-publishes") return false;
    ClusterReport report = cluster_.report();
    return report.totals["disk_nearly_full"] > 0 && report.totals["publishers_awaiting_room"] > 0;
  }

  bool recover() {
    const Duration excuses_from = world_.now() + kPatience;
    return await("recovery", [&, sent_by = cluster_.history().latest] {
      workload_.revive();
      ClusterReport report = cluster_.report();
      give_up_dead_brokers(report);
      // Clients stay shed for a pause after memory has come back, and until then an alarm about them is true.
      std::string why =
          report.totals["tenants_shed"] ? "a broker is still shedding its clients" : report.why_not_replicated();
      if (why.empty()) why = cluster_.why_witnesses_are_unsettled();
      if (why.empty()) why = workload_.why_not_bound();
      // A publisher cannot finish closing until its events have been answered.
      const bool may_be_closing = world_.now() > excuses_from && resent_events_must_wait(sent_by);
      const bool are_present = may_be_closing ? workload_.all_present_or_closing() : workload_.all_present();
      return why.empty() && !are_present ? "a client has not found its broker" : why;
    });
  }

  /// Stops the workload. Every owed event must then arrive, and once the subscriptions are removed the summaries must
  /// drain and the logs be trimmed.
  void finish(bool has_broken_link) {
    workload_.set_running(false);
    world_.note("nemesis", "FINISHES");
    const auto settled = [this] {
      workload_.revive();
      const Violations found = check_all(cluster_.history(), true);
      return found.empty() ? "" : found[0].detail;
    };
    bool has_settled = await("progress", settled);
    stuck_.reset();  // The checkers will report the same with more detail.
    if (!has_settled && changes_must_await_room()) {
      world_.note("nemesis", "LENDS ROOM");
      for (Machine* machine : cluster_.machines()) machine->drive().make_roomy();
      has_settled = await("progress", settled);
      stuck_.reset();
      if (!has_settled) return;
      for (Machine* machine : cluster_.machines()) machine->drive().set_capacity(*cluster_.plan().disk_bytes);
    }
    if (!has_settled && !only_resent_events_await_room()) return;

    await("progress", [this] {
      workload_.revive();
      return workload_.unsubscribe_all() ? "subscriptions remain" : "";
    });
    if (!has_settled) await("progress", settled);
    await("summaries_drain", [this] {
      const std::uint64_t entries = cluster_.report().totals.at("summary_entries");
      return entries == 0 || cluster_.plan().settings.summary_policy == "flood" ? ""
                                                                                : fmt::format("{} remain", entries);
    });
    await_copies_apart();
    await("logs_trimmed", [this] { return untrimmed(); });
    if (has_broken_link) {
      nemesis_.heal();
      world_.run_for(3s);  // Until the link is back, an alarm about it is true.
    }
    expect_no_false_alarm();
  }

  /// A subscribe waits while its disk is full, and so do the session's later changes. If stored filters have filled it,
  /// only an operator can help.
  bool changes_must_await_room() {
    const History& history = cluster_.history();
    return cluster_.plan().disk_bytes && world_.counts().contains("broker.change_awaits_room") &&
           !check_changes_answered(history, history.latest).empty() && filters_fill_a_broker(cluster_.report());
  }

  /// Events that are sent again to a full stream are promised an answer only once there is room. If stored filters have
  /// taken all the room, that is after they have been removed.
  bool only_resent_events_await_room() {
    const History& history = cluster_.history();
    for (const Violation& violation : check_all(history, true))
      if (violation.promise != "progress") return false;
    return waiting_publishers_were_told_to_await_room(history.latest);
  }

  /// Whether the only publishers that are waiting were told to, and the brokers may not free what has filled them.
  bool resent_events_must_wait(LogicalTime sent_by) {
    if (!waiting_publishers_were_told_to_await_room(sent_by)) return false;
    // A session that is away is not ended while etcd is down.
    if (cluster_.etcd().is_down() && !workload_.all_subscribers_present()) return true;
    return filters_fill_a_broker(cluster_.report());
  }

  /// A snapshot is on the disk twice while it is being replaced, so filters need only half of the room to fill it.
  bool filters_fill_a_broker(const ClusterReport& report) const {
    return report.most_session_bytes_on_a_full_broker() > room_of(cluster_.plan()) / 2;
  }

  bool waiting_publishers_were_told_to_await_room(LogicalTime sent_by) {
    const History& history = cluster_.history();
    std::set<std::string> waiting;
    for (const Publication& event : history.events)
      if (event.answered == kNotYet && event.sent <= sent_by &&
          history.publishers.at(event.publisher)[event.incarnation].left == kNotYet)
        waiting.insert(event.publisher);
    ClusterReport report = cluster_.report();
    return has_little_room(cluster_.plan()) && report.totals["disk_nearly_full"] > 0 && !waiting.empty() &&
           waiting.size() <= report.totals["publishers_awaiting_room"];
  }

  std::string untrimmed() {
    const ClusterReport report = cluster_.report();
    std::uint64_t largest_snapshot = report.largest_directory_copy;
    for (const auto& [log, copies] : report.logs)
      for (const ClusterReport::Copy& copy : copies) {
        if (copy.entries_kept) return fmt::format("{} keeps {} entries of {}", copy.broker, copy.entries_kept, log);
        largest_snapshot = std::max(largest_snapshot, copy.snapshot_bytes);
      }
    // A log writes a new snapshot only to free 64 times as much, and only whole segments are freed.
    const std::uint64_t allowed = 64 * largest_snapshot / cluster_.plan().settings.segment_bytes + 2;
    for (Machine* machine : cluster_.machines())
      if (const std::size_t kept = machine->drive().segment_count(); kept > allowed)
        return fmt::format("{} keeps {} segments, where {} would do", machine->name(), kept, allowed);
    return {};
  }

  /// Waits until `obstacle` returns an empty string. Returns false if this wait, or an earlier one, timed out.
  bool await(std::string_view promise, const std::function<std::string()>& obstacle) {
    if (stuck_) return false;
    const Duration deadline = world_.now() + kPatience;
    for (Duration step = heartbeat_timeout_ / 4;; step += step / 8) {
      std::string why = obstacle();
      if (why.empty()) return true;
      if (world_.now() > deadline) {
        stuck_ = {std::string(promise), std::move(why)};
        return false;
      }
      world_.run_for(step);
    }
  }

  World& world_;
  Random random_;
  Cluster cluster_;
  Duration heartbeat_timeout_;
  Workload workload_;
  Nemesis nemesis_;
  std::optional<Violation> stuck_;
  bool has_lost_one_of_two_hosts_ = false;
};

}  // namespace

Outcome run(const RunOptions& options) {
  World world(options.seed, options.trace);
  ClusterPlan plan = draw_plan(world.random());
  plan.settings.planted = options.planted;
  if (options.has_small_disks) shrink_disks(plan);
  world.note("plan", "{}", describe(plan));
  for (const auto& sizes : plan.brokers_on_host)
    world.note("plan", "a site's hosts have {} brokers in turn", fmt::join(sizes, ", "));
  Violations violations = Run(world, std::move(plan)).play(options.forks_etcd);
  return {std::move(violations), world.counts(), world.digest()};
}

}  // namespace weir::sim
