#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "base/time.h"
#include "ports/store.h"

namespace weir::directory {

/// Holds answers from etcd that may not be acted on yet, each with the revision of the write that it depends on. The
/// Guard owns it. Each answer is delivered exactly once, as valid or not.
class HeldAnswers {
 public:
  using Deliver = std::function<void(bool is_valid)>;

  void add(Instant now, Store::Revision revision, Deliver deliver) {
    answers_.emplace(revision, Answer{now, std::move(deliver)});
  }
  bool empty() const { return answers_.empty(); }
  bool has_any_through(Store::Revision revision) const {
    return !answers_.empty() && answers_.begin()->first <= revision;
  }

  void release_all(bool is_valid) {
    deliver_if(is_valid, [](const Entry&) { return true; });
  }
  void release_through(Store::Revision revision) {
    deliver_if(true, [revision](const Entry& entry) { return entry.first <= revision; });
  }
  /// Gives up those that have waited as long as a request waits for an etcd that does not answer.
  void expire(Instant now) {
    deliver_if(false, [now](const Entry& entry) { return now - entry.second.since > kLongestHold; });
  }

 private:
  static constexpr Duration kLongestHold = 5s;

  struct Answer {
    Instant since;
    Deliver deliver;
  };
  using Entry = std::pair<const Store::Revision, Answer>;

  /// They are all taken out first, since a delivery may add or release others.
  void deliver_if(bool is_valid, const std::function<bool(const Entry&)>& is_chosen) {
    std::vector<Deliver> chosen;
    for (Entry& entry : answers_)
      if (is_chosen(entry)) chosen.push_back(std::move(entry.second.deliver));
    std::erase_if(answers_, is_chosen);
    for (const Deliver& deliver : chosen) deliver(is_valid);
  }

  std::multimap<Store::Revision, Answer> answers_;
};

}  // namespace weir::directory
