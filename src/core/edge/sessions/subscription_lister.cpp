#include "core/edge/sessions/subscription_lister.h"

namespace weir {

void SubscriptionLister::list(ChannelKey channel_key, wire::SubscriptionId first) {
  constexpr std::size_t kBytesInAPage = 64 << 10, kBytesOfAnId = 32;
  Session* session = sessions_.find(channel_key);
  if (!session || !session->is_active() || session->state == Session::State::opening) return;
  // Such a session is otherwise told once it has had its events, but its filters may not be those that were answered.
  SessionGroup& group = *session->group;
  if (group.session_table().is_in_doubt(session->record()) && !session->record().is_accepting()) {
    group.write(group.session_table().note_of_a_stop(session->number(), /*lacks_changes=*/true));
    return sessions_.end(*session, stop_reason(group.session_table(), session->record()));
  }
  wire::Listed page{channel_key.channel};
  std::size_t bytes = served_.insert(channel_key).second ? 0 : kBytesInAPage;
  const auto next = session->record().selectors.visit_from(first, [&](const Selectors::Item& item) {
    if (bytes >= kBytesInAPage) return false;
    bytes += item.selector.size() + kBytesOfAnId;
    page.ids.push_back(item.id);
    page.selectors.push_back(item.selector);
    return true;
  });
  page.has_more = next.has_value();
  page.next = next.value_or(0);
  wire::write(network_.output(channel_key.connection), page);
}

}  // namespace weir
