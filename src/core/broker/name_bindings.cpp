#include "core/broker/name_bindings.h"

#include "core/broker/clients/name_binding.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

/// Returns a count below the placement's if the copy may be from before the log was last restarted from nothing. Its
/// sessions were lost then, and only a binding with a lower count tells their owners so.
std::uint32_t reset_count_of(LogId log, Offset head, const Membership& membership, const directory::LocalCopy& known) {
  const auto found = known.values().find(Placements::key_of(membership, log));
  if (found == known.values().end()) return 0;
  const Placement placement = decode_directory_value<Placement>(found->second.bytes).value_or(Placement{});
  const bool may_predate_reset = placement.reset_count > 0 && epoch_of(head) + kEpochsSkippedByForce <= placement.epoch;
  return placement.reset_count - may_predate_reset;
}

}  // namespace

directory::Entries bindings_in(const Replica& replica, const Membership& membership, std::uint32_t reset_count) {
  directory::Entries bindings;
  const std::string binding = encode_directory_value(NameBinding{replica.id(), reset_count});
  if (membership.is_stream(replica.id())) {
    // A publisher gets a second record only if its first was given up for lost, which takes a rebuild or a recovery.
    for (const auto& [name, publisher] : static_cast<const PublisherTable&>(replica.state_machine()).publishers())
      if (!publisher.has_moved_away())
        bindings.push_back({key_of(wire::Role::publisher, name), {binding, 1 + publisher.resets_before()}});
  } else {
    // An old copy may have a session that has since been deleted and made again in another group. The revision tells
    // which is the later.
    for (const auto& [number, session] : static_cast<const SessionTable&>(replica.state_machine()).sessions())
      bindings.push_back({key_of(wire::Role::subscriber, session.name), {binding, session.binding}});
  }
  return bindings;
}

std::optional<directory::Entries> bindings_in(const Logs& logs, const Membership& membership,
                                              const directory::LocalCopy& known) {
  if (!logs.has_replicas_for_all_found()) return std::nullopt;
  directory::Entries bindings;
  for (const auto& [log, replica] : logs.replicas()) {
    const std::uint32_t reset_count = reset_count_of(log, replica->local_log().head(), membership, known);
    std::ranges::move(bindings_in(*replica, membership, reset_count), std::back_inserter(bindings));
  }
  return bindings;
}

}  // namespace weir
