#include "core/log/storage/snapshot_policy.h"

#include <algorithm>

namespace weir {

std::uint64_t bytes_of_trimmed(const EntryIndex& run, Offset trimmed) {
  std::uint64_t sum = 0;
  for (auto entry = run.begin(), kept = run.after(trimmed); entry != kept; ++entry) sum += entry->location.length;
  return sum;
}

bool is_snapshot_worthwhile(const Journal& journal, const EntryChain& chain, const SnapshotRecords& snapshot,
                            const LogMarks& marks, std::uint64_t segment_bytes) {
  const EntryIndex& run = chain.run();
  const std::vector<Location>& records = snapshot.records();
  // The index of entries is in memory, and a restart applies them all again.
  const EntryIndex::Iterator kept = run.after(marks.trimmed());
  if (static_cast<std::size_t>(kept - run.begin()) > 4096 + snapshot.bytes() / 64) return true;
  // The budget counts on sparse segments being emptied, and only a snapshot lets go of these records.
  const SpaceBudget::Assessment& space = journal.space();
  const auto is_in_the_way = [&](Location location) {
    return location.segment != 0 && space.is_up_to_a_sparse_one(location.segment);
  };
  if (!space.sparse.empty()) {
    const EntryIndex::Iterator since_snapshot = run.after(snapshot.offset());
    if (is_in_the_way(marks.trimmed_record()) ||
        (since_snapshot != run.end() && is_in_the_way(since_snapshot->location)))
      return true;
  }
  // A snapshot keeps its own segment in use, so even an idle log must write a new one in time. Large snapshots are
  // rewritten less often, unless the journal has outgrown its room. Publishes are then refused, so no new entries would
  // prompt a snapshot.
  const bool is_full = journal.is_nearly_full();
  const auto is_old = [&](Location location) {
    if (is_in_the_way(location)) return true;
    const std::uint64_t worth = is_full || location.segment <= space.remove_now ? 2 : 64;
    return location.segment && journal.segments_since(location) * segment_bytes > worth * snapshot.bytes();
  };
  // The state may have shrunk, and then a snapshot that takes most of the room is itself what there is to free.
  // The entries since then keep their segments in use too, and must be let go of before those have taken all the room.
  // On a full disk even a few segments may be all that is lacking, and no more entries may ever come.
  const std::uint64_t least_kept =
      is_full ? std::min<std::uint64_t>(snapshot.bytes() / 8, segment_bytes) : snapshot.bytes() / 8;
  const std::uint64_t most_kept = std::clamp<std::uint64_t>(journal.spare_bytes(), least_kept, snapshot.bytes() / 2);
  if (!records.empty() && chain.head() != snapshot.offset() && records.front().segment <= journal.space().remove_now &&
      journal.segments_since(records.back()) * segment_bytes > most_kept)
    return true;
  // Counting segments says too little of entries that are larger than a segment, so their bytes are counted too.
  if (is_full || space.remove_now != 0) {
    const std::uint64_t trimmed_bytes = bytes_of_trimmed(run, marks.trimmed());
    if (trimmed_bytes > std::max<std::uint64_t>(segment_bytes, snapshot.bytes() / 4)) return true;
    // What was trimmed in answer to the shortage may be fetched history, which does not lie in the oldest segments.
    const std::uint64_t asked_for = run.bytes_within(space.remove_now);
    if (asked_for > 0 && trimmed_bytes >= asked_for && run.front().location.segment > space.remove_now) return true;
  }
  // History is fetched newest first, so any such entry may be the one in the oldest segment. Of the rest, the first is.
  const EntryIndex::Iterator in_order = run.after(chain.out_of_order_to());
  const EntryIndex::Iterator last = in_order < kept ? in_order + 1 : kept;
  return (!records.empty() && is_old(records.front())) ||
         std::any_of(run.begin(), last, [&](const EntryIndex::Entry& entry) { return is_old(entry.location); });
}

}  // namespace weir
