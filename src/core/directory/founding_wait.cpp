#include "core/directory/founding_wait.h"

#include "core/directory/latest_starts.h"
#include "protocol/directory_value.h"

namespace weir::directory {

/// This is done again after each interruption, which begins a new poll, since etcd may have lost the record. If it has
/// lost the membership too, the broker must enrol afresh.
void FoundingWait::record_empty_disk(std::uint64_t poll) {
  if (!std::exchange(has_reported_no_cluster_, true)) context_.telemetry.notice("awaiting_init", kNoCluster);
  excuse_from_rebuild();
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

/// The cluster may not be new, and the few brokers that still have their disks then wait to hear from this one.
void FoundingWait::excuse_from_rebuild() {
  static constexpr Duration kInterval = 3s;
  if (context_.clock.now < looked_for_rebuild_at_ + kInterval) return;
  looked_for_rebuild_at_ = context_.clock.now;
  store_.get(LatestStarts::kKey, {}, [this](const Store::Answer& answer) {
    if (!answer.reached || answer.value.revision == 0 || !awaits_founding()) return;
    const std::string key = compared_key(0, lifetime_.name());
    store_.get(key, {}, [this, key](const Store::Answer& own) {
      if (own.reached && own.value.revision == 0) store_.swap(key, 0, kIsExcused, {}, [](const Store::Answer&) {});
    });
  });
}

}  // namespace weir::directory
