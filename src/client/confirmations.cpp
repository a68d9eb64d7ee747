#include "client/confirmations.h"

namespace weir::client {
namespace {

constexpr Duration kLeastWait = 100ms;
constexpr Duration kObservedAfterASlowTurn = 10s;

/// An application that keeps up reaches its broker's next checkpoint about this soon, and so seldom saves a bookmark.
/// A long one is saved less often.
Duration wait_before_saving(const SessionChannel& session) {
  constexpr std::size_t kBytesForEachWait = 64 << 10;
  return kLeastWait * (1 + session.handled().text_bytes() / kBytesForEachWait);
}

}  // namespace

Confirmations::Confirmations(std::function<void(Checkpoint)> on_checkpoint, Links& links, Inbox& inbox,
                             const Instant& now)
    : on_checkpoint_(std::move(on_checkpoint)), links_(links), inbox_(inbox), now_(now) {
  if (on_checkpoint_) inbox.set_observer(this);
}

void Confirmations::on_delivery(const Listener& listener, const Delivery& delivery, bool is_leave) {
  if (!on_checkpoint_) confirmed_ = issue();
  SessionChannel* const session = listener.bookmarked;
  if (!session) return;
  sessions_.try_emplace(session->serial(), session);
  const Checkpoint next{raw(issued_) + 1};
  if (unconfirmed_.empty() || unconfirmed_.back().checkpoint != next) unconfirmed_.push_back({next});
  std::string name(delivery.publisher);
  if (is_leave) name += Bookmark::kLeaveSuffix;
  unconfirmed_.back().marks[{session->serial(), std::move(name), wire::series_of(delivery.number)}] = delivery.number;
}

void Confirmations::on_opened(SessionChannel& session) {
  if (!session.handled().empty() || sessions_.contains(session.serial())) session.unsettle_through(issue());
}

void Confirmations::on_checkpoint(Link& link, const wire::Checkpoint& sent) {
  // A later checkpoint stands for all before it, so it can replace the last.
  constexpr std::size_t kMaxUnconfirmed = 1024;
  received_ = issue();
  if (link.unconfirmed.size() == kMaxUnconfirmed) link.unconfirmed.pop_back();
  link.unconfirmed.push_back({received_, sent});
  std::ranges::sort(link.unconfirmed.back().sent.left_out);
}

void Confirmations::announce_received() {
  announced_ = received_;
  if (on_checkpoint_)
    on_checkpoint_(received_);
  else
    confirm(received_);
}

bool Confirmations::confirm(Checkpoint checkpoint) {
  confirmed_ = std::clamp(checkpoint, confirmed_, issued_);
  const auto can_confirm = [this](const auto& link) {
    return !link->unconfirmed.empty() && link->unconfirmed.front().checkpoint <= confirmed_;
  };
  return due_ == kNever || std::ranges::any_of(links_.all(), can_confirm);
}

void Confirmations::stop(SessionChannel& session) {
  if (session.temporary()) return session.erase();
  if (!on_checkpoint_ || !session.listening() || session.ended()) return session.close();
  update_bookmarks();
  session.stop_delivering();
  sessions_.try_emplace(session.serial(), &session);
  stopped_at_.try_emplace(session.serial(), confirmed_);
  unsaved_.erase(session.serial());
}

void Confirmations::forget(const SessionChannel& session) {
  sessions_.erase(session.serial());
  unsaved_.erase(session.serial());
  stopped_at_.erase(session.serial());
}

void Confirmations::update_bookmarks() {
  for (; !unconfirmed_.empty() && unconfirmed_.front().checkpoint <= confirmed_; unconfirmed_.pop_front()) {
    for (const auto& [key, number] : unconfirmed_.front().marks) {
      const auto& [serial, name, series] = key;
      const auto found = sessions_.find(serial);
      if (found == sessions_.end() || stopped_at_.contains(serial)) continue;
      SessionChannel& session = *found->second;
      session.note_handled(name, number, unconfirmed_.front().checkpoint);
      Unsaved& unsaved = unsaved_.try_emplace(serial, Unsaved{.due = now_ + wait_before_saving(session)}).first->second;
      unsaved.through = unconfirmed_.front().checkpoint;
      due_ = std::min(due_, unsaved.due);
    }
  }
}

/// A stopped session drops its events, so no later checkpoint may be confirmed on a link until it has left.
Checkpoint Confirmations::confirmable_on(const Link& link) const {
  Checkpoint limit = confirmed_;
  for (const auto& [serial, checkpoint] : stopped_at_)
    if (sessions_.at(serial)->search.current.link == &link) limit = std::min(limit, checkpoint);
  return limit;
}

void Confirmations::send() {
  if (!on_checkpoint_ && !unconfirmed_.empty()) confirmed_ = issue();
  if (now_ >= observes_until_) {
    observes_until_ = kNever;
    inbox_.set_observer(nullptr);
  }
  send_confirmed();
}

void Confirmations::expect_slow_progress() {
  inbox_.set_observer(this);
  if (!on_checkpoint_) observes_until_ = now_ + kObservedAfterASlowTurn;
}

void Confirmations::send_during_callback() {
  expect_slow_progress();
  update_bookmarks();
  for (auto& [serial, unsaved] : unsaved_) unsaved.due -= kLeastWait;  // They have waited for this call already.
  due_ = now_;
  send_confirmed();
}

void Confirmations::send_confirmed() {
  update_bookmarks();
  for (const auto& link : links_.all()) {
    auto& waiting = link->unconfirmed;
    const auto end = std::ranges::upper_bound(waiting, confirmable_on(*link), {}, &Link::Unconfirmed::checkpoint);
    if (end == waiting.begin()) continue;
    wire::write(links_.output(*link), wire::Confirm{std::prev(end)->sent.number});
    for (auto confirmed = waiting.begin(); confirmed != end; ++confirmed) settle(*link, *confirmed);
    on_confirmed(*link, std::prev(end)->checkpoint);
    waiting.erase(waiting.begin(), end);
  }
  // The Close follows the last Confirm, or the offsets of a session whose processes are all brief might never move.
  for (const auto& [serial, checkpoint] : stopped_at_) sessions_.at(serial)->close_at_handled();
  if (now_ >= due_) save_due_bookmarks();
}

void Confirmations::settle(const Link& link, const Link::Unconfirmed& confirmed) {
  if (confirmed.sent.is_partial) return;
  for (const auto& [serial, session] : sessions_) {
    const Attempt& at = session->search.current;
    if (at.link == &link && !std::ranges::binary_search(confirmed.sent.left_out, at.number))
      session->handled().settle_through(confirmed.checkpoint);
  }
}

void Confirmations::on_confirmed(const Link& link, Checkpoint checkpoint) {
  for (auto next = unsaved_.begin(); next != unsaved_.end();) {
    const auto entry = next++;
    const SessionChannel& session = *sessions_.at(entry->first);
    if (session.search.current.link != &link) continue;
    if (session.handled().has_grown_much()) continue;
    if (entry->second.through <= checkpoint)
      unsaved_.erase(entry);
    else
      entry->second.due = now_ + wait_before_saving(session);
  }
}

void Confirmations::save_due_bookmarks() {
  due_ = kNever;
  std::erase_if(unsaved_, [this](const auto& entry) {
    const auto& [serial, unsaved] = entry;
    if (now_ < unsaved.due) {
      due_ = std::min(due_, unsaved.due);
      return false;
    }
    SessionChannel& session = *sessions_.at(serial);
    if (session.listening() && !session.ended()) session.save_handled();
    return true;
  });
}

}  // namespace weir::client
