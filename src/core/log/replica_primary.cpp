// A replica while it leads: appending, committing, and keeping a backup.

#include "base/check.h"
#include "core/log/replica.h"

namespace weir {

using namespace replication;

void Replica::start_epoch() {
  WEIR_CHECK(trusted_ && !following_ && chain().is_complete());
  WEIR_CHECK(placement_.epoch > epoch_of(chain().head()));  // So no position is ever used twice.
  const bool was_leading = std::exchange(leading_, true);
  handing_over_ = backup_was_complete_ = false;
  partnered_at_ = context_.now;
  if (!was_leading) committed_ = chain().saved();
  // An inherited tail may hold acknowledged entries. It is known to be committed once an entry of our own is.
  append({});
  epoch_start_ = chain().head();
  const std::string_view what = was_leading ? "backup_replaced" : placement_.epoch == 1 ? "log_founded" : "took_over";
  notice(what, "the backup is " + context_.name_of(placement_.backup));
  if (!was_leading) on_leading_(true);
}

void Replica::stop_leading() {
  if (!std::exchange(leading_, false)) return;
  notice(trusted_ ? "handed_over" : "deposed");
  handing_over_ = false;
  unsaved_.clear();
  unsaved_bytes_ = acknowledged_early_ = 0;
  on_leading_(false);
}

void Replica::append(Bytes body, std::function<void()> saved) {
  WEIR_CHECK(can_append());
  const Position previous = chain().head(), position = position_at(placement_.epoch, count_of(previous) + 1);
  WEIR_CHECK(epoch_of(position) == placement_.epoch && count_of(position) != 0);  // Neither part has overflowed.
  copy_.append(position, body);
  if (context_.roster.is_stream(id())) copy_.host().journal.hurry();
  for (Follower* follower : {backup_.get(), recruit_.get()})
    if (follower) follower->send(previous, position, body);
  unsaved_.push_back({position, body.size() + sizeof(Unsaved), std::move(saved)});
  unsaved_bytes_ += unsaved_.back().bytes;
}

bool Replica::is_stranded() const {
  // With a recruit in step only the directory is missing, and that is often just an election.
  const Settings& settings = context_.settings;
  const Duration patience = recruit_ && recruit_->is_in_step() ? 4 * settings.silence : 2 * settings.heartbeat;
  return !backup_ && context_.now - partnered_at_ > patience;
}

bool Replica::is_disk_nearly_full() const {
  return copy_.host().journal.is_nearly_full() || (backup_ && backup_->progress().disk_nearly_full);
}

Shortage Replica::shortage() const {
  Shortage shortage = worse_of(copy_.shortage(), backup_ ? backup_->progress().shortage : Shortage{});
  // The log is moving off the full disk, which will make room at no session's cost.
  if (recruit_ && is_disk_nearly_full()) shortage.trim_now = 0;
  return shortage;
}

void Replica::lead() {
  keep_backup();
  if (proposal_ && recruit_ && backup_) keep_proposed_recruit();
  commit();
  if (recruit_) recruit_->probe(round_);
  if (!backup_) return;
  backup_->probe(round_);
  const bool only_backup_is_missing = backup_->progress().head < durable_enough({});
  if (only_backup_is_missing && context_.roster.is_stream(id())) peers_.expedite(backup_->link());
  if (!proposal_) leave_slow_disk();
  if (handing_over_) return hand_over();
  if (context_.chores && !recruit_ && !evacuation_ && !proposal_ && backup_->progress().complete) rebalance();
}

void Replica::keep_backup() {
  if (backup_ && backup_->is_gone()) {
    if (peers_.is_alive(backup_->link())) next_invite_ = context_.now + context_.settings.heartbeat / 4;
    backup_.reset();
    evacuation_.reset();
    since_ = partnered_at_ = context_.now;
  }
  if (backup_) {
    backup_was_complete_ |= backup_->progress().complete;
    return;
  }
  handing_over_ = false;
  if (const Link link = peers_.reach(placement_.backup)) {
    // The same process, back on a new link, needs no new epoch, and so no directory.
    if ((recruit_ && recruit_->link().peer == link.peer) || !context_.due(next_invite_)) return;
    // A new process is only one recruit among others, so its slow disk must not displace the one chosen in its place.
    if (recruit_ && partner_restarted_ && peers_.disk_of(link.peer).is_slow()) return;
    // Meanwhile it may have recruited our recruit, and set it back. What that one told us before no longer holds.
    proposal_&& recruit_ ? recruit_->part(placement_) : dismiss_recruit();
    const Ticket title = proposal_ && proposal_->names(link.peer) ? proposal_->ticket : 0;
    backup_ = std::make_unique<Follower>(copy_, link, placement_, false, title);
  } else if (!recruit_ && !proposal_ && !peers_.is_being_recalled(placement_.backup)) {
    placements_.refresh(id());  // Perhaps it is we who were given up.
    enlist_stand_in();
  }
}

/// Nothing commits without a recruit that has been proposed, and the directory may be away for long. The same process
/// is paired with again: had it acted on the proposal, it would know better than to accept. A new one might not.
void Replica::keep_proposed_recruit() {
  if (!recruit_->is_gone() || !backup_->is_in_step()) return;
  const Link link = peers_.reach(recruit_->link().peer);
  if (!link || peers_.incarnation_of(link.peer) != proposed_process_ || !context_.due(next_invite_)) return;
  next_invite_ = context_.now + context_.settings.heartbeat / 4;
  recruit_ = std::make_unique<Follower>(copy_, link, placement_, false, proposal_->ticket);
  notice("recruit_invited_again", context_.name_of(link.peer));
}

/// An event that was delivered and then lost with both holders would be published again, out of order for a subscriber
/// that has since restarted and widened its filter. One disk is enough to prevent that, so the quicker decides.
Position Replica::durable_enough(const Progress& partners) const {
  const Settings& settings = context_.settings;
  if (settings.acknowledge_before_flush || settings.flushes_before_delivery == 0) return chain().head();
  if (settings.flushes_before_delivery == 2) return std::min(copy_.flushed(), partners.flushed);
  return std::max(copy_.flushed(), partners.complete ? partners.flushed : 0);
}

void Replica::commit() {
  const PlantedBugs& planted = context_.settings.planted;
  Progress all = backup_ ? backup_->progress() : Progress{};
  if (recruit_counts_) {
    const Progress theirs = recruit_->is_gone() ? Progress{} : recruit_->progress();
    all.head = std::min(all.head, theirs.head);
    all.flushed = std::min(all.flushed, theirs.flushed);
    all.round = std::min(all.round, theirs.round);
    all.complete &= theirs.complete;
  }
  if (planted.acknowledge_with_one_copy) all.head = all.flushed = chain().head();
  if (planted.answer_fence_without_backup) confirmed_ = round_;

  // Only an entry of this epoch commits by being held twice. It takes the earlier ones with it.
  if (const Position held = std::min(all.head, durable_enough(all)); held >= epoch_start_) {
    committed_ = std::max(committed_, held);
    confirmed_ = std::max(confirmed_, all.round);
  }
  const Position flushed = std::min({all.flushed, copy_.flushed(), committed_});
  if (flushed >= epoch_start_) chain().note_saved(flushed);

  WEIR_CHECK(chain().saved() <= committed_ && committed_ <= chain().head());
  WEIR_CHECK(confirmed_ <= round_);
  acknowledge();
}

/// An entry counts as unsaved until it is on both disks, even if it was acknowledged sooner, and nothing is
/// acknowledged early while there is too much of that. This is what holds writers back, and so bounds memory, while a
/// disk hangs.
void Replica::acknowledge() {
  const bool is_early = context_.settings.acknowledge_before_flush && !is_congested();
  const Position acknowledged = is_early ? committed_ : chain().saved();
  while (acknowledged_early_ < unsaved_.size() && unsaved_[acknowledged_early_].position <= acknowledged) {
    const std::function<void()> saved = std::exchange(unsaved_[acknowledged_early_++].saved, {});
    if (saved) saved();
  }
  for (; acknowledged_early_ > 0 && unsaved_.front().position <= chain().saved(); --acknowledged_early_) {
    unsaved_bytes_ -= unsaved_.front().bytes;
    unsaved_.pop_front();
  }
}

}  // namespace weir
