#include "tools/etcd_launcher/peer_port.h"

#include <algorithm>

#include "runtime/os/files.h"

namespace weir::launcher {
namespace {

std::filesystem::path mark_of(const Config& config) { return config.data / "member" / "peer-port-closed"; }

}  // namespace

bool is_peer_port_marked_closed(const Config& config) { return !os::is_absent(mark_of(config)); }

bool PeerPortCloser::needs_restart(EtcdApi& api, const Config& config) {
  if (is_done_ || !config.plain_peers || !config.security || !api.is_serving_with_tls(config.self)) return false;
  const std::vector<ListedMember> members = api.members_at(config.self).value_or(std::vector<ListedMember>{});
  const auto entry_of = [&](const Member& member) {
    return std::ranges::find(members, config.url_of(member.peer()), &ListedMember::peer_url);
  };
  const auto ours = entry_of(config.self);
  if (ours == members.end()) return false;
  if (config.has_closed_peer_port) {
    is_done_ = ours->has_closed_peer_port;
    if (!is_done_) api.list_self_as_closed(ours->id);
    return false;
  }
  const auto lets_us_go = [&](const Member& other) {
    const auto theirs = entry_of(other);
    return theirs != members.end() && !theirs->is_learner &&
           (theirs->has_closed_peer_port || config.self.name < other.name) && api.is_serving_with_tls(other);
  };
  // The others will be unable to call this member, so its restart must not forget how to call them.
  return std::ranges::all_of(config.others, lets_us_go) && api.flush_commit_index() &&
         !os::replace_file(mark_of(config), "");
}

}  // namespace weir::launcher
