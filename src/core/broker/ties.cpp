#include "core/broker/ties.h"

#include "ports/name_keys.h"

namespace weir {
namespace {

std::uint32_t era_of(LogId log, const Roster& roster, const directory::LocalCopy& known) {
  const auto found = known.values().find(Placements::key_of(roster, log));
  if (found == known.values().end()) return 0;
  return decoded<Placement>(found->second.bytes).value_or(Placement{}).era;
}

}  // namespace

std::string key_of(wire::Role role, std::string_view name) {
  return std::string(role == wire::Role::publisher ? kPublisherKeys : kSessionKeys).append(name);
}

std::optional<directory::Entries> ties_in(const Logs& logs, const Roster& roster, const directory::LocalCopy& known) {
  if (!logs.has_taken_up_all()) return std::nullopt;
  directory::Entries ties;
  for (const auto& [log, replica] : logs.replicas()) {
    const std::string tie = encoded(Tie{log, era_of(log, roster, known)});
    if (roster.is_stream(log)) {
      // A publisher stays in one stream for life, so any revision will do.
      for (const auto& [name, publisher] : static_cast<const Ledger&>(replica->machine()).publishers())
        ties.push_back({key_of(wire::Role::publisher, name), {tie, 1}});
    } else {
      // An old copy may have a session that has since been deleted and made again in another group. The revision tells
      // which is the later.
      for (const auto& [number, session] : static_cast<const Registry&>(replica->machine()).sessions())
        ties.push_back({key_of(wire::Role::subscriber, session.name), {tie, session.tie}});
    }
  }
  return ties;
}

}  // namespace weir
