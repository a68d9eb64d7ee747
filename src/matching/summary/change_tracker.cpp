#include "matching/summary/change_tracker.h"

namespace weir::summary {

EntryId ChangeTracker::open_withheld(Owner owner) {
  ++entries_;
  return records_.insert({owner, Pending::withheld});
}

void ChangeTracker::close(EntryId id) {
  mark(id, Pending::drop);
  --entries_;
}

EntryId ChangeTracker::change(EntryId id, Pending how) {
  const Record& record = records_[id];
  if (!record.shown || record.pending == how) return id;
  if (record.pending == Pending::nothing) {
    mark(id, how);
    return id;
  }
  close(id);
  return open(record.owner);
}

void ChangeTracker::mark(EntryId id, Pending how) {
  Record& record = records_[id];
  if (record.pending == Pending::nothing || record.pending == Pending::withheld) {
    changed_.push_back(id);
    ++changes_;
  }
  record.pending = how;
}

void ChangeTracker::take_changes(const Render& render, const Summary::Put& put, const Summary::Drop& drop) {
  for (const Pending group : {Pending::widening, Pending::narrowing}) {
    for (const EntryId id : changed_) {
      Record& record = records_[id];
      if (record.pending != group) continue;
      put(id, render(record.owner, id));
      record.pending = Pending::nothing;
      record.shown = true;
      ++counters_.puts;
    }
  }
  for (const EntryId id : changed_) {
    if (records_[id].pending != Pending::drop) continue;
    if (records_[id].shown) {
      drop(id);
      ++counters_.drops;
    }
    records_.erase(id);
  }
  changed_.clear();
}

void ChangeTracker::for_each_entry(const Render& render, const Summary::Put& put) const {
  inspect(0, records_.end(), render, [&](EntryId id, const SummaryEntry& term) {
    put(id, term);
    records_[id].shown = true;
  });
}

bool ChangeTracker::inspect(EntryId first, EntryId end, const Render& render, const Summary::Put& put) const {
  for (EntryId id = first; id < end && id < records_.end(); ++id) {
    const Record& record = records_[id];
    if (record.pending != Pending::vacant && record.pending != Pending::withheld && record.pending != Pending::drop)
      put(id, render(record.owner, id));
  }
  return end < records_.end();
}

}  // namespace weir::summary
