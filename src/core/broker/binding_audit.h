#pragma once

#include "core/broker/logs.h"
#include "core/directory/guard.h"

namespace weir {

/// Makes the directory agree with the logs that this broker leads, once etcd has been rebuilt. Roles owns it.
///
/// A rebuild misses the names of a log whose copies are away or damaged, and such a log may come back. So in each epoch
/// and each generation, and now and then in between, a primary offers the directory the names that are older than the
/// generation. As in a rebuild, the later binding wins. If that is another log's, the record here is given up, and
/// whoever uses it is told. So it is if a later session of the name has been deleted (see DeletedSessions).
class BindingAudit {
 public:
  BindingAudit(Context& context, directory::Guard& directory, Logs& logs, Edge& edge)
      : context_(context), directory_(directory), logs_(logs), edge_(edge) {}

  void work();

 private:
  using Name = directory::Entries::value_type;
  /// One pass over a log's names.
  struct Pass {
    Epoch epoch = 0;
    std::uint64_t generation = 0;
    Instant expires_at;
    directory::Entries unchecked;
    std::size_t in_flight = 0;
    Instant resume_at;
    bool needs_placements = false;  ///< Replica::upsets() may not know of every stream's recoveries yet.
  };

  void advance(Replica& replica);
  /// Calls `done` once, with false if the name must be offered again. `pass` tells whether the answers still matter.
  void offer(LogId log, const Name& name, const std::weak_ptr<Pass>& pass, const std::function<void(bool)>& done);
  void read_placements(const std::shared_ptr<Pass>& pass);
  bool is_still_held(LogId log, const Name& name) const;
  /// Returns false if the name must be offered again.
  bool on_answer(LogId log, const Name& name, const Directory::Answer& answer);
  /// The same, for the answer that has the session's tombstone, if there is one.
  bool on_tombstones(LogId log, const Name& name, const Directory::Answer& answer);

  Context& context_;
  directory::Guard& directory_;
  Logs& logs_;
  Edge& edge_;
  std::map<LogId, std::shared_ptr<Pass>> passes_;
  std::size_t in_flight_ = 0;
};

}  // namespace weir
