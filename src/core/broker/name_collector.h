#pragma once

#include "core/broker/logs.h"

namespace weir {

/// Removes the publishers' names that nobody can use again, from the directory and from the streams that this broker
/// leads. It also deletes the generated names whose processes have been away too long. Roles owns it.
///
/// A name's record keeps its event IDs and sequence numbers from being used again, so it may go only if nobody can open
/// the name again. That is so for a deleted tenant's pseudonym, whose key has gone, and for a generated name that has
/// been deleted. The record also stays until its events are trimmed, since a replay may begin at one of their IDs.
class NameCollector {
 public:
  NameCollector(Context& context, Directory& directory, Logs& logs)
      : context_(context), directory_(directory), logs_(logs) {}

  void work();

 private:
  using Deletions = std::map<std::string, std::uint64_t>;  ///< Of each tenant that has had any.

  /// One walk through a stream's names, for the tenants that had been deleted when it began.
  struct Pass {
    LogId stream{};
    Epoch epoch = 0;
    Deletions deletions;
    Offset head = 0;  ///< Those tenants have no later event.
    std::string last_visited = {};
    std::size_t in_flight = 0;
    bool must_repeat = false, is_over = false;
  };

  /// The endless walk through a stream's generated names.
  struct Sweep {
    Epoch epoch = 0;
    std::string last_visited = {};
    std::size_t in_flight = 0;
    std::map<std::string, Instant, std::less<>> away_since = {};
  };

  void collect_for_deleted_tenants();
  void advance(const std::shared_ptr<Pass>& pass, const PublisherTable& table);
  void advance(const std::shared_ptr<Sweep>& sweep, const Replica& replica, StreamWriter& writer);
  /// Deletes the name if it has been away too long.
  void note_presence(Sweep& sweep, StreamWriter& writer, const std::string& name);
  /// `done` is told whether the name has gone.
  void collect(LogId stream, const std::string& name, std::function<void(bool)> done);

  Context& context_;
  Directory& directory_;
  Logs& logs_;
  std::map<LogId, std::shared_ptr<Pass>> passes_;
  std::map<LogId, std::shared_ptr<Sweep>> sweeps_;
};

}  // namespace weir
