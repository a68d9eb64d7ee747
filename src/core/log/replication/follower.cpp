#include "core/log/replication/follower.h"

#include "base/check.h"
#include "core/log/settings.h"

namespace weir {

using namespace replication;

Follower::Follower(ReplicaStorage& storage, Link link, const Invite& invite, bool is_same_process, bool has_third_copy)
    : storage_(storage),
      link_(link),
      replication_id_(invite.replication_id),
      proposal_token_(invite.proposal_token),
      is_third_copy_(invite.is_for_third_copy),
      is_source_sealed_(invite.is_sealed),
      next_generation_(invite.next_generation) {
  if (!is_source_sealed_) storage_.break_seal();
  storage_.services().peers.send(
      link_, Accept{storage_.id(), replication_id_, storage_.local_log().head(), is_same_process, has_third_copy});
}

bool Follower::may_have_unlisted_names() const {
  return next_generation_ <= storage_.services().context.names_listed_in;
}

bool Follower::may_take(const Append& append) const {
  return !may_have_unlisted_names() || !storage_.state_machine().adds_a_name(append.body);
}

void Follower::on(const SnapshotPart& part) {
  if (begin_ || part.slices == 0) return storage_.services().peers.disconnect(link_, "it sent a snapshot out of turn");
  if (part.entry_offset != 0) return add_to_tail(part);
  partial_ += part.bytes;
  if (!part.is_whole) return;
  const std::size_t bytes = partial_.size();
  if (!storage_.receive_snapshot(std::exchange(partial_, {})))
    return storage_.services().peers.disconnect(link_, "it sent a malformed snapshot");
  allowance_.on_written(bytes);
  slices_read_ = part.slices;
}

void Follower::add_to_tail(const SnapshotPart& part) {
  if (part.entry_previous >= part.entry_offset || (!tail_.empty() && part.entry_previous < tail_.back().offset))
    return storage_.services().peers.disconnect(link_, "it sent an entry out of turn");
  if (!storage_.state_machine().can_read(part.entry_body))
    return storage_.services().peers.disconnect(link_, "it sent a malformed entry");
  tail_.push_back({part.entry_previous, part.entry_offset, std::string(part.entry_body)});
}

/// What has been read stays in memory until it is flushed, so the source must go no faster than our disk.
void Follower::acknowledge_snapshot() {
  const LogServices& services = storage_.services();
  if (slices_acknowledged_ == slices_read_ || !allowance_.may_write(services.context.settings[setting::unsaved_bytes]))
    return;
  slices_acknowledged_ = slices_read_;
  services.peers.send(link_, SnapshotAck{storage_.id(), replication_id_, slices_read_});
}

bool Follower::expects(const Begin& begin) const {
  if (begin_ || begin.trimmed > begin.saved || begin.saved > begin.head || !is_plausible(begin.head)) return false;
  if (!tail_.empty()) return begin.from_snapshot && tail_.back().offset <= begin.head;
  return begin.from_snapshot || (slices_read_ == 0 && begin.saved <= storage_.local_log().head());
}

void Follower::on(const Begin& begin) {
  begin_ = begin;
  storage_.local_log().trim(begin.trimmed);
  storage_.local_log().note_saved(begin.saved);
  // The tail is written before the snapshot moves the head. Otherwise our copy would for a while hang on entries that
  // only the source has, and losing the source would lose the log.
  for (const Fetched::Entry& entry : std::exchange(tail_, {}))
    storage_.local_log().write_aside(entry.previous, entry.offset, entry.body);
  if (begin.from_snapshot) storage_.install_snapshot(begin.head);
}

void Follower::on(const Append& append) {
  if (!begin_ || append.previous != storage_.local_log().head() || append.offset <= append.previous ||
      append.saved > append.offset || !is_plausible(append.offset))
    return storage_.services().peers.disconnect(link_, "it sent an entry out of turn");
  if (!storage_.state_machine().can_read(append.body))
    return storage_.services().peers.disconnect(link_, "it sent a malformed entry");
  storage_.local_log().note_saved(append.saved);
  storage_.append(append.offset, append.body);
}

void Follower::on(const Probe& probe) {
  if (!begin_ || probe.trimmed > probe.saved || probe.saved > storage_.local_log().head())
    return storage_.services().peers.disconnect(link_, "it sent a probe out of turn");
  round_ = probe.round;
  next_generation_ = std::max(next_generation_, probe.next_generation);
  storage_.local_log().trim(probe.trimmed);
  storage_.local_log().note_saved(probe.saved);
}

bool Follower::is_in_sync() const {
  const LocalLog& local_log = storage_.local_log();
  return in_sync_at_ || (begin_ && local_log.head() >= begin_->head &&
                         (local_log.start() <= begin_->saved || local_log.is_complete()));
}

void Follower::work() {
  if (!begin_) acknowledge_snapshot();
  if (!is_in_sync() || is_third_copy_) return;
  const LogServices& services = storage_.services();
  if (!in_sync_at_) {
    in_sync_at_ = services.journal.written();
    if (is_source_sealed_) storage_.mend_seal();
  }

  // Fetched entries are written after the head, so they may be unflushed although the head is on disk.
  const bool has_tail_on_disk = *in_sync_at_ <= services.journal.flushed();
  const std::uint64_t capacity = services.journal.capacity();
  Progress progress{storage_.id(),
                    replication_id_,
                    storage_.local_log().head(),
                    has_tail_on_disk ? storage_.flushed() : 0,
                    round_,
                    has_tail_on_disk && storage_.is_complete_on_disk(),
                    services.journal.is_nearly_full(),
                    storage_.shortage(),
                    intent_,
                    services.journal.is_exhausted(),
                    lacks_room_,
                    storage_.state_machine().is_warming(),
                    capacity - capacity % (std::bit_floor(capacity) / 16 + 1),
                    storage_.local_log().trimmed()};
  if (progress == reported_) return;
  // The source commits and acknowledges on this report, so it must not claim more than we hold, or less than the last.
  WEIR_CHECK(progress.flushed <= progress.head);
  WEIR_CHECK(progress.head >= reported_.head && progress.flushed >= reported_.flushed);
  WEIR_CHECK(progress.complete || !reported_.complete);
  WEIR_CHECK(!progress.complete || storage_.local_log().is_complete());
  // The source waits only for entries to be saved, so a new head need not be reported until it has been flushed.
  Progress but_for_head = progress;
  but_for_head.head = reported_.head;
  if (but_for_head == reported_) return;
  const bool do_events_wait =
      progress.flushed > reported_.flushed && services.context.cluster.membership.is_stream(storage_.id());
  reported_ = progress;
  progress.time_of_day = services.context.read_time_of_day() / 1ns;
  if (do_events_wait)
    services.peers.send(link_, progress);
  else
    services.peers.send_soon(link_, progress);
}

}  // namespace weir
