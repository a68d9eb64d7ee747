#include "core/broker/broker.h"

#include <set>

#include "core/broker/admin.h"
#include "core/broker/name_bindings.h"
#include "core/cluster/former_peers_call.h"
#include "core/cluster/metrics.h"
#include "core/cluster/settings.h"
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

}  // namespace

struct Broker::Parts {
  Parts(BrokerOptions options, Network& network, Disk& disk, Store& store, Instant now)
      : context{.settings = with_buffers_within_memory(options.settings),
                .clock = {.started = now, .now = now},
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
                .read_time_of_day = std::move(options.read_time_of_day)},
        own_name(options.self.name),
        network(network),
        peers(context, network),
        journal(context, disk, /*secret=*/options.seed),
        scrubber(context, disk, journal),
        refuse_etcd(std::exchange(options.runtime.on_foreign_etcd, [this] { call_former_peers(); })),
        directory(
            context, store, peers, journal, options.self.name, std::move(options.runtime), [this] { return names(); },
            [this](const Membership& listed) { return membership_watcher.wanted_move(listed); }),
        membership_watcher(context, directory, std::move(options.self), std::move(options.founders), &network),
        placements(context.clock, context.cluster, directory),
        add_to_report(std::move(options.add_to_report)),
        inspect_directory(std::move(options.inspect_directory)),
        check_gateway(std::move(options.check_gateway)),
        next_housekeeping(now) {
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

  void call_former_peers() {
    if (former_peers_call) return;
    const auto& values = directory.local_copy().values();
    const auto saved = values.find(Membership::kKey);
    const auto membership =
        saved == values.end() ? std::nullopt : decode_directory_value<Membership>(saved->second.bytes);
    former_peers_call.emplace(context, network, membership.value_or(Membership{}), own_name);
  }

  HolderProbe* probe_on(ConnectionId connection) {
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

  /// Events go to the disk and to other brokers before the edge and the rest begin their work.
  void run_roles() {
    constexpr int kMostPasses = 4;
    roles->work_in_transit();
    const bool is_housekeeping = std::exchange(context.clock.housekeeping, false);
    if (is_housekeeping) {
      loopback.release_spare();
      peers.shrink_loopback();
    }
    if (deliver_loopback()) roles->work_in_transit();  // A stream may have sent events to a relay here.
    network.send_to_peers();
    journal.work();

    bool has_news = deliver_loopback();
    context.clock.housekeeping = is_housekeeping;
    for (int pass = 1;; ++pass) {
      roles->work();
      context.clock.housekeeping = false;
      has_news |= deliver_loopback();
      if (!std::exchange(has_news, false)) return;
      if (pass == kMostPasses) return context.clock.wake_at(context.clock.now);
      roles->work_in_transit();
    }
  }

  Context context;
  const std::string own_name;
  Network& network;
  Peers peers;
  Journal journal;
  Scrubber scrubber;
  std::function<void()> refuse_etcd;  ///< The runtime's on_foreign_etcd. It waits for `former_peers_call`.
  std::optional<FormerPeersCall> former_peers_call;
  directory::Guard directory;
  MembershipWatcher membership_watcher;
  directory::HolderRecord holder_record{context, directory, membership_watcher, peers.incarnation()};
  Placements placements;
  LogServices services{context, peers, placements, journal, directory};
  MarkWriter mark_writer{context, directory, placements, [this] { return roles->logs.saved_offsets_of_led(); },
                         [this](const MarkWriter::Offsets& marks) { roles->logs.give_to_keepers(marks); }};
  bool is_stopping = false;
  bool has_last_entries = false;  ///< It has appended entries on stopping, which must be flushed.
  AddToReport add_to_report;
  InspectDirectory inspect_directory;
  CheckGateway check_gateway;

  Logs::Found found;
  std::optional<Roles> roles;               ///< Set once this broker is in the membership.
  std::atomic<const Edge*> edge = nullptr;  ///< That of `roles`, for signal handlers on any thread.
  /// Clients that connected before that. Each is refused when its first frame arrives, because under TLS nothing can be
  /// sent to it sooner.
  std::set<ConnectionId> too_early;
  Instant next_housekeeping, next_turn;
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
  for (const Remains& remains : parts_->journal.take_remains()) {
    if (remains.log == directory::LocalCopy::kLog) continue;
    const auto named = parts_->found.find(remains.log);
    const bool fits = named != parts_->found.end() && named->second->note_remains(remains);
    if (fits || !remains.was_written_whole || remains.are_fields_certain) continue;
    for (auto& [log, local_log] : parts_->found) local_log->note_ruin(remains.at);
  }
}

Broker::~Broker() = default;

void Broker::begin_turn(Instant now, double slowdown) {
  Context& context = parts_->context;
  context.clock.now = now;
  context.clock.slowdown = slowdown;
  if (now > parts_->next_housekeeping) parts_->peers.detector().discount_own_delay(now - parts_->next_housekeeping);
  context.clock.next_turn = kNever;
  parts_->may_have_news = true;
  parts_->has_heartbeat = false;
  if (parts_->roles) parts_->roles->flows.replay_allowance.begin_turn();
}

void Broker::note_only_input() { parts_->may_have_news = false; }

Instant Broker::end_turn() {
  Parts& parts = *parts_;
  Context& context = parts.context;
  if (parts.directory.lifetime().must_restart()) return kNever;
  if (parts.is_stopping) {
    if (parts.has_last_entries) parts.journal.work();
    if (parts.roles) parts.mark_writer.work(parts.directory.generation());
    return context.clock.now + context.settings[setting::heartbeat];
  }
  // A relay sends its children's progress with its heartbeats.
  if (parts.has_heartbeat && !parts.may_have_news && context.clock.now < parts.next_turn && parts.roles &&
      parts.roles->relays.empty())
    return parts.next_turn;
  if (!parts.roles && parts.membership_watcher.enrolled()) {
    parts.roles.emplace(parts.services, parts.network, parts.directory, parts.membership_watcher,
                        std::move(parts.found), std::bind_front(&Broker::answer, this), parts.inspect_directory,
                        parts.check_gateway);
    parts.edge = &parts.roles->edge;
  }
  context.clock.housekeeping = context.clock.now >= parts.next_housekeeping;
  if (context.clock.housekeeping) parts.next_housekeeping = context.clock.now + context.settings[setting::heartbeat];
  // This comes before anything that may dial, or the first greeting would say that the disk is full.
  if (parts.roles) parts.peers.gossip().set_spare_bytes(parts.journal.spare_bytes());
  if (parts.roles) parts.peers.gossip().set_disk_health(parts.journal.disk_health());
  parts.directory.work();
  if (parts.former_peers_call && parts.former_peers_call->is_over()) parts.refuse_etcd();
  parts.membership_watcher.work();
  if (parts.roles) parts.holder_record.work();
  parts.peers.work();
  if (parts.roles && context.clock.housekeeping) parts.mark_writer.work(parts.directory.generation());

  if (parts.roles) parts.run_roles();
  context.clock.housekeeping = false;
  if (parts.roles) parts.roles->edge.end_turn();
  // Until this broker has enrolled, its data folder may yet turn out to be another cluster's.
  if (parts.roles) parts.journal.test_idle_disk();
  if (parts.roles) parts.scrubber.work();
  parts.journal.work();
  parts.next_turn = std::min(context.clock.next_turn, parts.next_housekeeping);
  return parts.next_turn;
}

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
  parts_->has_last_entries = parts_->roles && parts_->roles->edge.end_all_loads();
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
  const bool is_heartbeat = frame.starts_with(static_cast<char>(wire::PeerType::heartbeat)) &&
                            parts_->peers.links().connections.contains(connection);
  parts_->has_heartbeat |= is_heartbeat;
  parts_->may_have_news |= !is_heartbeat;
  if (HolderProbe* probe = parts_->probe_on(connection)) return probe->on_frame(frame);
  if (!parts_->too_early.empty() && parts_->too_early.erase(connection)) {
    wire::write(parts_->network.output(connection), wire::Ended{0, kNotEnrolled.code, kNotEnrolled.message});
    return parts_->network.close(connection);
  }
  if (!parts_->roles || parts_->directory.lifetime().must_restart()) return;
  if (!parts_->peers.owns(connection)) return parts_->roles->front_end.on_frame(connection, frame);
  if (const Link link = parts_->peers.on_frame(connection, frame)) parts_->roles->on_peer_frame(link, frame);
}

void Broker::on_closed(ConnectionId connection) {
  parts_->may_have_news = true;
  if (HolderProbe* probe = parts_->probe_on(connection)) return probe->on_closed();
  if (parts_->too_early.erase(connection) || !parts_->roles) return;
  if (parts_->peers.owns(connection)) return parts_->peers.on_closed(connection);
  parts_->roles->front_end.on_closed(connection);
}

void Broker::on_flushed(std::uint64_t token) {
  parts_->may_have_news = true;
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
  parts_->roles->front_end.tenants()->check(std::move(credential), [done = std::move(done)](Result<Account*> account) {
    if (!account) return done(account.error());
    done((*account)->tenant.rights);
  });
}

}  // namespace weir
