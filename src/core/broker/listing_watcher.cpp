#include "core/broker/listing_watcher.h"

#include <fmt/format.h>

#include "core/cluster/routine_interval.h"
#include "core/cluster/settings.h"
#include "core/directory/listed.h"
#include "ports/name_keys.h"

namespace weir {

std::string listed_key(LogId log) { return fmt::format("{}{}", kListedKeys, raw(log)); }

/// A watch would have every broker read every log's key singly.
void ListingWatcher::work() {
  const NameListing& listing = context_.listing;
  if (listing.has_all_sessions() && listing.has_all_publishers()) return;
  if (is_polling_ || directory_.rebuild() || !context_.clock.due(next_poll_)) return;
  is_polling_ = true;
  directory_.list_unchecked(std::string(kListedKeys), [this](const auto& keys, bool) { on_keys(keys); });
}

/// The membership is read after the keys, since a primary sets `names_lost_in` before it writes its key. That read also
/// shows that the keys came from this cluster's etcd.
void ListingWatcher::on_keys(const directory::Guard::Revisions& keys) {
  keys_ = keys;
  const bool has_groups = !context_.listing.has_all_sessions() && awaited(/*streams=*/false).empty();
  const bool has_streams = !context_.listing.has_all_publishers() && awaited(/*streams=*/true).empty();
  if (!has_groups && !has_streams) return end_poll();
  // A stream is recovered before it is listed, and no new publisher may get its IDs without knowing of that.
  directory_.catch_up(std::string(kStreamKeys), [this](bool reached) {
    if (!reached) return end_poll();
    read_membership();
  });
}

void ListingWatcher::read_membership() {
  membership_watcher_.refresh([this](bool reached) {
    NameListing& listing = context_.listing;
    if (reached && awaited(/*streams=*/false).empty()) listing.groups_listed_in = listing.generation;
    if (reached && awaited(/*streams=*/true).empty()) listing.streams_listed_in = listing.generation;
    end_poll();
  });
}

void ListingWatcher::end_poll() {
  is_polling_ = false;
  next_poll_ =
      context_.clock.now + routine_interval(context_.cluster.membership, context_.settings[setting::heartbeat]);
  context_.clock.wake_at(next_poll_);
}

std::vector<std::string> ListingWatcher::awaited(bool streams) const {
  const Membership& membership = context_.cluster.membership;
  std::vector<std::string> names;
  for (std::uint32_t number = 0; number < membership.log_count(); ++number) {
    const LogId log{number};
    if (membership.is_stream(log) != streams) continue;
    const auto key = keys_.find(listed_key(log));
    const std::uint64_t listed_in = key == keys_.end() ? 0 : generation_of(key->second);
    if (std::max(listed_in, membership.first_generation_of(log)) < context_.listing.generation)
      names.push_back(membership.name_of(log));
  }
  return names;
}

void ListingWatcher::add_to(Findings& findings) const {
  const auto add = [&](std::string_view what, const std::vector<std::string>& logs) {
    findings.problems.push_back(
        logs.empty() ? fmt::format("new {} wait until it has read the rebuilt etcd", what)
                     : fmt::format("new {} wait for the names in {}, since etcd has been rebuilt; if those logs do not "
                                   "go on by themselves, see weir recover --all",
                                   what, directory::listed(logs)));
  };
  if (!context_.listing.has_all_sessions()) add("sessions", awaited(/*streams=*/false));
  if (!context_.listing.has_all_publishers()) add("publishers", awaited(/*streams=*/true));
}

}  // namespace weir
