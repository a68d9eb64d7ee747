#include "core/edge/progress/bookmarks.h"

#include "core/cluster/settings.h"

namespace weir {

void Bookmarks::save(Session& session, const wire::SaveBookmark& request) {
  if (!session.has_record() || session.is_saving_bookmark) return;
  session.is_saving_bookmark = true;
  write(session, request.bookmark, request.number);
}

void Bookmarks::save_and_close(Session& session, Bytes bookmark) {
  std::erase_if(waiting_, [&session](const auto& waiting) { return waiting.first.get() == &session; });
  write(session, bookmark, std::nullopt);
}

void Bookmarks::save_waiting() {
  for (const auto& [session, bookmark] : std::exchange(waiting_, {}))
    if (session->has_record()) write(*session, bookmark.text, bookmark.request);  // It may have ended.
}

void Bookmarks::write(Session& session, Bytes bookmark, std::optional<std::uint64_t> request) {
  const auto refuse = [&](Code code, const std::string& cause) {
    answer(session, request, {code, "acknowledged messages may come again, since " + cause});
  };
  if (!session.logged()) return answer(session, request, {});  // Without filters it is owed nothing.
  if (bookmark.size() > wire::kMaxBookmarkBytes) return refuse(Code::invalid_request, "their list is too long");
  // Without the bookmark there are only repeats, so it does not get the last room on a disk.
  if (session.group->log().is_disk_exhausted()) return refuse(Code::disk_full, "the session's disk is full");
  ReserveAllowance& allowance = session.group->reserve_allowance();
  if (!allowance.allows_change()) {
    std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(session.account);
    if (pending_bytes > context_.most_pending_bytes())
      return refuse(Code::quota_exceeded, "too many of the tenant's requests are waiting to be saved");
    if (!request && session.is_active()) sessions_.stop(session);
    waiting_.emplace_back(&session, Waiting{std::string(bookmark), {pending_bytes, bookmark.size()}, request});
    return;
  }
  if (!quotas_.charge_for_bookmark(session, bookmark.size()))
    return refuse(Code::quota_exceeded, "the tenant has used up its share of the memory for sessions");
  allowance.charge_change(bookmark.size());
  session.group->write_bookmark(session, bookmark);
  session.has_written_bookmark = true;
  answer(session, request, {});
  session.group->limit_entry(context_.settings[setting::chunk_bytes]);
}

void Bookmarks::answer(Session& session, std::optional<std::uint64_t> request, const Error& outcome) {
  if (!request) return sessions_.end(session, outcome.code == Code::ok ? Error{Code::closed, "closed"} : outcome);
  session.group->when_saved([this, session = SessionRef(&session), number = *request, outcome] {
    if (session->state == Session::State::gone) return;
    session->is_saving_bookmark = false;
    wire::write(network_.output(session->connection->id),
                wire::BookmarkSaved{session->channel, number, outcome.code, outcome.message});
  });
}

}  // namespace weir
