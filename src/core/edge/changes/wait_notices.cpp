#include "core/edge/changes/wait_notices.h"

#include <fmt/format.h>

#include "core/edge/changes/gap_filters.h"
#include "protocol/client/connection.h"

namespace weir {

void WaitNotices::work() {
  constexpr std::uint32_t kShares = 8;
  if (share_ == 0) {
    last_pass_began_ = std::exchange(pass_began_, context_.clock.now);
    overdue_fence_ = std::exchange(next_overdue_fence_, upstream_.last_sent());
    passed_before_last_pass_ = std::exchange(passed_before_pass_, upstream_.passed());
  }
  find_silent_streams();
  for (const auto& [id, connection] : sessions_.connections()) {
    if (raw(id) % kShares != share_) continue;
    for (const auto& [channel, session] : connection.sessions())
      if (const std::string_view reason = reason_for(*session); !reason.empty())
        wire::write(network_.output(id), wire::Heartbeat{.channel = channel,
                                                         .waiting_for = reason,
                                                         .is_in_touch = upstream_.passed() > passed_before_last_pass_});
  }
  share_ = (share_ + 1) % kShares;
}

void WaitNotices::find_silent_streams() {
  constexpr std::size_t kMostNamed = 8;
  const Membership& membership = context_.cluster.membership;
  std::vector<std::string> names;
  for (flow::Stream stream = 0; stream < membership.shape.streams && names.size() <= kMostNamed; ++stream)
    if (is_out_of_reach(stream))
      names.push_back(names.size() == kMostNamed ? "others" : membership.name_of(LogId{stream}));
  silent_streams_ = names.empty() ? "" : fmt::format("streams that are out of reach: {}", fmt::join(names, ", "));
}

std::string_view WaitNotices::reason_for(const Session& session) const {
  const auto& pending = session.changes().pending;
  if (session.state == Session::State::at_gap && session.join_fence() <= overdue_fence_ &&
      session.changes().answered + pending.size() < session.changes().gap_filters &&
      gap_filters::next_batch(session).empty() && session.changes().admitted == pending.size())
    return "the rest of the filters that its process is to give with accept_gap";
  const bool has_old_change = !pending.empty() && pending.front()->arrived <= last_pass_began_;
  const bool is_joining = session.state == Session::State::joining || session.is_behind();
  const bool has_old_join =
      is_joining && session.join_fence() <= overdue_fence_ && session.join_fence() > upstream_.passed();
  if (!has_old_change && !has_old_join) return {};
  if (!silent_streams_.empty()) return silent_streams_;
  const GroupLog& log = session.group->log();
  if (session.is_behind()) return "the session to read the events that it has missed";
  if (log.is_disk_nearly_full()) return "room on the disk that stores the session";
  if (session.changes().admitted == 0)
    return "the broker to take the change, as it is busy or the tenant has used up its share";
  return "this client to confirm what it was sent, or the change to be saved on two disks";
}

}  // namespace weir
