#include "core/broker/logs.h"

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {

Logs::Logs(LogServices& services, Network& network, MembershipWatcher& membership_watcher, Edge& edge, Found found)
    : services_(services),
      network_(network),
      membership_watcher_(membership_watcher),
      edge_(edge),
      found_(std::move(found)) {}

Replica* Logs::replica(LogId log) {
  const Membership& membership = services_.context.cluster.membership;
  if (raw(log) >= membership.log_count()) return nullptr;
  std::unique_ptr<Replica>& replica = replicas_[log];
  if (replica) return replica.get();
  std::unique_ptr<StateMachine> machine;
  if (membership.is_stream(log))
    machine = std::make_unique<PublisherTable>();
  else
    machine = std::make_unique<SessionTable>();
  auto local_log = found_.extract(log);
  replica = std::make_unique<Replica>(services_, log, local_log ? std::move(local_log.mapped()) : nullptr,
                                      std::move(machine), [this, log](bool leading) { on_leading(log, leading); });
  return replica.get();
}

/// Creates replicas for the logs that are on our disk, and for those that we may have to start. If any other log comes
/// to involve this broker, its holders send a message, which creates its replica.
void Logs::create_own_replicas() {
  const Context& context = services_.context;
  for (; logs_considered_ < context.cluster.membership.log_count(); ++logs_considered_) {
    const LogId log{logs_considered_};
    std::vector<BrokerId> founders = context.cluster.layout.holders(log);
    founders.resize(std::min(founders.size(), kPossibleFounders));
    if (found_.contains(log) || std::ranges::count(founders, context.cluster.self)) replica(log);
  }
}

/// Used when the directory does not answer. It sends our placement to some of the log's likely holders, and any that
/// knows a newer one replies with that.
void Logs::ask_holders(LogId log) {
  constexpr std::size_t kAsked = 3;
  if (raw(log) >= services_.context.cluster.membership.log_count()) return;
  std::size_t asked = 0;
  for (const BrokerId holder : services_.context.cluster.layout.holders(log)) {
    if (holder == services_.context.cluster.self) continue;
    if (const Link link = services_.peers.reach(holder))
      services_.peers.send(link, replication::PlacementUpdate{log, services_.placements.of(log)});
    if (!services_.peers.detector().is_down(holder) && ++asked == kAsked) return;
  }
}

/// What tenants have in the log moves between their usage here and their usage elsewhere.
void Logs::on_leading(LogId log, bool leading) {
  Context& context = services_.context;
  Accounts& accounts = context.tenants.accounts;
  const auto recount = [&] {
    if (!accounts.empty()) edge_.count_usage();
    for (auto& [name, account] : accounts) {
      account.here.publishers = 0;
      for (const auto& [id, stream] : streams_)
        account.here.publishers +=
            stream.stream_writer.publisher_table().usage_of(name, account.tenant.deletions).names;
    }
  };
  const Duration timeout = context.settings[setting::heartbeat_timeout];
  accounts.unsettle(context.clock.now, timeout);
  accounts.has_moved_a_log = true;
  if (leading) accounts.double_counted_until = context.clock.now + 2 * timeout;
  recount();
  std::vector<std::pair<Account*, Usage>> before;
  for (auto& [name, account] : accounts) before.emplace_back(&account, account.usage_here());
  start_or_stop_serving(log, leading);
  recount();
  for (const auto& [account, usage] : before) account->note_moved_usage(usage);
}

void Logs::start_or_stop_serving(LogId log, bool leading) {
  Replica& replica = *replicas_.at(log);
  WEIR_CHECK(leading != (streams_.contains(log) || edge_.groups().contains(log)));
  if (!services_.context.cluster.membership.is_stream(log)) {
    if (leading) return edge_.lead(replica);
    return edge_.stop_leading(log);
  }
  if (leading)
    streams_.try_emplace(log, services_, network_, membership_watcher_, replica);
  else
    streams_.erase(log);
}

MarkWriter::Offsets Logs::saved_offsets_of_led() const {
  MarkWriter::Offsets offsets;
  for (const auto& [log, replica] : replicas_)
    if (replica->is_leading()) offsets[log] = std::max(replica->local_log().saved(), replica->placement().saved);
  return offsets;
}

void Logs::give_to_keepers(const MarkWriter::Offsets& marks) {
  for (const auto& [log, replica] : replicas_)
    if (replica->is_leading() && marks.contains(log))
      replica->mark_keepers().give(std::min(marks.at(log), replica->committed()));
}

void Logs::keep_warm_backups() {
  for (const auto& [log, replica] : replicas_) {
    if (services_.context.cluster.membership.is_stream(log) || replica->is_leading()) continue;
    using enum WarmBackup::Need;
    WarmBackup::Situation situation{replica->expects_handover() ? after_a_handover : some_day,
                                    replica->placement().primary, services_.peers.incarnation()};
    if (replica->learner() != kNoBroker) {
      situation.need = at_once;
      situation.partner = replica->learner();
    }
    if (replica->is_trusted())
      edge_.warm_backups().keep(log, static_cast<SessionTable&>(replica->state_machine()), situation);
    else
      edge_.warm_backups().drop(log);
  }
}

void Logs::work() {
  create_own_replicas();
  for (auto& [log, stream] : streams_) stream.stream_writer.work();
  for (const auto& [log, replica] : replicas_) replica->work();
  for (auto& [log, stream] : streams_) {
    if (services_.context.clock.housekeeping) stream.stream_sender.set_trim_limit(stream.query_server.trim_limit());
    stream.stream_sender.work();
    stream.query_server.work();
  }
  keep_warm_backups();
  if (!services_.context.clock.housekeeping) return;
  for (const LogId log : services_.placements.take_unanswered()) ask_holders(log);
  std::erase_if(replicas_, [this](const auto& held) {
    if (!held.second->is_finished()) return false;
    WEIR_CHECK(!streams_.contains(held.first) && !edge_.groups().contains(held.first));  // They refer to the replica.
    held.second->local_log().discard();  // A damaged disk can leave entries that lead to no head.
    return true;
  });
}

}  // namespace weir
