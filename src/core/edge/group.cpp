#include "core/edge/group.h"

#include "base/check.h"

namespace weir {

const SessionTable::Session& Session::record() const { return group->session_table().at(number); }

Group::Group(Replica& replica, OnChangeBatchesSaved on_change_batches_saved)
    : replica_(replica),
      session_table_(static_cast<const SessionTable&>(replica.machine())),
      on_change_batches_saved_(std::move(on_change_batches_saved)) {}

void Group::note_reached(Session& session, const OffsetVector& offset_vector) {
  WEIR_CHECK(offset_vector && session.number != 0 && session.group == this);
  if (at_ != offset_vector) note(SessionTable::At{*(at_ = offset_vector)});
  note(SessionTable::Reached{session.number});
  session.logged = offset_vector;
}

void Group::flush() {
  // Only the state matters to a new copy, so no history is kept beyond what is still being replicated.
  replica_.trim(replica_.local_log().saved());
  append_queue_.work();
  if ((!notes_.empty() || !then_.empty()) && replica_.can_append()) end_entry();
}

void Group::limit_entry(std::size_t bytes) {
  if (notes_.size() > bytes) end_entry();
}

void Group::end_entry() {
  append_queue_.append(notes_.view(),
                       [this, change_batches = std::exchange(change_batches_, {}), then = std::exchange(then_, {})] {
                         on_change_batches_saved_(change_batches);
                         for (const auto& saved : then) saved();
                       });
  notes_.clear();
  at_ = nullptr;
}

Session* Group::attached(SessionTable::Number number) const {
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

void Group::save_low_watermark(Offsets low_watermark) {
  if (low_watermark != low_watermark_)
    then([this, low_watermark = std::move(low_watermark)] { low_watermark_ = low_watermark; });
}

}  // namespace weir
