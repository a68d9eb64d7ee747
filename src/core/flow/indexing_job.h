#pragma once

#include "core/flow/downstream.h"

namespace weir {

/// Has a worker index the entries among the first frames that a parent's children have deferred. The Parent owns it.
/// Until it is done, nobody else may touch the index or the relay's own summary, and no child may be destroyed.
///
/// The other frames among those are handled afterwards. A fence may thus follow more entries than it stands for, just
/// as if the network had delayed it.
class IndexingJob {
 public:
  struct Share {
    Child* child;
    std::string frames;  ///< A copy of the start of its deferred frames.
    bool is_well_formed = true;
  };

  IndexingJob(Workers& workers, Downstream& downstream, std::vector<Share> shares)
      : shares_(std::move(shares)), job_(workers.start(Workers::Priority::live, 1, [this, &downstream](auto, auto) {
          for (Share& share : shares_) index(share, downstream);
        })) {}

  Job& job() const { return *job_; }
  const std::vector<Share>& shares() const { return shares_; }

 private:
  static void index(Share& share, Downstream& downstream) {
    Bytes frames = share.frames;
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;) {
      wire::dispatch<flow::Entries>(frame, [&](const flow::Entries& entries) {
        share.is_well_formed = share.is_well_formed && downstream.index(*share.child, entries);
      });
    }
  }

  std::vector<Share> shares_;
  const std::unique_ptr<Job> job_;
};

}  // namespace weir
