#include "core/edge/backup/backup_index.h"

namespace weir {
namespace {
constexpr Work kWorkOfANote = 50, kWorkOfARemoval = 1000;
}  // namespace

void BackupIndex::follow(Number session, std::shared_ptr<const Restriction> entitlement) {
  sessions_.emplace(session, Followed{std::move(entitlement), {}});
}

bool BackupIndex::is_outdated(Number session, const Restriction& entitlement) const {
  const auto found = sessions_.find(session);
  return found != sessions_.end() && found->second.entitlement && *found->second.entitlement != entitlement;
}

void BackupIndex::forget(Number session) {
  for (const auto& [id, place] : take(session)) leftovers_.push_back(place);
}

BackupIndex::Filters BackupIndex::take(Number session) {
  const auto found = sessions_.find(session);
  if (found == sessions_.end()) return {};
  Filters filters = std::move(found->second.filters);
  sessions_.erase(found);
  return filters;
}

std::size_t BackupIndex::read(Bytes notes, Work most) {
  Work work = 0;
  for (; !leftovers_.empty() && work < most / 2; leftovers_.pop_back()) work += remove(leftovers_.back());
  Bytes rest = notes;
  for (Bytes note; work < most && wire::split_frame(rest, note, rest.size()) == wire::Split::frame;) {
    work += kWorkOfANote;
    using Table = SessionTable;
    wire::dispatch<Table::FilterPut, Table::FilterRemoved, Table::FilterRun>(
        note, [&](const auto& change) { work += apply(change); });
    wire::dispatch<Table::Ended, Table::Erased>(note, [&](const auto& end) { forget(end.session); });
  }
  return notes.size() - rest.size();
}

Work BackupIndex::apply(const SessionTable::FilterPut& note) {
  const auto session = sessions_.find(note.session);
  if (session == sessions_.end()) return 0;
  const SessionTable::FilterRemoved removal{note.session, note.id};
  if (note.selector.size() > kLongestSelector) return apply(removal);
  auto& [entitlement, filters] = session->second;
  const Result<Filter> filter = entitlement ? entitlement->confine(note.selector, SelectorOrigin::stored)
                                            : Filter::parse(note.selector, SelectorOrigin::stored);
  if (!filter) return cost_of_text(note.selector.size()).work_to_load() + apply(removal);
  if (const auto found = filters.find(note.id); found != filters.end()) {
    index_.replace(found->second.handle, *filter);
  } else {
    const Tag tag = unused_tag();
    filters.emplace(note.id, Place{tag, index_.add(*filter, tag)});
  }
  return filter->footprint().cost(note.selector.size()).work_to_load();
}

Work BackupIndex::apply(const SessionTable::FilterRun& note) {
  Work work = 0;
  for (Selectors::Iterator next(note.records); next != std::default_sentinel; ++next)
    work += apply(SessionTable::FilterPut{note.session, next->id, next->selector});
  return work;
}

Work BackupIndex::apply(const SessionTable::FilterRemoved& note) {
  const auto session = sessions_.find(note.session);
  if (session == sessions_.end()) return 0;
  Filters& filters = session->second.filters;
  const auto found = filters.find(note.id);
  if (found == filters.end()) return 0;
  const Place place = found->second;
  filters.erase(found);
  return remove(place);
}

Work BackupIndex::remove(Place place) {
  index_.remove(place.handle);
  free_tags_.push_back(place.tag);
  return kWorkOfARemoval;
}

BackupIndex::Tag BackupIndex::unused_tag() {
  if (free_tags_.empty()) return end_of_tags_++;
  const Tag tag = free_tags_.back();
  free_tags_.pop_back();
  return tag;
}

}  // namespace weir
