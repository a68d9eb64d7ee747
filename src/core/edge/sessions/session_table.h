#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "core/edge/sessions/offset_vector.h"
#include "core/edge/sessions/selectors.h"
#include "core/log/state_machine.h"
#include "matching/filter/cost.h"
#include "protocol/channel_key.h"

namespace weir {

/// What a session group's log adds up to: each session's filters, and the cut up to which it has confirmed.
/// An entry is a run of notes, which take effect together. A snapshot is simply the notes that would rebuild it.
///
/// Entries are small, and by the time one arrives all that it touches has left the cache. So they are only queued, and
/// are read many at a time, or when somebody looks. A Session is up to date when it is handed out, and not for longer.
class SessionTable : public StateMachine {
 public:
  using Number = std::uint32_t;

  struct Session {
    // What a change touches comes first.
    OffsetVector cursor;  ///< Null until its first change: before that it is owed nothing.
    Outcomes outcomes;
    Selectors selectors;

    Number number = 0;
    std::string name;
    std::uint64_t instance = 0;
    std::uint64_t binding = 0;      ///< The revision of the directory's binding from the name to this group.
    std::uint64_t entitlement = 0;  ///< The version of its tenant's entitlement under which it was made.
    Code ended = Code::ok;          ///< If not ok, this is a tombstone, kept so that the gap can never pass unnoticed.
    Cost cost;  ///< Of all its filters, so that its tenant is charged for them without their being compiled.
    std::uint32_t failed_loads = 0;  ///< Attempts in a row to load it that were begun and not ended. See Quarantine.
    bool is_reported = false;        ///< A broker has crashed or hung in one of its filters.
  };

  enum class Note : std::uint8_t {
    claimed = 1,
    at,
    reached,
    put,
    removed,
    refused,
    took,
    ended,
    erased,
    charged = 32,
    loading,
    reported
  };

  /// A process opened the session, which is made if it is new.
  struct Claimed {
    static constexpr auto kType = Note::claimed;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
    Number session;
    Bytes name;
    std::uint64_t instance, binding, entitlement;
  };
  /// Sets the cut that the following Reached notes mean.
  struct At {
    static constexpr auto kType = Note::at;
    static constexpr int kFieldNumbers[] = {1};
    Offsets offset_vector;
  };
  struct Reached {
    static constexpr auto kType = Note::reached;
    static constexpr int kFieldNumbers[] = {1};
    Number session;
  };
  struct Put {
    static constexpr auto kType = Note::put;
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    Number session;
    wire::SubscriptionId id;
    Bytes selector;
  };
  struct Removed {
    static constexpr auto kType = Note::removed;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    wire::SubscriptionId id;
  };
  struct Refused {
    static constexpr auto kType = Note::refused;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    Refusal refusal;
  };
  struct Took {
    static constexpr auto kType = Note::took;
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    Number session;
    std::uint64_t through, answered;
  };
  struct Ended {
    static constexpr auto kType = Note::ended;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    Code code;
  };
  struct Erased {
    static constexpr auto kType = Note::erased;
    static constexpr int kFieldNumbers[] = {1};
    Number session;
  };
  /// In the same entry as the changes that altered it.
  struct Charged {
    static constexpr auto kType = Note::charged;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    Cost cost;
  };
  struct Loading {
    static constexpr auto kType = Note::loading;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    std::uint32_t failed_loads;
  };
  struct Reported {
    static constexpr auto kType = Note::reported;
    static constexpr int kFieldNumbers[] = {1, 2};
    Number session;
    bool is_reported;
  };

  const std::map<Number, Session>& sessions() const { return current().sessions_; }
  const Session& at(Number number) const { return *current().by_number_.at(number); }
  const Session* find(std::string_view name) const;
  Number unused_number() const { return sessions().empty() ? 1 : sessions_.rbegin()->first + 1; }

  std::unique_ptr<StateMachine> make_empty() const override { return std::make_unique<SessionTable>(); }
  void apply(Offset, Bytes entry) override;
  bool write_snapshot_part(Buffer& out, Cursor& cursor) const override;
  void write_snapshot_entry(Buffer& out, Offset, Bytes entry) const override { out.append(entry); }
  void read_snapshot(Bytes parts) override { read(parts); }
  std::size_t divide_snapshot(Bytes parts, std::size_t bytes) const override;

 private:
  /// All but its filters.
  static void restate(Buffer& out, const Session& session);
  /// Writes some of its filters, from the id `first` on. Returns the id to go on from, if any are left.
  static std::optional<wire::SubscriptionId> restate_filters(Buffer& out, const Session& session,
                                                             wire::SubscriptionId first);
  const SessionTable& current() const;
  void read(Bytes notes);
  void prefetch_sessions(Bytes notes);
  void apply(const Claimed& note);
  void apply(const At& note) { at_ = offset_vector_at(note.offset_vector); }
  template <class AboutOne>
  void apply(const AboutOne& note);
  void apply(Session& session, const Reached&) { session.cursor = at_; }
  void apply(Session& session, const Put& note) { session.selectors.put(note.id, note.selector); }
  void apply(Session& session, const Removed& note) { session.selectors.remove(note.id); }
  void apply(Session& session, const Refused& note) { session.outcomes.refusals.push_back(note.refusal); }
  void apply(Session& session, const Took& note) { session.outcomes.take(note.through, note.answered); }
  void apply(Session& session, const Charged& note) { session.cost = note.cost; }
  void apply(Session& session, const Loading& note) { session.failed_loads = note.failed_loads; }
  void apply(Session& session, const Reported& note) { session.is_reported = note.is_reported; }
  void apply(Session& session, const Ended& note);
  void apply(Session& session, const Erased&);

  std::map<Number, Session> sessions_;
  std::map<std::string_view, Session*> by_name_;
  boost::unordered_flat_map<Number, Session*> by_number_;  ///< Every note looks here, and a tree is too slow.
  OffsetVector at_;
  Buffer unread_;
};

}  // namespace weir
