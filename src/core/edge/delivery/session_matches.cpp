#include "core/edge/delivery/session_matches.h"

#include "core/edge/sessions/client_connection.h"

namespace weir {

void SessionMatches::sort(std::uint64_t event, Matches::Tags matches) {
  sessions_.clear();
  if (matches_.size() < matches.size()) matches_.resize(2 * matches.size());
  for (std::uint32_t match = 0; match < matches.size(); ++match) {
    const FilterTable::Entry& entry = filters_[matches[match]];
    if (!entry.may_match()) continue;
    Session& session = *entry.session;
    const bool is_first = session.last_event() != event;
    session.last_event.edit() = event;
    if (is_first) sessions_.push_back(&session);
    matches_[match] = {entry.id, is_first ? kNone : session.first_match(), entry.phase,
                       is_first && entry.phase == Phase::steady};
    session.first_match.edit() = match;
  }
}

void SessionMatches::hide_order() {
  if (sessions_.size() < 2) return;
  // Only sessions that share a connection could show it.
  const auto is_alone = [](const Session* session) { return session->connection->sessions().size() == 1; };
  const auto sharing = std::partition(sessions_.begin(), sessions_.end(), is_alone);
  std::ranges::sort(sharing, sessions_.end(), {}, &Session::channel);
}

}  // namespace weir
