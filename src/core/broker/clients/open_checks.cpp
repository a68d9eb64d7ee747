#include "core/broker/clients/open_checks.h"

#include "core/tenant/credential.h"
#include "protocol/event_key.h"

namespace weir {
namespace {

bool is_printable(char letter) { return letter > ' ' && letter < 0x7f; }

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= wire::kMaxNameBytes && std::ranges::all_of(name, is_printable);
}

/// An administrator may delete TENANT/NAME, but not even an administrator may open it. So a name that the sender has
/// had open is its own.
bool is_deleting_by_tenant(const Account& account, const wire::Open& open) {
  return open.erase && !open.resuming && !open.is_own_name && account.tenant.rights.administer &&
         open.name.find('/') != open.name.npos;
}

}  // namespace

/// The limit on a name's length does not count the tenant's name before it.
bool has_valid_name(const Account* account, const wire::Open& open) {
  if (is_valid_name(open.name)) return true;
  if (!account || !is_deleting_by_tenant(*account, open)) return false;
  const std::size_t slash = open.name.find('/');
  return is_tenant_name(open.name.substr(0, slash)) && is_valid_name(open.name.substr(slash + 1));
}

Error check_options(const wire::Open& open, Duration time_limit) {
  // The stream forgets such a name with its IDs, so subscribers would take a second use of it for repeats.
  if (open.is_generated != (open.role == wire::Role::publisher && wire::is_generated_publisher(open.name)))
    return {Code::invalid_name, "only generated names are pub~ and 12 digits, and they cannot be used again"};
  if (open.sequence.size() > kMaxAttributeNameBytes)
    return {Code::invalid_request, "the name of the sequence attribute is too long"};
  if (open.sequence_epoch != 0 && open.sequence.empty())
    return {Code::invalid_request, "a sequence epoch needs the name of the sequence attribute"};
  if (open.key_ttl_ms != 0 && (open.key.empty() || open.key_ttl_ms > wire::kMaxKeyTtlMs))
    return {Code::invalid_request, "a time to live needs a key, and may be at most 3,650 days"};
  if ((open.takes_leaves || open.conflate_ms > 0) && !open.wants_sources)
    return {Code::invalid_request, "leaves and conflation need wants_sources"};
  const Duration conflate = open.conflate_ms * 1ms;
  if (conflate > 1h) return {Code::invalid_request, "conflate may be at most an hour"};
  // The streams keep everything for as long as an event waits to be conflated.
  if (conflate > time_limit && open.is_first_of_a_session())
    return {Code::invalid_request,
            "conflate may be at most the session's time limit, which is " + std::to_string(time_limit / 1ms) + " ms"};
  if (open.replayed_changes > wire::kMaxReplayedChanges)
    return {Code::invalid_request, "a replay may begin with at most 256 filters"};
  if (open.replayed_changes > 0 && open.mode == wire::OpenMode::resume)
    return {Code::invalid_request, "only a new session can replay the past"};
  if (open.from_publisher.size() > wire::kMaxQualifiedNameBytes)
    return {Code::invalid_request, "the ID to replay from is too long"};
  if (open.from_publisher.empty() != (open.from_number == 0) || !std::ranges::all_of(open.from_publisher, is_printable))
    return {Code::invalid_request, std::string(wire::kMalformedStart)};
  return wire::check_key_attributes(open.key);
}

Result<std::string> cluster_name(const Account& account, const wire::Open& open) {
  const Rights& rights = account.tenant.rights;
  if (open.role == wire::Role::publisher) {
    if (!rights.publish) return Error{Code::forbidden, account.name + " has no right to publish"};
    return account.publisher_name(open.name);
  }
  if (is_deleting_by_tenant(account, open)) return std::string(open.name);
  if (!rights.subscribe) return Error{Code::forbidden, account.name + " has no right to subscribe"};
  return account.session_name(open.name);
}

}  // namespace weir
