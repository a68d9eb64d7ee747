#include "core/log/placement/salvage.h"

#include <algorithm>

#include <deque>

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {

std::vector<Offset> epoch_ends_of(const LocalLog& local_log, const std::vector<Offset>& listed) {
  std::vector<Offset> ends{local_log.head()};
  const Offset oldest = std::max(local_log.trimmed(), local_log.start());
  while (ends.size() < kMostEpochEnds && ends.back() > oldest && epoch_of(ends.back()) > 0) {
    const LocalLog::Iterator first_of_epoch = local_log.after(offset_at(epoch_of(ends.back()), 0) - 1);
    WEIR_CHECK(first_of_epoch != local_log.end());
    const Offset previous = first_of_epoch->previous;
    if (previous <= local_log.trimmed() || epoch_of(previous) == epoch_of(ends.back())) break;
    ends.push_back(previous);
  }
  if (!local_log.is_complete())
    for (auto end = listed.rbegin(); end != listed.rend() && ends.size() < kMostEpochEnds; ++end)
      if (*end > local_log.trimmed() && epoch_of(*end) < epoch_of(ends.back())) ends.push_back(*end);
  std::ranges::reverse(ends);
  return ends;
}

std::string snapshot_across_holes(ReplicaStorage& storage) {
  LocalLog& local_log = storage.local_log();
  std::deque<LocalLog::Entry> entries;
  for (Offset offset = local_log.furthest(); offset > local_log.head();) {
    const EntryIndex* const run = local_log.run_with(offset);
    if (run) entries.push_front(*run->after(offset - 1));
    offset = run ? entries.front().previous : local_log.newest_below(offset);
  }
  for (const LocalLog::Entry& entry : entries)
    if (const std::optional<Bytes> body = local_log.try_body(entry)) storage.state_machine().apply(entry.offset, *body);
  return storage.state_machine().snapshot_after_loss();
}

Salvage::Salvage(ReplicaStorage& storage, Placement placement, const std::map<BrokerId, replication::CopyState>& copies)
    : storage_(storage), placement_(std::move(placement)), known_{0, placement_.saved} {
  ends_.insert(placement_.epoch_ends.begin(), placement_.epoch_ends.end());
  const Epoch oldest_listed = ends_.empty() ? 0 : epoch_of(*ends_.begin());
  for (const auto& [holder, copy] : copies)
    for (const Offset end : copy.epoch_ends)
      if (epoch_of(end) < oldest_listed) ends_.insert(end);
  // It is beyond the newest entry if it is only the start of a recovery that was never recorded.
  if (const Offset applied = storage.local_log().saved_and_applied();
      applied <= copies.at(storage.services().context.cluster.self).newest)
    known_.insert(applied);
  for (const auto& [holder, copy] : copies)
    if (is_plausible(copy.saved) && is_plausible(copy.newest)) known_.insert(copy.saved);
  is_placement_last_ = placement_.has_holders() && epoch_of(newest()) <= placement_.epoch;
  note_what_two_copies_have(copies);
  bool has_entries = false;
  for (const auto& [holder, copy] : copies) {
    if (!is_plausible(copy.saved) || !is_plausible(copy.newest)) continue;
    has_entries |= copy.newest != 0;
    known_.insert(without_abandoned(copy.newest, holder));
    if (copy.history_bytes <= largest_bytes_) continue;
    largest_holder_ = holder;
    largest_bytes_ = copy.history_bytes;
  }
  is_possible_ = has_entries && newest() != 0 && !storage.state_machine().placeholder().empty();
}

/// A copy's own mark of what is saved lags behind its head, and the placement forgets where trimmed epochs ended.
void Salvage::note_what_two_copies_have(const std::map<BrokerId, replication::CopyState>& copies) {
  std::vector<Offset> heads;
  for (const auto& [holder, copy] : copies)
    if (is_plausible(copy.newest)) heads.push_back(unless_known_abandoned(std::min(copy.head, copy.newest)));
  std::ranges::sort(heads, std::greater{});
  if (heads.size() >= 2 && epoch_of(heads[0]) == epoch_of(heads[1])) on_two_copies_ = heads[1];
}

Offset Salvage::unless_known_abandoned(Offset entry) const {
  const std::vector<Offset>& listed = placement_.epoch_ends;
  const Epoch epoch = epoch_of(entry);
  if (listed.empty() || epoch >= placement_.epoch) return entry;
  // A primary goes on appending while the directory decides on its proposal.
  if (epoch == epoch_of(listed.back()) && placement_.proposed_by_primary != kNoBroker) return entry;
  const bool is_end_known = epoch >= epoch_of(listed.front()) || std::ranges::count(ends_, epoch, epoch_of) > 0;
  return is_end_known ? newest_within_ends(entry) : entry;
}

Offset Salvage::without_abandoned(Offset entry, BrokerId holder) const {
  if (is_last_epoch_or_led_into_it(epoch_of(entry), holder)) return entry;
  const Offset saved = epoch_of(entry) == epoch_of(on_two_copies_) ? std::min(entry, on_two_copies_) : 0;
  return std::max(saved, newest_within_ends(entry));
}

Offset Salvage::newest_within_ends(Offset entry) const {
  Offset newest = 0;
  for (const Offset end : ends_)
    if (epoch_of(end) <= epoch_of(entry)) newest = std::max(newest, std::min(end, entry));
  return newest;
}

/// No later primary has abandoned an entry of the last epoch. The one before may have gone on beyond its listed end,
/// while the directory decided. The last epoch then began after every entry that its own primary had, and if that
/// broker led both, nobody has any other.
bool Salvage::is_last_epoch_or_led_into_it(Epoch epoch, BrokerId holder) const {
  if (!is_placement_last_) return false;
  if (epoch == placement_.epoch) return true;
  const BrokerId proposer = placement_.proposed_by_primary;
  return proposer != kNoBroker && !placement_.epoch_ends.empty() && epoch == epoch_of(placement_.epoch_ends.back()) &&
         (holder == placement_.primary || proposer == placement_.primary);
}

BrokerId Salvage::holder_of_more_than_fits() const {
  const std::uint64_t lacking = largest_bytes_ - std::min(largest_bytes_, storage_.local_log().history_bytes());
  return is_possible_ && lacking > storage_.services().journal.room_for_history() ? largest_holder_ : kNoBroker;
}

bool Salvage::may_have_abandoned_entries() const {
  const Offset ours = storage_.local_log().head();
  return is_possible_ && ours > storage_.local_log().saved() &&
         without_abandoned(ours, storage_.services().context.cluster.self) != ours;
}

void Salvage::begin(Epoch epoch, bool is_end_lost) {
  WEIR_CHECK(is_possible_ && epoch > epoch_of(newest()));
  // A count of zero says that the log has been started afresh, and that nothing beyond is owed to its old readers.
  const Offset head = offset_at(epoch, is_end_lost ? 0 : count_of(newest()) + 1);
  LocalLog& local_log = storage_.local_log();
  const bool is_interrupted = local_log.ends_with_recovery() && local_log.head() > newest();
  const Offset ours = local_log.head();
  const bool keeps_state = !may_have_abandoned_entries();
  applied_ = keeps_state && !is_interrupted ? ours : 0;
  const StateMachine& machine = storage_.state_machine();
  if (applied_ != 0 && !is_end_lost) survivors_ = machine.find_survivors(ours);
  const std::string state = keeps_state ? machine.snapshot_after_loss() : machine.make_empty()->snapshot_after_loss();
  local_log.note_saved(head);
  local_log.write_aside(newest(), head, is_end_lost ? storage_.state_machine().placeholder() : Bytes());
  storage_.replace_state(head, state);
}

bool Salvage::rebuild_state() {
  if (!applied_) return true;
  LocalLog& local_log = storage_.local_log();
  Context& context = storage_.services().context;
  std::uint64_t bytes = 0;
  for (auto next = local_log.after(std::max(*applied_, local_log.start())); next != local_log.end(); ++next) {
    if (bytes >= context.settings[setting::chunk_bytes]) {
      context.clock.wake_at(context.clock.now);
      return false;
    }
    if (!local_log.fetch(*next)) return false;
    const std::optional<Bytes> body = local_log.try_body(*next);
    if (body) storage_.state_machine().apply(next->offset, *body);
    if (!body || next->previous != *applied_) survivors_.reset();
    if (survivors_) survivors_->follow(next->offset, *body);
    applied_ = next->offset;
    bytes += next->location.length;
  }
  const StateMachine& machine = storage_.state_machine();
  storage_.replace_state(local_log.head(),
                         survivors_ ? survivors_->snapshot_of(machine) : machine.snapshot_after_loss());
  return true;
}

LocalLog::Hole Salvage::next_gap(const Backfill& backfill) const {
  const LocalLog& local_log = storage_.local_log();
  WEIR_CHECK(!local_log.is_complete() && backfill.has_asked_everyone());
  const Offset missing = local_log.start();
  std::map<BrokerId, Offset> nearest = backfill.newest_below_elsewhere();
  nearest[storage_.services().context.cluster.self] = local_log.newest_below(missing);
  Offset previous = std::max(*std::prev(known_.lower_bound(missing)), local_log.trimmed());
  // An epoch has one primary, so all its entries lie on one branch.
  for (const auto& [holder, entry] : nearest)
    previous = std::max(previous, epoch_of(entry) == epoch_of(missing) ? entry : without_abandoned(entry, holder));
  return {previous, missing};
}

}  // namespace weir
