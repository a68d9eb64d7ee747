// What a broker does until an operator has founded its cluster. founding.h has the operator's side.

#include "core/directory/guard.h"
#include "protocol/directory_value.h"

namespace weir::directory {

/// This is done again after each interruption, which begins a new poll, since etcd may have lost the record. If it has
/// lost the membership too, the broker must enrol afresh.
void Guard::record_empty_disk() {
  if (!std::exchange(has_reported_no_cluster_, true)) context_.telemetry.notice("awaiting_init", kNoCluster);
  if (!is_enrolled() || state_ != State::checking || empty_disk_poll_ == poll_.number()) return;
  empty_disk_poll_ = poll_.number();
  const auto finish = [this](const Store::Answer& answer) {
    if (!answer.reached) empty_disk_poll_ = 0;
  };
  store_.get(Membership::kKey, required(), validated([=, this](const Store::Answer& answer) {
               if (!answer.reached || !awaits_founding()) return finish(answer);
               const auto membership = decode_directory_value<Membership>(value_from(0, answer.value).bytes);
               if (!membership || membership->identity != context_.cluster.membership.identity)
                 return restart_broker("etcd lost its data before the cluster was founded");
               store_.swap(empty_disk_key(name_), 0, "empty", {answer.newest}, validated(finish));
             }));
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
