#include "core/broker/name_collector.h"

#include "core/broker/clients/name_binding.h"
#include "core/broker/clients/settings.h"
#include "core/tenant/credential.h"

namespace weir {
namespace {

/// Few enough that a failover's own requests do not queue behind them for long.
constexpr std::size_t kMostInFlight = 32;

}  // namespace

void NameCollector::work() {
  if (!context_.clock.housekeeping) return;
  collect_for_deleted_tenants();
  std::erase_if(sweeps_, [this](const auto& sweep) { return !logs_.streams().contains(sweep.first); });
  for (auto& [log, stream] : logs_.streams()) {
    const Replica& replica = *logs_.replicas().at(log);
    std::shared_ptr<Sweep>& sweep = sweeps_[log];
    if (!sweep || sweep->epoch != replica.placement().epoch)
      sweep = std::make_shared<Sweep>(Sweep{replica.placement().epoch});
    if (sweep->in_flight == 0 && stream.stream_writer.is_accepting()) advance(sweep, replica, stream.stream_writer);
  }
}

void NameCollector::advance(const std::shared_ptr<Sweep>& sweep, const Replica& replica, StreamWriter& writer) {
  constexpr std::size_t kMostVisited = 64;
  const PublisherTable& table = writer.publisher_table();
  auto next = table.generated_names().upper_bound(sweep->last_visited);
  for (std::size_t visited = 0; visited < kMostVisited && sweep->in_flight < kMostInFlight; ++visited, ++next) {
    if (next == table.generated_names().end()) return sweep->last_visited.clear();
    const std::string& name = sweep->last_visited = *next;
    const PublisherTable::Publisher& publisher = *table.find(name);
    if (!publisher.is_deleted) {
      if (publisher.is_disposable()) note_presence(*sweep, writer, name);
      continue;
    }
    sweep->away_since.erase(name);
    // Until the deletion is saved, the next primary may have the name in use.
    if (replica.local_log().trimmed() <= publisher.deleted_after || table.last_values().tables().contains(name))
      continue;
    ++sweep->in_flight;
    collect(replica.id(), name, [sweep](bool) { --sweep->in_flight; });
  }
}

void NameCollector::note_presence(Sweep& sweep, StreamWriter& writer, const std::string& name) {
  if (writer.holder_of(name)) {
    sweep.away_since.erase(name);
    return;
  }
  const Instant since = sweep.away_since.try_emplace(name, context_.clock.now).first->second;
  if (context_.clock.now - since >= context_.settings[setting::unnamed_publisher_limit] && writer.can_erase(name))
    writer.erase(name);
}

void NameCollector::collect_for_deleted_tenants() {
  Deletions deletions;
  for (const auto& [name, account] : context_.tenants.accounts)
    if (account.tenant.deletions > 0) deletions[name] = account.tenant.deletions;
  if (deletions.empty()) return;
  std::erase_if(passes_, [this](const auto& pass) { return !logs_.streams().contains(pass.first); });
  for (const auto& [log, stream] : logs_.streams()) {
    const Replica& replica = *logs_.replicas().at(log);
    if (!stream.stream_writer.is_accepting()) continue;
    std::shared_ptr<Pass>& pass = passes_[log];
    const Epoch epoch = replica.placement().epoch;
    if (!pass || pass->epoch != epoch || (pass->is_over && pass->deletions != deletions))
      pass = std::make_shared<Pass>(Pass{log, epoch, deletions, replica.local_log().head()});
    if (!pass->is_over && pass->in_flight == 0 && replica.local_log().trimmed() >= pass->head)
      advance(pass, stream.stream_writer.publisher_table());
  }
}

void NameCollector::advance(const std::shared_ptr<Pass>& pass, const PublisherTable& table) {
  constexpr std::size_t kMostVisited = 4096;
  auto next = table.publishers().upper_bound(pass->last_visited);
  if (next == table.publishers().end()) {
    pass->is_over = !std::exchange(pass->must_repeat, false);
    return pass->last_visited.clear();
  }
  std::vector<std::string> names;
  for (std::size_t visited = 0;
       next != table.publishers().end() && visited < kMostVisited && names.size() < kMostInFlight; ++next, ++visited) {
    const auto& [name, publisher] = *next;
    pass->last_visited = name;
    // Format 5 did not store `tenant_deletions`. Only one tenant ever opens a pseudonym, so the last will do.
    const auto deleted = pass->deletions.find(publisher.last_tenant);
    if ((name.starts_with(kPseudonymMark) || publisher.is_generated) && deleted != pass->deletions.end() &&
        deleted->second > publisher.last_tenant_deletions)
      names.push_back(name);
  }
  pass->in_flight += names.size();
  for (const std::string& name : names)
    collect(pass->stream, name, [pass](bool has_gone) {
      --pass->in_flight;
      pass->must_repeat |= !has_gone;
    });
}

/// The binding goes first, since nothing would lead to it once the record has gone.
void NameCollector::collect(LogId stream, const std::string& name, std::function<void(bool)> done) {
  const auto finish = [=, this](bool is_unbound) {
    const auto led = logs_.streams().find(stream);
    done(is_unbound && led != logs_.streams().end() && led->second.stream_writer.drop(name));
    context_.clock.wake_at(context_.clock.now);
  };
  const std::string key = key_of(wire::Role::publisher, name);
  directory_.get(key, [=, this](const Directory::Answer& binding) {
    if (!binding.reached || binding.value.bytes.empty()) return finish(binding.reached);
    directory_.swap(key, binding.value.revision, {}, [=](const Directory::Answer& erased) { finish(erased.swapped); });
  });
}

}  // namespace weir
