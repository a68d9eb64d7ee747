#include "session/group.h"

namespace weir {

const Registry::Session& Session::record() const { return group->registry().at(number); }

Group::Group(Replica& replica, Duration clock, OnWindowsSaved on_windows_saved)
    : replica_(replica),
      registry_(static_cast<const Registry&>(replica.machine())),
      led_since_(clock),
      on_windows_saved_(std::move(on_windows_saved)) {}

void Group::note_reached(Session& session, const Cut& cut) {
  if (at_ != cut) note(Registry::At{*(at_ = cut)});
  note(Registry::Reached{session.number});
  session.logged = cut;
}

void Group::flush() {
  // Only the state matters to a new copy, so no history is kept beyond what is still being replicated.
  replica_.trim(replica_.chain().saved());
  scribe_.work();
  if ((!notes_.empty() || !then_.empty()) && replica_.can_append()) end_entry();
}

void Group::limit_entry(std::size_t bytes) {
  if (notes_.size() > bytes) end_entry();
}

void Group::end_entry() {
  scribe_.append(notes_.view(), [this, windows = std::exchange(windows_, {}), then = std::exchange(then_, {})] {
    on_windows_saved_(windows);
    for (const auto& saved : then) saved();
  });
  notes_.clear();
  at_ = nullptr;
}

Session* Group::attached(Registry::Number number) const {
  const auto found = attached_.find(number);
  return found == attached_.end() ? nullptr : found->second;
}

void Group::detach(Session& session, Duration clock) {
  if (!session.number) return;
  attached_.erase(session.number);
  left_at_[std::exchange(session.number, 0)] = clock;
}

Duration Group::away_since(Registry::Number number) const {
  const auto found = left_at_.find(number);
  return found == left_at_.end() ? led_since_ : found->second;
}

void Group::find_floor(Positions floor, std::function<void(const Positions&)> report) {
  if (!is_accepting()) return;
  flush();
  std::erase_if(left_at_, [&](const auto& left) { return !registry_.sessions().contains(left.first); });
  // A session that gets its first cursor later gets it from a fence, which is beyond anything that we have seen.
  for (const auto& [number, record] : registry_.sessions()) {
    const Session* session = record.cursor ? nullptr : attached(number);
    if (const Cut& cursor = session ? session->sent : record.cursor) lower(floor, *cursor);
  }
  // The cursors may not be saved yet, and a successor would resume from the older ones.
  if (!floor_.empty()) report(floor_);
  if (floor == floor_) return;
  then([this, floor = std::move(floor)] { floor_ = floor; });
}

}  // namespace weir
