#include "core/broker/binding_audit.h"

#include <fmt/format.h>

#include "core/broker/clients/deleted_ranks.h"
#include "core/broker/clients/name_binding.h"
#include "core/broker/listing_watcher.h"
#include "core/broker/name_bindings.h"
#include "core/cluster/settings.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

/// Few enough that a failover's own requests do not queue behind them for long.
constexpr std::size_t kMostInFlight = 64;

std::string_view name_in(std::string_view key) { return key.substr(key.find('/') + 1); }

/// In a secure cluster, the session's name begins with "TENANT/".
std::string tombstones_key(std::string_view session, bool is_secure) {
  const std::string_view tenant = session.substr(0, is_secure ? session.find('/') : 0);
  return DeletedRanks::key_of(tenant, session).replace(0, kDeletedRankKeys.size(), kDeletedSessionKeys);
}

/// A session group that was reset may have gone on from an older copy, with names that have been made again elsewhere.
Directory::Revision reset_of_group(const Replica& replica, const Membership& membership) {
  return membership.is_stream(replica.id()) ? 0 : replica.placement().reset_revision;
}

}  // namespace

void BindingAudit::work() {
  if (directory_.rebuild()) return;
  for (const auto& [log, replica] : logs_.replicas()) {
    if (!replica->is_leading()) continue;
    if (directory_.generation() > 0 || reset_of_group(*replica, context_.cluster.membership) != 0) advance(*replica);
  }
  if (context_.clock.housekeeping)
    std::erase_if(passes_, [this](const auto& pass) { return !logs_.replicas().contains(pass.first); });
}

void BindingAudit::advance(Replica& replica) {
  std::shared_ptr<Pass>& pass = passes_[replica.id()];
  if (!pass || pass->epoch != replica.placement().epoch || pass->generation != directory_.generation())
    pass = std::make_shared<Pass>(Pass{replica.placement().epoch, directory_.generation()});
  if (generation_of(pass->key_revision) == pass->generation &&
      pass->key_revision >= reset_of_group(replica, context_.cluster.membership))
    return replica.clear_doubt_about_names();
  if (!context_.clock.due(pass->resume_at)) return;
  if (pass->in_flight == 0 && pass->unchecked.empty()) take_step(replica, pass);
  offer_names(replica, pass);
}

void BindingAudit::take_step(Replica& replica, const std::shared_ptr<Pass>& pass) {
  const LogId log = replica.id();
  const auto note_key = [&](Step next) {
    return [pass, done = expect(pass, next)](const Directory::Answer& answer) {
      if (answer.reached) pass->key_revision = answer.value.revision;
      done(answer.reached);
    };
  };
  switch (pass->step) {
    case Step::read_streams:
      // Replica::record_resets() may not know of every stream's recoveries yet.
      if (replica.are_names_in_doubt() && context_.cluster.membership.is_stream(log))
        return directory_.catch_up(std::string(kStreamKeys), expect(pass, Step::read_key));
      [[fallthrough]];
    case Step::read_key:
      return directory_.get(listed_key(log), note_key(Step::read_placement));
    case Step::read_placement:
      return placements_.read(log, expect(pass, Step::offer_names));
    case Step::offer_names:
      // A primary that was deposed before the rebuild lacks the names that its successor made.
      if (placements_.of(log).epoch != pass->epoch) return;
      pass->unchecked = bindings_in(replica, context_.cluster.membership, replica.placement().reset_count);
      std::erase_if(pass->unchecked, [&](const Name& name) {
        return generation_of(name.second.revision) >= pass->generation &&
               name.second.revision >= reset_of_group(replica, context_.cluster.membership);
      });
      pass->step = Step::report_loss;
      return context_.clock.wake_at(context_.clock.now);
    case Step::report_loss:
      // The BreakAnnouncer must first say that names are lost, or one of them could be taken for a new one.
      if (context_.restores.has_unreported_loss(log, replica.state_machine().history())) return;
      if (has_lost_names(replica, *pass))
        return membership_watcher_.set_names_lost_in(pass->generation, expect(pass, Step::write_key));
      [[fallthrough]];
    case Step::write_key:
      return directory_.swap(listed_key(log), pass->key_revision, "listed", note_key(Step::write_key));
  }
}

BindingAudit::Done BindingAudit::expect(const std::shared_ptr<Pass>& pass, Step next) {
  ++in_flight_;
  ++pass->in_flight;
  return [this, pass, next](bool has_succeeded) {
    --in_flight_;
    --pass->in_flight;
    context_.clock.wake_at(context_.clock.now);
    if (has_succeeded)
      pass->step = next;
    else
      pass->resume_at = context_.clock.now + context_.settings[setting::heartbeat];
  };
}

void BindingAudit::offer_names(const Replica& replica, const std::shared_ptr<Pass>& pass) {
  const LogId log = replica.id();
  const bool may_have_tombstones = replica.are_names_in_doubt() && !context_.cluster.membership.is_stream(log);
  const auto is_current = [this, log, pass] { return passes_.contains(log) && passes_.at(log) == pass; };
  while (!pass->unchecked.empty() && in_flight_ < kMostInFlight) {
    const Name name = std::move(pass->unchecked.back());
    pass->unchecked.pop_back();
    if (!is_still_held(log, name)) continue;
    const Done done = [pass, name, finish = expect(pass, pass->step)](bool is_settled) {
      if (!is_settled) pass->unchecked.push_back(name);
      finish(is_settled);
    };
    directory_.put_back(name.first, name.second, [=, this](const Directory::Answer& binding) {
      if (!is_current() || !on_answer(log, name, binding)) return done(false);
      if (binding.value.revision == 0 && name.second.revision != 0 && !context_.cluster.membership.is_stream(log) &&
          is_still_held(log, name))
        return bind_anew(log, name, [=](bool is_settled) { done(is_settled && is_current()); });
      if (!may_have_tombstones) return done(true);
      directory_.get(
          tombstones_key(name_in(name.first), context_.tenants.is_secure()),
          [=, this](const Directory::Answer& answer) { done(is_current() && on_tombstones(log, name, answer)); });
    });
  }
}

/// The session was deleted, and has returned with an older copy of its group. Without a binding no other broker could
/// find it, or would keep its name from being used again.
void BindingAudit::bind_anew(LogId log, const Name& name, Done done) {
  directory_.swap(name.first, 0, name.second.bytes, [=, this](const Directory::Answer& answer) {
    if (answer.swapped && edge_.groups().contains(log))
      edge_.release_if_unused(log, std::string(name_in(name.first)), answer.value.revision);
    if (answer.swapped) context_.telemetry.notice("name_bound_again", name.first);
    done(answer.swapped);
  });
}

/// Once a group has been restarted from nothing, only etcd has the names of the sessions that it had.
bool BindingAudit::has_lost_names(const Replica& replica, const Pass& pass) const {
  const Membership& membership = context_.cluster.membership;
  const std::uint64_t listed_in =
      std::max(generation_of(pass.key_revision), membership.first_generation_of(replica.id()));
  // Version 0.1.0 founded some groups with a count of one. A real reset skips many epochs.
  const Placement& placement = replica.placement();
  const bool was_reset = placement.reset_count > 0 && placement.epoch > kEpochsSkippedByForce;
  return !membership.is_stream(replica.id()) && was_reset && placement.reset_revision >= membership.names_cleared_at &&
         listed_in < context_.listing.lost_writes_in;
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
  if (!answer.reached) return false;
  // A binding of this generation is never put back. If it is missing, it has been deleted.
  if (answer.value.revision < name.second.revision)
    return generation_of(name.second.revision) >= directory_.generation();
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
  const auto is_later = [&](const auto& tombstone) { return tombstone.name == session && tombstone.binding > binding; };
  // A record that does not know its binding cannot be shown to be the older.
  if (!deleted || binding == 0 || std::ranges::none_of(deleted->tombstones, is_later)) return true;
  if (!edge_.groups().at(log).is_accepting()) return false;
  edge_.give_up(log, session);
  edge_.release_if_unused(log, session, binding);
  context_.telemetry.notice("name_given_up", fmt::format("{} in {}, since it has been made again and deleted",
                                                         name.first, context_.cluster.membership.name_of(log)));
  return true;
}

}  // namespace weir
