#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/edge/sessions/session_table.h"
#include "matching/filter/restriction.h"
#include "matching/index/index.h"

namespace weir {

/// An index of the filters of some of a group's sessions, which is kept up to date from the notes of the group's log.
/// A WarmBackup owns it until the broker leads the group. It shares nothing that changes, so any one thread may use it.
///
/// Once it has read every note, each filter that it has for a session is one that the session's record has. So if it
/// has as many as the record, it has exactly those.
class BackupIndex {
 public:
  using Number = SessionTable::Number;
  /// What index() reports for a filter. Tags are small, and are reused.
  using Tag = std::uint32_t;
  struct Place {
    Tag tag;
    Index::Handle handle;
  };
  using Filters = boost::unordered_flat_map<wire::SubscriptionId, Place, KeyedHash>;

  /// A longer selector could hold up a thread. It is left out, so its session is loaded in the ordinary way.
  static constexpr std::size_t kLongestSelector = 16 << 10;

  /// Heeds the notes about that session from now on, until it ends. The caller must restate the filters that it has.
  void follow(Number session, std::shared_ptr<const Restriction> entitlement);
  bool follows(Number session) const { return sessions_.contains(session); }
  /// Whether it follows the session under another entitlement than this one.
  bool is_outdated(Number session, const Restriction& entitlement) const;
  void forget(Number session);

  /// Does about `most` work, and returns how many bytes of `notes` it has read. They must be well formed.
  std::size_t read(Bytes notes, Work most);
  /// Whether read() has filters of forgotten sessions to take out of the index.
  bool has_leftovers() const { return !leftovers_.empty(); }

  /// Forgets the session, but leaves its filters in the index. They are empty if it was not followed.
  Filters take(Number session);
  const Index& index() const { return index_; }
  Tag end_of_tags() const { return end_of_tags_; }
  std::size_t sessions() const { return sessions_.size(); }

 private:
  struct Followed {
    std::shared_ptr<const Restriction> entitlement;  ///< Null in a cluster without security.
    Filters filters;
  };

  // These return the estimated work.
  Work apply(const SessionTable::FilterPut& note);
  Work apply(const SessionTable::FilterRun& note);
  Work apply(const SessionTable::FilterRemoved& note);
  Work remove(Place place);
  Tag unused_tag();

  Index index_;
  boost::unordered_flat_map<Number, Followed> sessions_;
  std::vector<Place> leftovers_;
  std::vector<Tag> free_tags_;
  Tag end_of_tags_ = 0;
};

}  // namespace weir
