#include "core/edge/sessions/conflation_queue.h"

#include "protocol/event_key.h"
#include "protocol/publication.h"

namespace weir {
namespace {

std::size_t bytes_of_update(const Update& update) {
  return 2 * sizeof update + update.source.size() + update.event.size() + update.ids.capacity() * sizeof update.ids[0];
}

/// Takes from an earlier update of the same key what the later one makes obsolete. Returns true if nothing is left.
bool supersede(Update& earlier, const Update& later) {
  if (!earlier.is_leave) return !later.is_leave || std::ranges::includes(later.ids, earlier.ids);
  if (wire::Source(later.source).kind() == wire::Source::Kind::deletion) return false;  // It brings no key back.
  std::erase_if(earlier.ids, [&](wire::SubscriptionId id) { return std::ranges::binary_search(later.ids, id); });
  return earlier.ids.empty();
}

/// The update's key is known to have the same stem.
bool has_key(const Update& update, Bytes key) {
  if (!wire::has_other_forms(key)) return true;
  std::string its_key;
  wire::write_key(its_key, Bytes(update.event), wire::Source(update.source).key_positions());
  return wire::are_same_key(its_key, key);
}

/// A name may take another key once it has deleted its values, and the new one's values may be the same. What tells a
/// session of such a deletion must not then be replaced.
bool is_end_of_another_key(const Update& earlier, const Update& later) {
  if (wire::Source(earlier.source).kind() == wire::Source::Kind::value) return false;
  const auto attributes = [](const Update& update) {
    return wire::key_attributes(Bytes(update.event), wire::Source(update.source).key_positions());
  };
  return attributes(earlier) != attributes(later);
}

}  // namespace

void ConflationQueue::push(Update update) {
  const auto latest = updates_.insert(updates_.end(), std::move(update));
  bytes_ += bytes_of_update(*latest);
  streams_.insert(latest->stream);
  if (!read_key(*latest)) return;
  Places& of_key = by_key_[stem_and_name_];
  drop_obsolete(*latest, of_key);
  of_key.push_back(latest);
}

void ConflationQueue::drop_obsolete(const Update& later) {
  if (!read_key(later)) return;
  if (const auto found = by_key_.find(stem_and_name_); found != by_key_.end()) drop_obsolete(later, found->second);
}

bool ConflationQueue::read_key(const Update& update) {
  const wire::Source source(update.source);
  if (source.kind() == wire::Source::Kind::unkeyed || update.is_spared) return false;
  wire::write_key(key_, Bytes(update.event), source.key_positions());
  stem_and_name_.assign(wire::stem_of(key_)).append(source.name()) += static_cast<char>(source.name().size());
  return true;
}

void ConflationQueue::drop_obsolete(const Update& later, Places& of_key) {
  std::erase_if(of_key, [&](std::list<Update>::iterator earlier) {
    if (!has_key(*earlier, key_) || is_end_of_another_key(*earlier, later) || !supersede(*earlier, later)) return false;
    earlier->is_spared = wire::series_of(earlier->number) != wire::series_of(later.number);
    if (earlier->is_spared) return true;
    bytes_ -= bytes_of_update(*earlier);
    updates_.erase(earlier);
    return true;
  });
}

std::list<Update> ConflationQueue::take_all_but(const std::vector<bool>& waiting) {
  const auto waits = [&](std::uint32_t stream) { return stream < waiting.size() && waiting[stream]; };
  if (std::ranges::all_of(streams_, waits)) return {};
  std::list<Update> taken = std::exchange(*this, {}).updates_;
  taken.remove_if([&](const Update& update) {
    if (waits(update.stream)) push(update);
    return waits(update.stream);
  });
  return taken;
}

}  // namespace weir
