#include "core/edge/progress/backlogs.h"

#include "base/check.h"
#include "core/edge/sessions/settings.h"
#include "core/log/settings.h"

namespace weir {
namespace {
/// A replay starts only while no more than one part in this many of the allowed backlog is unread.
constexpr std::size_t kShareOfBacklogForReplays = 8;
/// A connection is not waited for once it has had something unread for so long.
constexpr Duration kTimeToRead = 5s;
}  // namespace

std::size_t Backlogs::limit() const {
  if (total_bytes_ < settings_[setting::edge_backlog_bytes]) return settings_[setting::client_backlog_bytes];
  return std::min<std::size_t>(settings_[setting::client_backlog_bytes],
                               settings_[setting::edge_backlog_bytes] / sessions_.connections().size());
}

/// Returns the unread bytes. The time since the last call counts as unread only if there were some at both ends of it,
/// and they cannot be those of a write in this turn.
std::size_t Backlogs::observe(ClientConnection& connection) const {
  ClientConnection::Backlog& backlog = connection.backlog.edit();
  const std::size_t bytes = network_.backlog(connection.id);
  const Duration elapsed = clock_.now - std::exchange(backlog.seen_at, clock_.now);
  const bool is_empty = bytes == 0 && !backlog.is_client_full;
  const bool was_empty = std::exchange(backlog.was_seen_empty, is_empty);
  backlog.since_empty = was_empty ? 0s : backlog.since_empty + elapsed;
  const bool has_lasted = !was_empty && !is_empty && connection.output().written_at != clock_.now;
  backlog.unread_time = std::clamp(backlog.unread_time + (has_lasted ? elapsed : -elapsed), Duration{},
                                   settings_[setting::watermark_interval]);
  return bytes;
}

bool Backlogs::measure(ClientConnection& connection) {
  ClientConnection::Backlog& backlog = connection.backlog.edit();
  total_bytes_ -= backlog.bytes;
  backlog.bytes = observe(connection);
  total_bytes_ += backlog.bytes;
  const std::size_t most = limit();
  if (backlog.is_client_full || backlog.bytes > most / kShareOfBacklogForReplays) backlog.backed_up_at = clock_.now;
  return backlog.is_client_full || backlog.bytes > most;
}

/// The time counts as unread however the client spaces these, or it could hold the streams back without limit.
void Backlogs::note_client_full(ClientConnection& connection, bool is_full) const {
  observe(connection);
  ClientConnection::Backlog& backlog = connection.backlog.edit();
  if (std::exchange(backlog.is_client_full, is_full) || is_full) backlog.backed_up_at = clock_.now;
  observe(connection);
}

void Backlogs::forget(const ClientConnection& connection) {
  WEIR_CHECK(total_bytes_ >= connection.backlog().bytes);
  total_bytes_ -= connection.backlog().bytes;
}

bool Backlogs::has_room_for_replay(ClientConnection& connection) const {
  return observe(connection) <= limit() / kShareOfBacklogForReplays && !connection.backlog().is_client_full;
}

/// A write of less than `kBytesWorthAWrite` is mostly overhead, so many connections need a longer queue than a few.
bool Backlogs::has_room_to_write() const {
  constexpr std::size_t kShareOfBacklog = 4, kBytesWorthAWrite = 8 << 10;
  const std::size_t enough =
      settings_[setting::client_backlog_bytes] / kShareOfBacklog + kBytesWorthAWrite * sessions_.connections().size();
  return network_.awaiting_write(Port::client) <=
         std::min<std::size_t>(enough, settings_[setting::edge_backlog_bytes] / kShareOfBacklog);
}

std::vector<const Account*> Backlogs::tenants_still_reading() const {
  const std::size_t most = settings_[setting::edge_backlog_bytes];
  if (total_bytes_ < most) return {};
  std::map<const Account*, std::size_t> unread;
  for (const auto& [id, connection] : sessions_.connections())
    if (!connection.sessions().empty() && connection.backlog().since_empty < kTimeToRead)
      unread[connection.sessions().begin()->second->account] += network_.backlog(id);
  std::vector<const Account*> tenants;
  for (const auto& [account, bytes] : unread)
    if (bytes >= most) tenants.push_back(account);
  return tenants;
}

bool Backlogs::was_cut_short(const ClientConnection& connection) const {
  return clock_.now < connection.cut_short_at() + kTimeToRead;
}

bool Backlogs::has_kept_up(const ClientConnection& connection) const {
  const ClientConnection::Backlog& backlog = connection.backlog();
  return backlog.backed_up_at < clock_.now - settings_[setting::heartbeat] ||
         (!backlog.is_client_full && network_.is_writable(connection.id));
}

bool Backlogs::is_full(const ClientConnection& connection) const {
  return connection.backlog().is_client_full || network_.backlog(connection.id) > limit();
}

}  // namespace weir
