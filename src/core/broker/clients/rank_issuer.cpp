#include "core/broker/clients/rank_issuer.h"

#include "ports/name_keys.h"

namespace weir {

RankIssuer::RankIssuer(Directory& directory, std::string_view broker, const Instant& now)
    : directory_(directory), key_(std::string(kRankKeys).append(broker)), now_(now) {}

void RankIssuer::request(Done done) { requests_.push_back({writes_ + 1, now_ + kTimeout, std::move(done)}); }

Instant RankIssuer::work() {
  for (; !requests_.empty() && requests_.front().deadline <= now_; requests_.pop_front())
    requests_.front().done(Error{Code::unavailable, "a client-id needs etcd, which did not answer in time"});
  if (requests_.empty()) return kNever;
  if (!is_writing_ && now_ >= next_write_) {
    is_writing_ = true;
    ++writes_;
    next_write_ = now_ + kLeastBetweenWrites;
    directory_.swap(key_, revision_, "rank", std::bind_front(&RankIssuer::on_answer, this));
  }
  return std::min(requests_.front().deadline, is_writing_ ? kNever : next_write_);
}

void RankIssuer::on_answer(const Directory::Answer& answer) {
  is_writing_ = false;
  if (!answer.reached) return;
  revision_ = answer.value.revision;
  if (!answer.swapped) return;
  for (; !requests_.empty() && requests_.front().first_write <= writes_; requests_.pop_front())
    requests_.front().done(revision_);
}

}  // namespace weir
