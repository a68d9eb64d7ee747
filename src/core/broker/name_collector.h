#pragma once

#include "core/broker/logs.h"

namespace weir {

/// Deletes the names of deleted tenants' publishers, from the directory and from the streams that this broker leads.
/// Roles owns it.
///
/// A name's record keeps its event IDs and sequence numbers from being used again, so it may go only if nobody can open
/// the name again. That is so for a pseudonym, whose key went with its tenant, but not for a public name. The record
/// also stays until its events are trimmed, since a replay may begin at one of their IDs.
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

  void advance(const std::shared_ptr<Pass>& pass, const PublisherTable& table);
  void collect(const std::shared_ptr<Pass>& pass, const std::string& name);
  void finish(Pass& pass, const std::string& name, bool is_unbound);

  Context& context_;
  Directory& directory_;
  Logs& logs_;
  std::map<LogId, std::shared_ptr<Pass>> passes_;
};

}  // namespace weir
