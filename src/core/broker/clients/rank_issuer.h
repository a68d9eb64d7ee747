#pragma once

#include <deque>

#include "base/time.h"
#include "ports/directory.h"
#include "protocol/client/opening.h"

namespace weir {

/// Gives out ranks (see wire::Open). A rank is higher than every rank that any broker had given out before it was asked
/// for. The broker's Roles own it.
///
/// A rank is the revision of a write to the directory that was sent after the request. Requests that wait together
/// share one write, and so one rank. That bounds the load on etcd, however many clients connect.
class RankIssuer {
 public:
  static constexpr Duration kLeastBetweenWrites = 20ms;
  /// A request fails if the directory has taken no write for this long.
  static constexpr Duration kTimeout = 8s;
  using Done = std::function<void(Result<wire::Rank>)>;

  /// `broker` is this broker's name, and `now` its clock.
  RankIssuer(Directory& directory, std::string_view broker, const Instant& now);

  void request(Done done);
  /// Returns when it is next due, unless the directory answers first.
  Instant work();

 private:
  struct Request {
    std::uint64_t first_write;  ///< The number of the first write that can serve it.
    Instant deadline;
    Done done;
  };

  void on_answer(const Directory::Answer& answer);

  Directory& directory_;
  const std::string key_;
  const Instant& now_;
  std::deque<Request> requests_;
  Directory::Revision revision_ = 0;  ///< Of the key, as last seen.
  std::uint64_t writes_ = 0;
  bool is_writing_ = false;
  Instant next_write_;
};

}  // namespace weir
