#pragma once

#include "core/edge/quotas/quota_keeper.h"
#include "protocol/client/progress.h"

namespace weir {

/// Stores the bookmarks in which clients say which unconfirmed events they have consumed. The Edge owns it.
///
/// A bookmark must not overtake the confirmations that came before it, so the caller takes those first.
class Bookmarks {
 public:
  Bookmarks(Context& context, Network& network, SessionRegistry& sessions, QuotaKeeper& quotas)
      : context_(context), network_(network), sessions_(sessions), quotas_(quotas) {}

  void save(Session& session, const wire::SaveBookmark& request);
  /// For the bookmark of a Close. The session must have its record.
  void save_and_close(Session& session, Bytes bookmark);
  /// Call it when the groups' ReserveAllowances have been renewed.
  void save_waiting();

 private:
  struct Waiting {
    std::string text;
    MemoryReservation reservation;
    std::optional<std::uint64_t> request;
  };

  /// `request` is the number of a SaveBookmark. Without one, the bookmark is that of a Close.
  void write(Session& session, Bytes bookmark, std::optional<std::uint64_t> request);
  void answer(Session& session, std::optional<std::uint64_t> request, const Error& outcome);

  Context& context_;
  Network& network_;
  SessionRegistry& sessions_;
  QuotaKeeper& quotas_;
  /// Sessions in order, each with a bookmark that waits for its group's ReserveAllowance.
  std::vector<std::pair<SessionRef, Waiting>> waiting_;
};

}  // namespace weir
