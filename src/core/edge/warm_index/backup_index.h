#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>

#include "base/step_marker.h"
#include "core/cluster/crash_report.h"
#include "core/edge/sessions/session_table.h"
#include "matching/filter/restriction.h"
#include "matching/index/index.h"

namespace weir {

/// An index of the filters of some of a group's sessions, which is kept up to date from the notes of the group's log.
/// A WarmBackup owns it until the broker leads the group. It shares nothing that changes, so any one thread may use it.
///
/// Most changes are to the same few filters, so a new selector is only *deferred*, and is dropped if another replaces
/// it first. No more are deferred than a worker can index while the broker takes over.
///
/// Once it has read every note and has none deferred, each filter that it has for a session is one that the session's
/// record has. So if it has as many as the record, it has exactly those.
class BackupIndex {
 public:
  using Number = SessionTable::Number;
  /// What index() reports for a filter. Tags are small, and are reused.
  using Tag = std::uint32_t;
  /// Counts the selectors that have been deferred, from 1.
  using Serial = std::uint64_t;
  static constexpr Tag kNotIndexed = ~Tag{0};
  struct Place {
    Tag tag = kNotIndexed;
    Index::Handle handle = 0;
    Serial deferred = 0;  ///< That of its newest selector, unless that is in the index.
  };
  using Filters = boost::unordered_flat_map<wire::SubscriptionId, Place, KeyedHash>;

  /// A longer selector could hold up a thread. It is left out, so its session is loaded in the ordinary way.
  static constexpr std::size_t kLongestSelector = 16 << 10;

  /// Lets a signal handler on the calling thread blame the session whose filter is being compiled or indexed.
  struct Blame {
    StepMarker<const Suspect*>& marker;
    Suspect suspect;
  };

  /// Heeds the notes about that session from now on, until it ends. The caller must restate the filters that it has.
  void follow(Number session, std::string name, std::shared_ptr<const Restriction> entitlement);
  bool follows(Number session) const { return sessions_.contains(session); }
  /// Whether it follows the session under another entitlement than this one.
  bool is_outdated(Number session, const Restriction& entitlement) const;
  void forget(Number session);

  /// Does about `most` work, and returns how many bytes of `notes` it has read. They must be well formed.
  std::size_t read(Bytes notes, Work most, Blame blame);
  /// Whether read() has something to do even without notes.
  bool has_work() const { return !leftovers_.empty() || is_oldest_due(); }
  Serial last_deferred() const { return first_deferred_ + deferred_.size() - 1; }
  /// From now on read() indexes every selector up to that one.
  void set_due(Serial through) { due_through_ = through; }
  /// Selectors that are not due may take so much memory, however long it would take to index them.
  void set_bytes_postponed(std::size_t bytes) { bytes_postponed_ = bytes; }
  /// An estimate of what it would take to index all that is deferred.
  Work deferred_work() const { return wanted_ * work_of_a_filter_; }

  /// Forgets the session, but leaves its filters in the index. They are empty if it was not followed.
  Filters take(Number session);
  const Index& index() const { return index_; }
  Tag end_of_tags() const { return end_of_tags_; }
  std::size_t sessions() const { return sessions_.size(); }

 private:
  struct Followed {
    std::string name;
    std::shared_ptr<const Restriction> entitlement;  ///< Null in a cluster without security.
    Filters filters;
  };

  struct Deferred {
    Number session;  ///< Zero if the selector is no longer wanted.
    std::uint32_t bytes;
    wire::SubscriptionId id;
  };

  void prefetch_places(Bytes notes, std::size_t count) const;
  void apply(const SessionTable::FilterPut& note);
  void apply(const SessionTable::FilterRun& note);
  void apply(const SessionTable::FilterRemoved& note);
  void drop_deferred(Place& place);
  bool is_oldest_due() const;
  void pop_oldest();
  // These return the estimated work.
  Work index_oldest(Blame& blame);
  Work index(const Deferred& deferred, Bytes selector, Blame& blame);
  Work remove_leftovers();
  Tag unused_tag();

  Index index_;
  boost::unordered_flat_map<Number, Followed> sessions_;
  std::vector<Place> leftovers_;  ///< They are still in the index, but belong to no session.
  std::deque<Deferred> deferred_;
  Buffer selectors_;  ///< Those of `deferred_`, one after another.
  Serial first_deferred_ = 1, due_through_ = 0, restated_through_ = 0;
  std::size_t wanted_ = 0;  ///< How many of `deferred_` are.
  std::size_t bytes_postponed_ = 0;
  Work work_of_a_filter_ = 2000;  ///< A moving average.
  std::vector<Tag> free_tags_;
  Tag end_of_tags_ = 0;
};

}  // namespace weir
