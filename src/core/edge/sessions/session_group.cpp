#include "core/edge/sessions/session_group.h"

#include "base/check.h"

namespace weir {

const SessionTable::Session& Session::record() const { return group->session_table().at(number()); }

void Session::destroy() const { delete this; }

SessionGroup::SessionGroup(std::unique_ptr<GroupLog> log, OnChangeBatchesSaved on_change_batches_saved)
    : log_(std::move(log)),
      session_table_(log_->session_table()),
      on_change_batches_saved_(std::move(on_change_batches_saved)) {}

void SessionGroup::write_offsets(SessionTable::Number number, const OffsetVector& offsets, Bytes bookmark) {
  if (last_offsets_ != offsets) {
    last_offsets_ = offsets;
    write(SessionTable::CurrentOffsets{*offsets});
  }
  write(SessionTable::OffsetsReached{number, bookmark});
}

void SessionGroup::write_offsets(Session& session, const OffsetVector& offsets, Bytes bookmark) {
  WEIR_CHECK(offsets && session.number() != 0 && session.group == this);
  write_offsets(session.number(), offsets, bookmark);
  session.logged.edit() = offsets;
  if (session.unlogged()) session.unlogged.edit() = nullptr;
}

void SessionGroup::write_progress(Session& session, const OffsetVector& offsets) {
  const bool had_news = has_news_;
  write_offsets(session, offsets);
  has_news_ = had_news;
}

void SessionGroup::write_cost(Session& session, Cost cost) {
  if (session.logged_cost() == cost) return;
  session.logged_cost.edit() = cost;
  write(SessionTable::FilterCost{session.number(), cost});
}

void SessionGroup::flush() {
  log_->work();
  if ((!entry_.empty() || !callbacks_.empty()) && log_->can_append()) end_entry();
}

void SessionGroup::limit_entry(std::size_t bytes) {
  if (entry_.size() > bytes) end_entry();
}

void SessionGroup::end_entry() {
  const std::size_t batches = change_batches_.size();
  auto on_saved = [this, change_batches = std::exchange(change_batches_, {}),
                   callbacks = std::exchange(callbacks_, {})]() mutable {
    on_change_batches_saved_(std::move(change_batches));
    for (const auto& callback : callbacks) callback();
  };
  log_->append(entry_.view(), std::move(on_saved));
  entry_.clear();
  has_news_ = false;
  change_batches_.reserve(2 * batches);
  last_offsets_ = nullptr;
}

Session* SessionGroup::attached(SessionTable::Number number) const {
  const auto found = attached_.find(number);
  return found == attached_.end() ? nullptr : found->second;
}

void SessionGroup::attach(Session& session, SessionTable::Number number) {
  WEIR_CHECK(number != 0 && session.group == this);
  session.number.edit() = number;
  const bool was_free = attached_.emplace(number, &session).second;
  WEIR_CHECK(was_free);
}

void SessionGroup::restore(Session& session) {
  const SessionTable::Session& record = session.record();
  session.logged_cost.edit() = record.cost;
  // A session without filters is owed nothing, and the streams may have been trimmed beyond its stored offsets. It
  // therefore starts as a new one does.
  if (record.is_owed_events()) session.logged.edit() = record.cursor;
}

void SessionGroup::detach(Session& session) {
  if (!session.number()) return;
  WEIR_CHECK(attached(session.number()) == &session);
  attached_.erase(session.number());
  departed_.insert(session.number());
  session.number.edit() = 0;
}

void SessionGroup::save_low_watermark(Offsets low_watermark) {
  lower(low_watermark, std::exchange(replay_starts_, {}));
  if (low_watermark == low_watermark_) return;
  unsaved_low_watermarks_.push_back(std::move(low_watermark));
  when_saved([this] {
    low_watermark_ = std::move(unsaved_low_watermarks_.front());
    unsaved_low_watermarks_.pop_front();
  });
}

void SessionGroup::lower_low_watermark(const Offsets& start) {
  if (replay_starts_.empty()) replay_starts_ = start;
  lower(replay_starts_, start);
  lower(low_watermark_, start);
  for (Offsets& unsaved : unsaved_low_watermarks_) lower(unsaved, start);
}

}  // namespace weir
