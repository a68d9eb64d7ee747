#include "runtime/etcd/watch.h"

#include <algorithm>

namespace weir::etcd {

void Watch::add(std::string prefix, std::function<void(Changes)> report) {
  prefixes_.push_back(std::move(prefix));
  reports_.push_back(std::move(report));
  start();
}

void Watch::remove(const std::string& prefix) {
  for (auto index = std::ssize(prefixes_); index-- > 0;) {
    if (prefixes_[index] != prefix) continue;
    prefixes_.erase(prefixes_.begin() + index);
    reports_.erase(reports_.begin() + index);
  }
  start();
}

void Watch::start() {
  ++starts_;
  cancel_();
  if (prefixes_.empty()) return;
  seen_ = 0;
  member_ = members_.current();
  cancel_ = http_.send({members_[member_], "/v3/kv/txn", ranges_request(prefixes_), 10s},
                       [this](int status, std::string_view body) {
                         if (status == 200 && take(read_ranges(body))) {
                           follow();
                         } else {
                           retry();
                         }
                       });
}

void Watch::follow() {
  read_again_later(seen_);
  unconfirmed_ = prefixes_.size();
  http_.after(kConfirmationTimeout, [this, start_number = starts_] {
    if (start_number == starts_ && unconfirmed_ > 0) retry();
  });
  cancel_ = http_.send({.server = members_[member_],
                        .target = "/v3/watch",
                        .body = watch_request(prefixes_, seen_),
                        .on_line =
                            [this](std::string_view line) {
                              if (!take(read_watch_line(line))) retry();
                            }},
                       [this](int, std::string_view) { retry(); });
}

void Watch::read_again_later(Store::Revision complete_through) {
  http_.after(kRereadInterval, [=, this, start_number = starts_] {
    if (start_number != starts_) return;
    http_.send({members_[member_], "/v3/kv/txn", ranges_request(prefixes_, complete_through), 10s},
               [=, this](int status, std::string_view body) {
                 if (start_number != starts_) return;
                 const std::optional<Changes> changes = status == 200 ? read_ranges(body) : std::nullopt;
                 // A reading that the watch has overtaken might report a key's older value after its newer one.
                 if (!changes || changes->through < seen_) return read_again_later(complete_through);
                 read_again_later(changes->through);
                 take(changes);
               });
  });
}

bool Watch::take(std::optional<Changes> changes) {
  if (!changes) return false;
  seen_ = std::max(seen_, changes->through);
  unconfirmed_ -= changes->confirms_watch;
  for (std::size_t index = 0; index < prefixes_.size(); ++index) {
    Changes its_own;
    std::ranges::copy_if(changes->values, std::back_inserter(its_own.values),
                         [&](const auto& change) { return change.first.starts_with(prefixes_[index]); });
    if (!its_own.values.empty()) reports_[index](std::move(its_own));
  }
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
