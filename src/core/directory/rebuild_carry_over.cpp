// The last step of a rebuild. If both holders of a log are gone, no broker knows its names, and perhaps none knows its
// placement. What etcd still has of those is the only evidence that they existed, so it is copied to the new
// generation. So are tenants, since the brokers that are left may all have disks from before a revocation,
// and so are the saved marks, which no broker keeps.
//
// One broker does that a page at a time, and records in etcd how far it has got. The others stand by in the order of
// their ids. It does no harm if several work at once.

#include "core/cluster/settings.h"
#include "core/directory/rebuild.h"
#include "ports/name_keys.h"

namespace weir::directory {
namespace {

constexpr std::string_view kCarriedKeys[] = {kGroupKeys,     kHolderKeys,    kListedKeys,
                                             kPublisherKeys, kSavedMarkKeys, kDeletedSessionKeys,
                                             kSessionKeys,   kStreamKeys,    kTenantKeys};
static_assert(std::ranges::is_sorted(kCarriedKeys));
/// All those keys sort between these two.
constexpr const char* kFirst = "groups";
constexpr const char* kEnd = "tenants0";
constexpr const char* kProgressKey = "carried-to";

bool is_carried(std::string_view key) {
  return std::ranges::any_of(kCarriedKeys, [key](std::string_view prefix) { return key.starts_with(prefix); });
}

}  // namespace

/// Takes one step. It is called only when everything that was queued has been written.
void Rebuild::carry_over(const Membership& membership, std::function<void()> when_done) {
  if (attempt_->carried_to == kEnd) return when_done();
  const auto self = std::ranges::find(membership.members, name_, &Member::name);
  const auto rank = std::ranges::count(membership.members.begin(), self, false, &Member::retired);
  const std::string progress_key = prefix_of(attempt_->generation) + kProgressKey;
  get(progress_key, [=, this](const Store::Answer& progress) {
    Attempt& attempt = *attempt_;
    const std::string carried_to = progress.value.revision != 0 ? progress.value.bytes : kFirst;
    if (attempt.carried_to > carried_to) {
      return swap(progress_key, progress.value.revision, attempt.carried_to, [this](const Store::Answer& answer) {
        if (answer.swapped) carry_page_after(answer.value.bytes);
      });
    }
    if (std::exchange(attempt.others_carried_to, carried_to) != carried_to)
      attempt.carry_at = context_.clock.now + rank * context_.settings[setting::heartbeat];
    if (context_.clock.now >= attempt.carry_at) carry_page_after(carried_to);
  });
}

void Rebuild::carry_page_after(const std::string& key) {
  const std::uint64_t old = attempt_->generation - 1;
  const std::string prefix = prefix_of(old);
  ++attempt_->in_flight;
  store_.list(prefix + key, prefix + kEnd, [=, this, weak = std::weak_ptr(attempt_)](const Store::Page& page) {
    const std::shared_ptr<Attempt> attempt = weak.lock();
    if (!attempt) return;
    --attempt->in_flight;
    if (!page.reached) return;
    for (const auto& [stored_key, stored] : page.values)
      if (std::string name = stored_key.substr(prefix.size()); is_carried(name))
        attempt->uncarried.emplace_back(std::move(name), value_from(old, stored));
    attempt->carried_to = page.has_more && !page.values.empty() ? page.values.back().first.substr(prefix.size()) : kEnd;
    next_root_read_ = {};
  });
}

/// For an old value whose revision is the higher. After etcd has lost writes, that may be one that a broker wrote
/// before it had noticed, so it must not displace what a broker knows.
bool Rebuild::should_carry(const Entries::value_type& old, const Directory::Value& present) const {
  return present.revision == 0 || (attempt_->was_etcd_intact() && present.bytes != old.second.bytes);
}

}  // namespace weir::directory
