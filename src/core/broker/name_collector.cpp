#include "core/broker/name_collector.h"

#include "core/broker/clients/name_binding.h"
#include "core/tenant/credential.h"

namespace weir {

void NameCollector::work() {
  if (!context_.clock.housekeeping) return;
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
  // Few enough that a failover's own requests do not queue behind them for long.
  constexpr std::size_t kMostVisited = 4096, kMostInFlight = 32;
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
    if (name.starts_with(kPseudonymMark) && deleted != pass->deletions.end() &&
        deleted->second > publisher.last_tenant_deletions)
      names.push_back(name);
  }
  for (const std::string& name : names) collect(pass, name);
}

/// The binding goes first, since nothing would lead to it once the record has gone.
void NameCollector::collect(const std::shared_ptr<Pass>& pass, const std::string& name) {
  ++pass->in_flight;
  const std::string key = key_of(wire::Role::publisher, name);
  directory_.get(key, [=, this](const Directory::Answer& binding) {
    if (!binding.reached || binding.value.bytes.empty()) return finish(*pass, name, binding.reached);
    directory_.swap(key, binding.value.revision, {},
                    [=, this](const Directory::Answer& erased) { finish(*pass, name, erased.swapped); });
  });
}

void NameCollector::finish(Pass& pass, const std::string& name, bool is_unbound) {
  --pass.in_flight;
  const auto stream = logs_.streams().find(pass.stream);
  if (!is_unbound || stream == logs_.streams().end() || !stream->second.stream_writer.drop(name))
    pass.must_repeat = true;
  context_.clock.wake_at(context_.clock.now);
}

}  // namespace weir
