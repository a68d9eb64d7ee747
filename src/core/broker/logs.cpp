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
  start_or_stop_serving(log, leading);
  Accounts& accounts = services_.context.tenants.accounts;
  if (!accounts.empty() && !is_stream(log)) edge_.count_usage();
  for (auto& [name, account] : accounts) {
    account.here.publishers = 0;
    for (const auto& [id, stream] : streams_)
      account.here.publishers +=
          stream.stream_writer.publisher_table().usage_of(name, account.tenant.deletions).names();
  }
  accounts.note_leading(log, leading);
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

bool Logs::check_for_restore() {
  if (began_with_none_ && services_.peers.gossip().has_heard_a_sure_timeline) return true;
  const Membership& membership = services_.context.cluster.membership;
  bool is_in_doubt = began_with_none_ || !found_.empty();
  for (const auto& [log, replica] : replicas_) {
    if (!services_.seals.is_intact(log)) {
      is_in_doubt = true;
    } else if (replica->is_trusted() && (!began_with_none_ || membership.is_stream(log))) {
      services_.context.restores.hear_from(replica->state_machine().history(), replica->local_log().saved());
      return true;
    }
  }
  return !is_in_doubt;
}

/// This is done while etcd is awaited. The sessions' replay comes from the streams' primaries, to most of which an edge
/// has no link.
void Logs::prepare_to_lead(SessionTable& table) {
  if (table.size() == 0) return;
  table.compact(services_.context.workers);
  for (std::uint32_t stream = 0; stream < services_.context.cluster.membership.shape.streams; ++stream)
    services_.peers.reach(services_.placements.of(LogId{stream}).primary);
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
      prepare_to_lead(static_cast<SessionTable&>(replica->state_machine()));
    }
    if (replica->is_trusted())
      edge_.warm_backups().keep(log, static_cast<SessionTable&>(replica->state_machine()), situation);
    else
      edge_.warm_backups().drop(log);
  }
}

void Logs::work_on_streams() {
  for (auto& [log, stream] : streams_) stream.stream_writer.work();
  for (const auto& [log, replica] : replicas_)
    if (is_stream(log)) replica->work();
  for (auto& [log, stream] : streams_) {
    if (services_.context.clock.housekeeping) stream.stream_sender.set_trim_limit(stream.query_server.trim_limit());
    stream.stream_sender.work();
    stream.query_server.work();
  }
}

void Logs::work_on_groups() {
  create_own_replicas();
  for (const auto& [log, replica] : replicas_)
    if (!is_stream(log)) replica->work();
  keep_warm_backups();
  if (!services_.context.clock.housekeeping) return;
  for (const LogId log : services_.placements.take_unanswered()) ask_holders(log);
  drop_finished_replicas();
}

void Logs::drop_finished_replicas() {
  std::erase_if(replicas_, [this](const auto& held) {
    if (!held.second->is_finished()) return false;
    WEIR_CHECK(!streams_.contains(held.first) && !edge_.groups().contains(held.first));  // They refer to the replica.
    held.second->local_log().discard();  // A damaged disk can leave entries that lead to no head.
    return true;
  });
}

}  // namespace weir
