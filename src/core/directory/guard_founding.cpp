// How the guard founds a cluster. Brokers with empty disks cannot tell a new cluster from one that has lost those disks
// and etcd's. So the first root is written only when every founder has answered as a broker of the new membership. One
// that has data never does, and begins a rebuild of its own cluster instead.

#include <fmt/format.h>

#include "core/directory/guard.h"
#include "protocol/directory_value.h"

namespace weir::directory {

/// It is left to the witnesses, since every founder links to those anyway, and to a broker that an operator has asked.
bool Guard::may_found() const {
  return is_founding_ && is_enrolled() && (witnesses_.includes(context_.cluster.self) || !founding_without_.empty());
}

std::vector<BrokerId> Guard::absent_founders() const {
  std::vector<BrokerId> absent = members_yet_to_reply();
  std::erase_if(absent,
                [this](BrokerId id) { return founding_without_.contains(context_.cluster.membership[id].name); });
  return absent;
}

void Guard::found(const RootCheck& check) {
  const Root root{context_.cluster.membership.identity, 0, true, ideal_witnesses(context_.cluster.membership)};
  store_.swap(Root::kKey, 0, encode_directory_value(root), required(), expect_root(check));
}

std::string Guard::trouble_with_founding() const {
  if (!poll_.is_overdue()) return {};
  std::string text =
      "etcd holds no cluster, and too few brokers answer to found one: every founder must, with an empty disk";
  const std::vector<std::string> absent = may_found() ? names_of(absent_founders()) : std::vector<std::string>{};
  if (absent.empty()) return text;
  return fmt::format(
      "{}; there is no reply from {} (start them; only if they have no data that matters, leave them out with weir "
      "rebuild-etcd --without)",
      text, listed(absent));
}

/// A broker may have saved a cluster's identity and nothing else, if power failed while that was being founded. If all
/// are like that, nobody could finish a rebuild. So such a broker goes on as an empty one. That is safe, because any
/// founder that has more prevents a new cluster.
bool Guard::on_empty_etcd() {
  if (runtime_.cluster || local_.values().contains(Membership::kKey)) return true;
  if (is_enrolled()) {
    restart_broker("etcd lost its data before this broker had used it");
    return false;
  }
  const bool has_logs = !names_();
  if (has_logs) return true;
  local_.forget_cluster();
  confirmed_at_root_ = 0;
  tell_peers();
  rebuild_.reset();
  enter(State::starting);
  return false;
}

}  // namespace weir::directory
