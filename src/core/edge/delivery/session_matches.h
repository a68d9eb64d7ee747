#pragma once

#include "core/edge/delivery/filter_table.h"

namespace weir {

/// The matches of one event, sorted by session. The Dispatcher owns it, and fills it again for each event.
class SessionMatches {
 public:
  using Phase = FilterTable::Phase;
  using Ids = boost::container::small_vector<wire::SubscriptionId, 8>;

  /// One filter that accepts the event. The matches of a session form a linked list.
  struct Match {
    wire::SubscriptionId id;
    std::uint32_t next;
    Phase phase;
    bool is_sole_and_steady;  ///< It is its session's only match, and no open change batch affects it.
  };

  explicit SessionMatches(const FilterTable& filters) : filters_(filters) {}

  /// `event` is a number that no earlier event has had. Void versions are left out.
  void sort(std::uint64_t event, Matches::Tags matches);
  /// The index finds matches in an order that all tenants' filters have shaped, so a client must not be shown that
  /// order. This puts the sessions in one that shows nothing.
  void hide_order();

  const std::vector<Session*>& sessions() const { return sessions_; }
  const Match& first_of(const Session& session) const { return matches_[session.first_match()]; }
  /// Collects the session's matching subscriptions, except those in the given phase. Returns true if all are steady.
  [[gnu::always_inline]] bool collect(const Session& session, Phase excluded, Ids& ids) const {
    bool all_steady = true;
    ids.clear();
    for (std::uint32_t match = session.first_match(); match != kNone; match = matches_[match].next) {
      all_steady &= matches_[match].phase == Phase::steady;
      if (matches_[match].phase != excluded) ids.push_back(matches_[match].id);
    }
    if (ids.size() > 1) std::ranges::sort(ids);
    return all_steady;
  }

 private:
  static constexpr std::uint32_t kNone = ~0u;

  const FilterTable& filters_;
  std::vector<Match> matches_;
  std::vector<Session*> sessions_;
};

}  // namespace weir
