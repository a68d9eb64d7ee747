#pragma once

#include <map>

#include "core/broker/clients/deleted_sessions.h"
#include "core/cluster/context.h"
#include "core/tenant/directory_limiter.h"

namespace weir {

/// Replaces the bindings of deleted sessions with tombstones (see DeletedSessions). The FrontEnd owns it.
///
/// A binding is deleted only once its tombstone is written, so the directory always has one or the other. If the
/// directory fails, the binding stays. Each key has one request under way at most, which carries all that wait for it.
class TombstoneWriter {
 public:
  TombstoneWriter(Context& context, DirectoryLimiter& directory) : context_(context), directory_(directory) {}

  /// The session's deletion must have been saved in its group's log.
  void replace_binding(const std::string& name, Directory::Revision binding);

 private:
  /// Reads the key, or does the swap in `operation`, which adds the first `written` of those that wait for it.
  void submit(const std::string& key, DirectoryLimiter::Operation operation = {}, std::size_t written = 0);
  void on_answer(const std::string& key, const Directory::Answer& answer, std::size_t written);

  Context& context_;
  DirectoryLimiter& directory_;
  std::map<std::string, std::vector<DeletedSessions::Tombstone>> waiting_;  ///< By key. No list is empty.
};

}  // namespace weir
