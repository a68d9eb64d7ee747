#pragma once

#include "core/broker/logs.h"
#include "core/directory/guard.h"

namespace weir {

/// What earlier builds wrote under kDeletedSessionKeys. They let a name be made again, and deleted, while its log was
/// away, and only this shows that the record in that log is out of date.
struct DeletedSessions {
  struct Tombstone {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::string name;
    Directory::Revision binding = 0;
  };
  static constexpr int kFieldNumbers[] = {1};
  std::vector<Tombstone> tombstones;
};

/// Lists the logs that this broker leads, once in each generation of a rebuilt etcd. Roles owns it.
///
/// A rebuild misses the names of a log whose copies are away or damaged. So each log's primary puts its names back, and
/// then writes the log's listed_key(). No name counts as new until all logs have done so (see ListingWatcher). A
/// session group that has been restarted from nothing cannot put back the names that it lost. If etcd has lost writes
/// too, its primary first sets Membership::names_lost_in.
///
/// Earlier builds could make one name in two logs. The later binding then wins, and the other record is given up.
class BindingAudit {
 public:
  BindingAudit(LogServices& services, directory::Guard& directory, MembershipWatcher& membership_watcher, Logs& logs,
               Edge& edge)
      : context_(services.context),
        placements_(services.placements),
        directory_(directory),
        membership_watcher_(membership_watcher),
        logs_(logs),
        edge_(edge) {}

  void work();

 private:
  using Name = directory::Entries::value_type;
  /// Takes false if the request must be made again.
  using Done = std::function<void(bool)>;
  enum class Step { read_streams, read_key, read_placement, offer_names, report_loss, write_key };
  /// The listing of one log. It begins again in each epoch, and ends at `read_key` if the log is listed already.
  struct Pass {
    Epoch epoch = 0;
    std::uint64_t generation = 0;
    Step step = Step::read_streams;
    Directory::Revision key_revision = 0;
    directory::Entries unchecked;
    std::size_t in_flight = 0;
    Instant resume_at;
  };

  void advance(Replica& replica);
  void take_step(Replica& replica, const std::shared_ptr<Pass>& pass);
  /// Counts a request as in flight. If it succeeds, the pass goes on to `next`.
  Done expect(const std::shared_ptr<Pass>& pass, Step next);
  void offer_names(const Replica& replica, const std::shared_ptr<Pass>& pass);
  void bind_anew(LogId log, const Name& name, Done done);
  bool has_lost_names(const Replica& replica, const Pass& pass) const;
  bool is_still_held(LogId log, const Name& name) const;
  /// Returns false if the name must be offered again.
  bool on_answer(LogId log, const Name& name, const Directory::Answer& answer);
  /// The same, for the answer that has the session's tombstone, if there is one.
  bool on_tombstones(LogId log, const Name& name, const Directory::Answer& answer);

  Context& context_;
  Placements& placements_;
  directory::Guard& directory_;
  MembershipWatcher& membership_watcher_;
  Logs& logs_;
  Edge& edge_;
  std::map<LogId, std::shared_ptr<Pass>> passes_;
  std::size_t in_flight_ = 0;
};

}  // namespace weir
