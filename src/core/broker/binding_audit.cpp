#include "core/broker/binding_audit.h"

#include <fmt/format.h>

#include "core/broker/clients/deleted_sessions.h"
#include "core/broker/clients/name_binding.h"
#include "core/broker/name_bindings.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

/// Few enough that a failover's own requests do not queue behind them for long.
constexpr std::size_t kMostInFlight = 64;
/// Another log that comes back may take a name from one here, and only a further pass shows that.
constexpr Duration kBetweenPasses = 600s;

std::string_view name_in(std::string_view key) { return key.substr(key.find('/') + 1); }

}  // namespace

void BindingAudit::work() {
  if (context_.names_listed_in == 0 || directory_.rebuild()) return;
  for (const auto& [log, replica] : logs_.replicas())
    if (replica->is_leading()) advance(*replica);
  if (context_.clock.housekeeping)
    std::erase_if(passes_, [this](const auto& pass) { return !logs_.replicas().contains(pass.first); });
}

void BindingAudit::advance(Replica& replica) {
  const LogId log = replica.id();
  const Placement& placement = replica.placement();
  const std::uint64_t generation = directory_.generation();
  std::shared_ptr<Pass>& pass = passes_[log];
  if (!pass || pass->epoch != placement.epoch || pass->generation != generation ||
      (pass->unchecked.empty() && context_.clock.now >= pass->expires_at)) {
    pass = std::make_shared<Pass>(Pass{placement.epoch, generation, context_.clock.now + kBetweenPasses,
                                       bindings_in(replica, context_.cluster.membership, placement.reset_count)});
    std::erase_if(pass->unchecked,
                  [=](const Name& name) { return name.second.revision >= directory::revision_of(generation, 0); });
    pass->needs_placements = replica.are_names_in_doubt() && context_.cluster.membership.is_stream(log);
  }
  if (pass->needs_placements && context_.clock.due(pass->resume_at)) read_placements(pass);
  while (!pass->unchecked.empty() && in_flight_ < kMostInFlight && context_.clock.due(pass->resume_at)) {
    const Name name = std::move(pass->unchecked.back());
    pass->unchecked.pop_back();
    if (!is_still_held(log, name)) continue;
    ++in_flight_;
    ++pass->in_flight;
    const std::weak_ptr weak = pass;
    offer(log, name, weak, [this, name, weak](bool is_settled) {
      --in_flight_;
      context_.clock.wake_at(context_.clock.now);
      const std::shared_ptr<Pass> asker = weak.lock();
      if (!asker) return;
      --asker->in_flight;
      if (is_settled) return;
      asker->unchecked.push_back(name);
      asker->resume_at = context_.clock.now + context_.settings.heartbeat;
    });
  }
  if (!pass->unchecked.empty() || pass->in_flight > 0 || pass->needs_placements) return;
  pass->unchecked.shrink_to_fit();
  replica.clear_doubt_about_names();
}

/// A tombstone is written before its binding is deleted. So it must be read after the binding, or both could be missed.
void BindingAudit::offer(LogId log, const Name& name, const std::weak_ptr<Pass>& pass,
                         const std::function<void(bool)>& done) {
  directory_.put_back(name.first, name.second, [=, this](const Directory::Answer& binding) {
    if (pass.expired() || !on_answer(log, name, binding)) return done(false);
    if (context_.cluster.membership.is_stream(log) || !is_still_held(log, name)) return done(true);
    directory_.get(
        DeletedSessions::key_of(name_in(name.first), context_.tenants.is_secure()),
        [=, this](const Directory::Answer& answer) { done(!pass.expired() && on_tombstones(log, name, answer)); });
  });
}

void BindingAudit::read_placements(const std::shared_ptr<Pass>& pass) {
  pass->needs_placements = false;
  ++pass->in_flight;
  directory_.catch_up(std::string(kStreamKeys), [this, pass](bool reached) {
    --pass->in_flight;
    pass->needs_placements = !reached;
    if (!reached) pass->resume_at = context_.clock.now + context_.settings.heartbeat;
    context_.clock.wake_at(context_.clock.now);
  });
}

bool BindingAudit::is_still_held(LogId log, const Name& name) const {
  if (const auto stream = logs_.streams().find(log); stream != logs_.streams().end())
    return stream->second.stream_writer.knows(name_in(name.first));
  const auto group = edge_.groups().find(log);
  if (group == edge_.groups().end()) return false;
  const SessionTable::Session* record = group->second.session_table().find(name_in(name.first));
  return record && record->binding == name.second.revision;
}

bool BindingAudit::on_answer(LogId log, const Name& name, const Directory::Answer& answer) {
  if (!is_still_held(log, name)) return true;
  if (!answer.reached || answer.value.revision < name.second.revision) return false;
  if (answer.swapped) context_.telemetry.notice("name_bound_again", name.first);
  const auto stored = decode_directory_value<NameBinding>(answer.value.bytes);
  if (!stored || stored->log == log || answer.value.revision == name.second.revision) return true;

  if (const auto stream = logs_.streams().find(log); stream != logs_.streams().end()) {
    if (!stream->second.stream_writer.is_accepting()) return false;
    stream->second.stream_writer.give_up(name_in(name.first));
  } else {
    if (!edge_.groups().at(log).is_accepting()) return false;
    edge_.give_up(log, name_in(name.first));
  }
  context_.telemetry.notice("name_given_up", fmt::format("{} in {}, since it has been made again elsewhere", name.first,
                                                         context_.cluster.membership.name_of(log)));
  return true;
}

bool BindingAudit::on_tombstones(LogId log, const Name& name, const Directory::Answer& answer) {
  if (!is_still_held(log, name)) return true;
  if (!answer.reached) return false;
  const std::string session(name_in(name.first));
  const Directory::Revision binding = name.second.revision;
  const auto deleted = decode_directory_value<DeletedSessions>(answer.value.bytes);
  // A record that does not know its binding cannot be shown to be the older.
  if (!deleted || binding == 0 || deleted->binding_of(session) <= binding) return true;
  if (!edge_.groups().at(log).is_accepting()) return false;
  edge_.give_up(log, session);
  edge_.release_if_unused(log, session, binding);
  context_.telemetry.notice("name_given_up", fmt::format("{} in {}, since it has been made again and deleted",
                                                         name.first, context_.cluster.membership.name_of(log)));
  return true;
}

}  // namespace weir
