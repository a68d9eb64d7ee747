#include "core/edge/group.h"

#include "base/check.h"

namespace weir {

const Registry::Session& Session::record() const { return group->registry().at(number); }

Group::Group(Replica& replica, OnWindowsSaved on_windows_saved)
    : replica_(replica),
      registry_(static_cast<const Registry&>(replica.machine())),
      on_windows_saved_(std::move(on_windows_saved)) {}

void Group::note_reached(Session& session, const Cut& cut) {
  WEIR_CHECK(cut && session.number != 0 && session.group == this);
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

void Group::attach(Session& session) {
  WEIR_CHECK(session.number != 0 && session.group == this);
  const bool was_free = attached_.emplace(session.number, &session).second;
  WEIR_CHECK(was_free);
}

void Group::detach(Session& session) {
  if (!session.number) return;
  WEIR_CHECK(attached(session.number) == &session);
  attached_.erase(session.number);
  departed_.insert(std::exchange(session.number, 0));
}

void Group::save_floor(Positions floor) {
  if (floor != floor_) then([this, floor = std::move(floor)] { floor_ = floor; });
}

}  // namespace weir
