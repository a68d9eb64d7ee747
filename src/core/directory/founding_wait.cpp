#include "core/directory/founding_wait.h"

#include "protocol/directory_value.h"

namespace weir::directory {

/// This is done again after each interruption, which begins a new poll, since etcd may have lost the record. If it has
/// lost the membership too, the broker must enrol afresh.
void FoundingWait::record_empty_disk(std::uint64_t poll) {
  if (!std::exchange(has_reported_no_cluster_, true)) context_.telemetry.notice("awaiting_init", kNoCluster);
  if (!etcd_.is_enrolled() || etcd_.state() != EtcdState::State::checking || empty_disk_poll_ == poll) return;
  empty_disk_poll_ = poll;
  const auto finish = [this](const Store::Answer& answer) {
    if (!answer.reached) empty_disk_poll_ = 0;
  };
  store_.get(Membership::kKey, etcd_.required(), etcd_.validated([=, this](const Store::Answer& answer) {
    if (!answer.reached || !awaits_founding()) return finish(answer);
    const auto membership = decode_directory_value<Membership>(value_from(0, answer.value).bytes);
    if (!membership || membership->identity != context_.cluster.membership.identity)
      return lifetime_.restart_broker("etcd lost its data before the cluster was founded");
    store_.swap(empty_disk_key(lifetime_.name()), 0, "empty", {answer.newest}, etcd_.validated(finish));
  }));
}

}  // namespace weir::directory
