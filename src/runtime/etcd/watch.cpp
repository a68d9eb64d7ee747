#include "runtime/etcd/watch.h"

namespace weir::etcd {

void Watch::start() {
  ++starts_;
  cancel_();
  seen_ = 0;
  member_ = members_.current();
  cancel_ = http_.send({members_[member_], "/v3/kv/range", range_request(prefix_), 10s},
                       [this](int status, std::string_view body) {
                         if (status == 200 && take(read_range(body))) {
                           follow();
                         } else {
                           retry();
                         }
                       });
}

void Watch::follow() {
  cancel_ = http_.send({.server = members_[member_],
                        .target = "/v3/watch",
                        .body = watch_request(prefix_, seen_),
                        .on_line =
                            [this](std::string_view line) {
                              if (!take(read_watch_line(line))) retry();
                            }},
                       [this](int, std::string_view) { retry(); });
}

bool Watch::take(std::optional<Changes> changes) {
  if (!changes) return false;
  seen_ = std::max(seen_, changes->through);
  if (!changes->values.empty()) report_(std::move(*changes));
  return true;
}

void Watch::retry() {
  cancel_();
  members_.interruptions().note_failure(member_);
  http_.after(250ms, [this, start_number = starts_] {
    if (start_number != starts_) return;
    members_.check();
    start();
  });
}

}  // namespace weir::etcd
