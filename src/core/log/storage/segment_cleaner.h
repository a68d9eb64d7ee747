#pragma once

#include "core/log/journal/write_allowance.h"
#include "core/log/storage/local_log.h"

namespace weir {

/// Copies one log's live entries out of the segments that the budget calls sparse, so that those can be removed.
///
/// Only fetched history makes segments sparse. It lies in the journal newest first, among the entries that were
/// appended meanwhile, so trimming its oldest part leaves a few newer entries in each segment that it took.
///
/// Each ReplicaStorage owns one. A crash at any moment loses nothing: the journal removes a segment only once the
/// copies are on disk, and a restart keeps one of each pair that it finds.
class SegmentCleaner {
 public:
  SegmentCleaner(Context& context, Journal& journal, LocalLog& local_log)
      : context_(context), journal_(journal), local_log_(local_log) {}

  /// Call it in every turn that has time for housekeeping. It copies at most one chunk.
  void work();

 private:
  Context& context_;
  Journal& journal_;
  LocalLog& local_log_;
  WriteAllowance allowance_{journal_, context_.settings};
  Instant next_chunk_;
};

}  // namespace weir
