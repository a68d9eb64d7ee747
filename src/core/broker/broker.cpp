#include "core/broker/broker.h"

#include <set>

#include "core/broker/admin.h"
#include "core/broker/name_bindings.h"
#include "core/cluster/former_peers_call.h"
#include "core/cluster/metrics.h"
#include "core/cluster/pace_monitor.h"
#include "core/cluster/settings.h"
#include "core/cluster/upgrade_gate.h"
#include "core/directory/holder_record.h"
#include "core/edge/sessions/settings.h"
#include "core/log/journal/scrubber.h"
#include "core/transit/relay/settings.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

const Error kNotEnrolled{Code::unavailable, "this broker has not reached etcd yet"};

/// A tenant is shed only once the memory has been used, so the buffers that one burst can fill must fit beforehand.
Settings with_buffers_within_memory(Settings settings) {
  const std::uint64_t share = settings[setting::memory_limit] / 8;
  if (share == 0) return settings;
  for (const auto* buffer :
       {&setting::edge_backlog_bytes, &setting::catch_up_buffer_bytes, &setting::replay_cache_bytes})
    settings[*buffer] = std::min(settings[*buffer], share);
  return settings;
}

Member with_drill(Member self, std::uint64_t mark) {
  self.drill = mark;
  return self;
}

/// Whether a peer's frame is one of the frequent kinds that concern the shard only if they go to its mailbox.
bool is_routine(Bytes frame) {
  using enum wire::PeerType;
  const auto type = static_cast<wire::PeerType>(frame.front());
  return type == batch || type == fence || type == entries || type == append || type == progress || type == probe ||
         type == delivered || type == heartbeat;
}

}  // namespace

struct Broker::Parts {
  /// When one thread's turns are due. Whole turns use transit's.
  struct Schedule {
    Instant next_housekeeping, next_turn, ticked;
  };

  static constexpr int kMostPasses = 4;

  Parts(BrokerOptions options, Network& network, Disk& disk, Store& store, Instant now)
      : context{.settings = with_buffers_within_memory(options.settings),
                .clock = {.started = now,
                          .now = now,
                          .factor = {options.settings[setting::linger], 1.0 * options.settings[setting::idle_work]}},
                .tenants = {.operator_hash = std::move(options.operator_hash),
                            .failback_delay = options.settings[setting::failback_delay],
                            .least_share_to_shed = options.least_share_to_shed,
                            .read_memory = std::move(options.read_memory),
                            .claim_generators = ClaimGenerators(options.seed)},
                .telemetry = {.clock = context.clock,
                              .listener = std::move(options.notice),
                              .audit = AuditTrail(std::move(options.audit))},
                .random = std::mt19937_64(options.seed),
                .workers = *options.workers,
                .work_clock = options.work_clock,
                .read_boot_clock = std::move(options.read_boot_clock),
                .read_time_of_day = std::move(options.read_time_of_day),
                .lock = options.lock},
        own_name(options.self.name),
        own_peer_address(options.self.peer_address),
        network(network),
        peers(context, network),
        journal(context, disk, /*secret=*/options.seed),
        scrubber(context, disk, journal),
        refuse_etcd(std::exchange(options.runtime.on_foreign_etcd, [this] { call_former_peers(); })),
        directory(
            context, store, peers, journal, options.self.name, std::move(options.runtime), [this] { return names(); },
            [this](const Membership& listed) { return membership_watcher.wanted_move(listed); }),
        membership_watcher(context, directory, with_drill(std::move(options.self), options.drill),
                           std::move(options.founders), &network),
        placements(context.clock, context.cluster, directory),
        add_to_report(std::move(options.add_to_report)),
        back_up(std::move(options.back_up)),
        inspect_directory(std::move(options.inspect_directory)),
        check_gateway(std::move(options.check_gateway)),
        transit{.next_housekeeping = now} {
    membership_watcher.owner = {
        .last_enrolment = [this] { return directory.lifetime().last_enrolment(); },
        .folder =
            [this] {
              // A folder that has never held the name, such as a restored copy, has not been displaced.
              const std::uint64_t folder = directory.lifetime().folder();
              return folder == directory.local_copy().header().recorded_folder ? folder : 0;
            },
        .on_enrolled =
            [this](Enrolment enrolment) {
              enrolment.broker = own_name;
              directory.local_copy().set_enrolment(enrolment);
            },
        .on_replaced =
            [this](const Member& holder) {
              directory.lifetime().stop_as_replaced("the one at " + holder.client_address);
            },
        .on_enrolment_lost = [this](std::string_view why) { directory.lifetime().restart_broker(why); },
        .is_directory_being_rebuilt = [this] { return directory.rebuild() != nullptr; },
        .is_linked = [this](BrokerId broker) { return static_cast<bool>(peers.reach_by_any_path(broker)); }};
    peers.identities().on_displaced = [this](BrokerId) { directory.lifetime().step_aside(); };
    peers.identities().on_replaced = [this](BrokerId told_by) {
      directory.lifetime().stop_as_replaced("one that " + context.cluster.name_of(told_by) + " knows of");
    };
  }

  /// The directory's entries for the names in this broker's logs, once all of those have been read.
  std::optional<directory::Entries> names() {
    if (roles) roles->front_end.withdraw_invitations();
    if (roles) return bindings_in(roles->logs, context.cluster.membership, directory.local_copy());
    return found.empty() ? std::optional(directory::Entries{}) : std::nullopt;
  }

  void load_seals(std::uint64_t copy_id) {
    std::vector<LogId> logs;
    for (const auto& [log, local_log] : found) logs.push_back(log);
    directory::LocalCopy& local = directory.local_copy();
    local.end_restoring(copy_id, std::move(logs));
    services.seals = {local.header().broken_seals, std::bind_front(&directory::LocalCopy::set_broken_seals, &local)};
  }

  Membership stored_membership() {
    const auto& values = directory.local_copy().values();
    const auto saved = values.find(Membership::kKey);
    if (saved == values.end()) return {};
    return decode_directory_value<Membership>(saved->second.bytes).value_or(Membership{});
  }

  /// A folder at another address may be a copy, on which an upgrade is being tried while its original runs.
  void close_upgrade_gate() {
    Membership membership = stored_membership();
    const BrokerId id = membership.find(own_name);
    if (id != kNoBroker && membership[id].peer_address == own_peer_address)
      upgrade_gate.emplace(context, network, std::move(membership), own_name);
  }

  void call_former_peers() {
    if (!former_peers_call) former_peers_call.emplace(context, network, stored_membership(), own_name);
  }

  HolderProbe* probe_on(ConnectionId connection) {
    if (upgrade_gate) return upgrade_gate->call_on(connection);
    if (membership_watcher.probe().owns(connection)) return &membership_watcher.probe();
    if (!former_peers_call) return nullptr;
    for (HolderProbe& call : former_peers_call->calls())
      if (call.owns(connection)) return &call;
    return nullptr;
  }

  /// Delivers the messages between this broker's own roles, and returns whether there were any.
  bool deliver_loopback() {
    loopback.clear();
    peers.take_loopback(loopback);
    for (Bytes frames = loopback.view(), frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      roles->on_peer_frame(peers.self(), frame);
    return !loopback.empty();
  }

  void begin_housekeeping_if_due(Schedule& schedule) {
    TurnClock& clock = context.clock;
    clock.housekeeping = clock.now >= schedule.next_housekeeping;
    if (clock.housekeeping) schedule.next_housekeeping = clock.now + context.settings[setting::heartbeat];
  }

  void work_on_directory() {
    directory.work();
    if (former_peers_call && former_peers_call->is_over()) refuse_etcd();
    membership_watcher.work();
    if (roles) holder_record.work();
  }

  /// This comes before anything that may dial, or the first greeting would say that the disk is full.
  void describe_self() {
    peers.gossip().set_spare_bytes(journal.spare_bytes());
    peers.gossip().set_disk_health(journal.disk_health());
    if (context.clock.housekeeping) judge_pace();
  }

  /// Runs streams and relays until they have nothing more to tell each other, or the turn is getting long.
  void run_transit() {
    if (context.clock.housekeeping) {
      loopback.release_spare();
      peers.shrink_loopback();
    }
    deliver_loopback();
    for (int pass = 1;; ++pass) {
      roles->work_in_transit();
      context.clock.housekeeping = false;
      if (!deliver_loopback()) return;
      if (pass == kMostPasses) return context.clock.wake_at(context.clock.now);
    }
  }

  void work_on_disk() {
    // Until this broker has enrolled, its data folder may yet turn out to be another cluster's.
    if (roles) journal.test_idle_disk();
    if (roles) scrubber.work();
    journal.work();
  }

  void take_transit_turn() {
    begin_housekeeping_if_due(transit);
    describe_self();
    peers.work();
    run_transit();
    work_on_disk();
  }

  void take_shard_turn() {
    begin_housekeeping_if_due(shard);
    work_on_directory();
    if (context.clock.housekeeping) mark_writer.work(directory.generation());
    roles->work_on_groups();
    roles->work();
    roles->edge.end_turn();
    TurnClock& clock = context.clock;
    if (clock.is_hurrying() && clock.factor.value() > 0) clock.wake_at(clock.now + waits::turn);
  }

  void take_whole_turn() {
    transit.next_housekeeping = std::min(transit.next_housekeeping, shard.next_housekeeping);
    begin_housekeeping_if_due(transit);
    shard.next_housekeeping = transit.next_housekeeping;
    if (roles) describe_self();
    work_on_directory();
    peers.work();
    if (roles && context.clock.housekeeping) mark_writer.work(directory.generation());
    if (roles) run_all_roles();
    context.clock.housekeeping = false;
    if (roles) roles->edge.end_turn();
    work_on_disk();
  }

  /// Events go to the disk and to other brokers before the edge and the rest begin their work.
  void run_all_roles() {
    const bool is_housekeeping = context.clock.housekeeping;
    roles->work_on_groups();
    run_transit();
    network.send_to_peers();
    journal.work();

    context.clock.housekeeping = is_housekeeping;
    for (int pass = 1;; ++pass) {
      roles->work();
      context.clock.housekeeping = false;
      if (!deliver_loopback()) return;
      if (pass == kMostPasses) return context.clock.wake_at(context.clock.now);
      run_transit();
    }
  }

  void judge_pace() {
    PeerGossip& gossip = peers.gossip();
    std::vector<PaceMonitor::Peer> others;
    for (const BrokerId peer : gossip.peers_heard()) others.push_back({gossip.pace_of(peer), gossip.disk_of(peer)});
    const Pace before = gossip.pace_of(context.cluster.self),
               after = pace_monitor.judge(journal.disk_health(), journal.unflushed_bytes(), others);
    gossip.set_pace(after);
    if (after.gives_up_everything() && !before.gives_up_everything())
      for (const BrokerId peer : gossip.peers_heard()) peers.disconnect(peers.reach(peer), "this broker is too slow");
    if (after.cause != before.cause && after.gives_up_streams())
      context.telemetry.notice("broker_became_slow",
                               after.gives_up_lanes() ? "for want of processor time" : "for its disk");
    else if (after.cause != before.cause)
      context.telemetry.notice("broker_keeps_up", "its roles may return");
  }

  Context context;
  const std::string own_name, own_peer_address;
  Network& network;
  Peers peers;
  Journal journal;
  Scrubber scrubber;
  std::function<void()> refuse_etcd;  ///< The runtime's on_foreign_etcd. It waits for `former_peers_call`.
  std::optional<FormerPeersCall> former_peers_call;
  std::optional<UpgradeGate> upgrade_gate;
  directory::Guard directory;
  MembershipWatcher membership_watcher;
  directory::HolderRecord holder_record{context, directory, membership_watcher, peers.incarnation()};
  Placements placements;
  LogServices services{context, peers, placements, journal, directory};
  MarkWriter mark_writer{context, directory, placements, [this] { return roles->logs.saved_offsets_of_led(); },
                         [this](const MarkWriter::Offsets& marks) { roles->logs.give_to_keepers(marks); }};
  PaceMonitor pace_monitor{{context.settings[setting::heartbeat_timeout], context.settings[setting::slow_disk],
                            context.settings[setting::failback_delay]}};
  bool is_stopping = false;
  bool has_last_entries = false;  ///< It has appended entries on stopping, which must be flushed.
  AddToReport add_to_report;
  decltype(BrokerOptions::back_up) back_up;
  InspectDirectory inspect_directory;
  CheckGateway check_gateway;

  Logs::Found found;
  std::optional<Roles> roles;               ///< Set once this broker is in the membership.
  std::atomic<const Edge*> edge = nullptr;  ///< That of `roles`, for signal handlers on any thread.
  /// Clients that connected before that. Each is refused when its first frame arrives, because under TLS nothing can be
  /// sent to it sooner.
  std::set<ConnectionId> too_early;
  Schedule transit, shard;
  /// The part of the clock that is the shard's, while a turn of transit has interrupted it.
  struct {
    Instant next_turn;
    bool housekeeping = false;
  } interrupted;
  Instant shard_late_since = kNever;
  Journal::Mark awaited_by_shard = 0;
  std::uint64_t notices_before_turn = 0;
  bool has_news_for_shard = false;
  /// Whether this turn may have brought anything but heartbeats, and whether it has brought one.
  bool may_have_news = true, has_heartbeat = false;
  Buffer loopback;
};

Broker::Broker(BrokerOptions options, Network& network, Disk& disk, Store& store, Instant now)
    : parts_(std::make_unique<Parts>(std::move(options), network, disk, store, now)) {
  parts_->journal.load([&](const Record& record, Location location) {
    if (record.log == directory::LocalCopy::kLog) return parts_->directory.local_copy().restore(record, location);
    std::unique_ptr<LocalLog>& local_log = parts_->found[record.log];
    if (!local_log) local_log = std::make_unique<LocalLog>(parts_->journal, record.log, PublisherTable().placeholder());
    local_log->restore(record, location);
  });
  const Enrolment& enrolment = parts_->directory.local_copy().header().enrolment;
  const std::string& owner = enrolment.broker;
  if (!owner.empty() && owner != parts_->own_name)
    throw ForeignJournal("belongs to the broker " + owner + ", and this is " + parts_->own_name);
  if (owner.empty() && enrolment.cluster != 0 && !parts_->directory.lifetime().runtime().does_label_name_us)
    throw ForeignJournal(
        "has lost its label, and nothing else says whose it is; if it is this broker's, write the line \"broker " +
        parts_->own_name + "\" to its file \"label\"");
  for (auto& [log, local_log] : parts_->found) local_log->end_restoring();
  parts_->load_seals(disk.copy_id());
  for (const Remains& remains : parts_->journal.take_remains()) {
    if (remains.log == directory::LocalCopy::kLog) continue;
    const auto named = parts_->found.find(remains.log);
    const bool fits = named != parts_->found.end() && named->second->note_remains(remains);
    if (fits || !remains.was_written_whole || remains.are_fields_certain) continue;
    for (auto& [log, local_log] : parts_->found) local_log->note_ruin(remains.at);
  }
  if (parts_->directory.lifetime().runtime().has_earlier_format) parts_->close_upgrade_gate();
}

Broker::~Broker() = default;

bool Broker::is_serving() const { return parts_->roles.has_value(); }

bool Broker::may_take_transit_turn(Instant now) {
  Parts& parts = *parts_;
  // A pause of the whole process makes the shard late too, so the time counts from when transit sees that.
  if (now >= parts.shard.next_turn) parts.shard_late_since = std::min(parts.shard_late_since, now);
  const Duration patience = parts.context.settings[setting::heartbeat_timeout] / 4;
  return !parts.roles->mailbox.is_full() && now - patience < parts.shard_late_since;
}

void Broker::begin_turn(Turn turn, Instant now, double slowdown, Duration time_at_work) {
  Parts& parts = *parts_;
  TurnClock& clock = parts.context.clock;
  WEIR_CHECK(turn == Turn::whole || parts.roles);
  parts.context.turn = turn;
  if (turn == Turn::transit) {
    parts.interrupted = {clock.next_turn, std::exchange(clock.housekeeping, false)};
    parts.notices_before_turn = parts.context.telemetry.notices.count();
    std::swap(clock.ticked, parts.transit.ticked);
  } else {
    parts.shard.next_turn = now;
    parts.awaited_by_shard = std::numeric_limits<Journal::Mark>::max();  // A flush may end during this turn.
    if (parts.roles) parts.roles->flows.replay_allowance.begin_turn();
  }
  clock.begin_turn(now, slowdown);
  if (turn == Turn::shard) return;
  const Instant housekeeping = parts.transit.next_housekeeping;
  if (now > housekeeping) parts.peers.detector().discount_own_delay(now - housekeeping);
  if (parts.roles) parts.pace_monitor.on_turn(now, parts.transit.next_turn, time_at_work, slowdown);
  if (parts.roles) parts.roles->relay_flows.replay_allowance.begin_turn();
  parts.may_have_news = true;
  parts.has_heartbeat = false;
}

Duration Broker::wait(Duration row) const { return parts_->context.clock.wait(row); }

void Broker::note_only_input() { parts_->may_have_news = false; }

Instant Broker::end_turn() {
  Parts& parts = *parts_;
  Context& context = parts.context;
  const Instant due = work();
  context.clock.housekeeping = false;
  (context.turn == Turn::shard ? parts.shard : parts.transit).next_turn = due;
  if (context.turn != Turn::transit) {
    parts.shard_late_since = kNever;
    parts.awaited_by_shard = parts.journal.written();
    return due;
  }
  // Whatever is rare enough for a notice, such as the failure of a link, is worth a turn of the shard.
  parts.has_news_for_shard |=
      !parts.roles->mailbox.empty() || context.telemetry.notices.count() != parts.notices_before_turn;
  context.turn = Turn::shard;
  context.clock.next_turn = parts.interrupted.next_turn;
  context.clock.housekeeping = parts.interrupted.housekeeping;
  std::swap(context.clock.ticked, parts.transit.ticked);
  return due;
}

Instant Broker::work() {
  Parts& parts = *parts_;
  Context& context = parts.context;
  const Turn turn = context.turn;
  if (parts.directory.lifetime().must_restart()) return kNever;
  if (parts.upgrade_gate && !parts.upgrade_gate->try_to_open())
    return context.clock.now + context.settings[setting::heartbeat];
  parts.upgrade_gate.reset();
  if (parts.roles && turn != Turn::transit) parts.roles->mailbox.deliver(parts.peers);
  if (parts.is_stopping) {
    if (parts.has_last_entries && turn != Turn::shard) parts.journal.work();
    if (parts.roles && turn != Turn::transit) parts.mark_writer.work(parts.directory.generation());
    parts.peers.send_held();
    return std::min(context.clock.next_turn, context.clock.now + context.settings[setting::heartbeat]);
  }
  // A relay sends its children's progress with its heartbeats.
  if (turn != Turn::shard && parts.has_heartbeat && !parts.may_have_news &&
      context.clock.now < parts.transit.next_turn && parts.roles && parts.roles->relays.empty())
    return parts.transit.next_turn;
  if (!parts.roles && parts.membership_watcher.enrolled()) {
    parts.roles.emplace(parts.services, parts.network, parts.directory, parts.membership_watcher,
                        std::move(parts.found), std::bind_front(&Broker::answer, this), parts.inspect_directory,
                        parts.check_gateway);
    parts.roles->back_up = parts.back_up;
    parts.edge = &parts.roles->edge;
  }
  if (turn == Turn::shard) {
    parts.take_shard_turn();
    return std::min(context.clock.next_turn, parts.shard.next_housekeeping);
  }
  if (turn == Turn::transit)
    parts.take_transit_turn();
  else
    parts.take_whole_turn();
  parts.peers.send_held();
  return std::min(context.clock.next_turn, parts.transit.next_housekeeping);
}

bool Broker::take_news_for_shard() { return std::exchange(parts_->has_news_for_shard, false); }

std::optional<Suspect> Broker::suspect(std::size_t worker) const {
  const Edge* edge = parts_->edge;
  return edge ? edge->suspect(worker) : std::nullopt;
}

std::uint64_t Broker::filter_progress(std::size_t worker) const {
  const Edge* edge = parts_->edge;
  return edge ? edge->filter_progress(worker) : 0;
}

void Broker::begin_stopping() {
  parts_->is_stopping = true;
  parts_->has_last_entries = parts_->roles && parts_->roles->edge.write_last_entries();
  parts_->mark_writer.hurry();
}

bool Broker::is_ready_to_stop() const {
  if (parts_->has_last_entries && parts_->journal.unflushed_bytes() > 0) return false;
  return !parts_->roles || parts_->mark_writer.is_up_to_date();
}

void Broker::announce_stop() { parts_->peers.announce_stop(); }

void Broker::count_idle_connections(std::string_view tenant, std::size_t connections) {
  Accounts& accounts = parts_->context.tenants.accounts;
  Account* const account = accounts.named(tenant);
  if (!account) return;
  account->here.connections += connections;
  account->here.connections -= std::exchange(account->idle_connections, connections);
  accounts.has_unreported_usage = true;
}

std::uint64_t Broker::incarnation() const { return parts_->peers.incarnation(); }

void Broker::on_accepted(ConnectionId connection, Port port) {
  parts_->may_have_news = true;
  if (parts_->roles && port == Port::peer) {
    parts_->peers.on_accepted(connection);
  } else if (parts_->roles) {
    parts_->roles->front_end.on_accepted(connection);
  } else if (port == Port::peer) {
    parts_->network.close(connection);
  } else {
    parts_->too_early.insert(connection);
  }
}

void Broker::on_frame(ConnectionId connection, Bytes frame) {
  parts_->context.clock.count_work(1);
  const bool is_heartbeat = frame.starts_with(static_cast<char>(wire::PeerType::heartbeat)) &&
                            parts_->peers.links().connections.contains(connection);
  parts_->has_heartbeat |= is_heartbeat;
  parts_->may_have_news |= !is_heartbeat;
  if (HolderProbe* probe = parts_->probe_on(connection)) {
    parts_->has_news_for_shard = true;
    return probe->on_frame(frame);
  }
  if (!parts_->too_early.empty() && parts_->too_early.erase(connection)) {
    wire::write(parts_->network.output(connection), wire::Ended{0, kNotEnrolled.code, kNotEnrolled.message});
    return parts_->network.close(connection);
  }
  if (!parts_->roles || parts_->directory.lifetime().must_restart()) return;
  if (!parts_->peers.owns(connection)) return parts_->roles->front_end.on_frame(connection, frame);
  parts_->has_news_for_shard |= !is_routine(frame);
  if (const Link link = parts_->peers.on_frame(connection, frame)) parts_->roles->on_peer_frame(link, frame);
}

bool Broker::is_for_transit(ConnectionId connection, Bytes frame) const {
  return parts_->roles && parts_->roles->front_end.is_for_transit(connection, frame);
}

void Broker::on_closed(ConnectionId connection) {
  parts_->may_have_news = true;
  parts_->has_news_for_shard |= parts_->context.turn == Turn::transit;
  if (HolderProbe* probe = parts_->probe_on(connection)) return probe->on_closed();
  if (parts_->too_early.erase(connection) || !parts_->roles) return;
  if (parts_->peers.owns(connection)) return parts_->peers.on_closed(connection);
  parts_->roles->front_end.on_closed(connection);
}

void Broker::on_flushed(std::uint64_t token) {
  parts_->may_have_news = true;
  parts_->has_news_for_shard |= parts_->journal.flushed() < parts_->awaited_by_shard;
  parts_->journal.on_flushed(token);
}

void Broker::ask(std::string_view json, std::function<void(std::string)> reply) { answer({}, json, std::move(reply)); }

void Broker::answer(const Caller& caller, std::string_view json, std::function<void(std::string)> reply) {
  answer_operator(caller, json, parts_->directory, parts_->membership_watcher,
                  parts_->roles ? &*parts_->roles : nullptr, parts_->add_to_report, std::move(reply));
}

void Broker::issue_rank(std::function<void(Result<std::uint64_t>)> done) {
  if (!parts_->roles) return done(kNotEnrolled);
  parts_->roles->rank_issuer.request(std::move(done));
}

void Broker::authenticate(std::string credential, std::function<void(Result<Rights>)> done) {
  if (!parts_->context.tenants.is_secure()) return done(Rights{true, true, true, true});
  if (!parts_->roles) return done(kNotEnrolled);
  const auto on_checked = [&context = parts_->context, hash = hash_of(credential),
                           done = std::move(done)](Result<Account*> account) {
    const Error error = account ? context.tenants.check_record(**account, context.clock.now) : account.error();
    if (error.code != Code::ok) return done(error);
    const Tenant& tenant = (*account)->tenant;
    if (tenant.terms_of(hash).has_expired(context.read_time_of_day())) return done(kCredentialExpired);
    done(tenant.terms_of(hash).scope.limit(tenant.rights));
  };
  parts_->roles->front_end.tenants()->check(std::move(credential), on_checked);
}

}  // namespace weir
