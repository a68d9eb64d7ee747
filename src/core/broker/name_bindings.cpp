#include "core/broker/name_bindings.h"

#include "core/broker/clients/name_binding.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

std::uint32_t reset_count_of(LogId log, const Membership& membership, const directory::LocalCopy& known) {
  const auto found = known.values().find(Placements::key_of(membership, log));
  if (found == known.values().end()) return 0;
  return decode_directory_value<Placement>(found->second.bytes).value_or(Placement{}).reset_count;
}

}  // namespace

std::optional<directory::Entries> bindings_in(const Logs& logs, const Membership& membership,
                                              const directory::LocalCopy& known) {
  if (!logs.has_replicas_for_all_found()) return std::nullopt;
  directory::Entries bindings;
  for (const auto& [log, replica] : logs.replicas()) {
    const std::string binding = encode_directory_value(NameBinding{log, reset_count_of(log, membership, known)});
    if (membership.is_stream(log)) {
      // A publisher stays in one stream for life, so any revision will do.
      for (const auto& [name, publisher] : static_cast<const PublisherTable&>(replica->state_machine()).publishers())
        bindings.push_back({key_of(wire::Role::publisher, name), {binding, 1}});
    } else {
      // An old copy may have a session that has since been deleted and made again in another group. The revision tells
      // which is the later.
      for (const auto& [number, session] : static_cast<const SessionTable&>(replica->state_machine()).sessions())
        bindings.push_back({key_of(wire::Role::subscriber, session.name), {binding, session.binding}});
    }
  }
  return bindings;
}

}  // namespace weir
