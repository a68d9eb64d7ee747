#include "tools/deploy/founder.h"

#include "tools/deploy/etcd_connection.h"

namespace weir::deploy {

Founder::State Founder::poll() {
  if (attempt_.valid() && attempt_.wait_for(0s) != std::future_status::ready) return State::waiting;
  if (finish() == State::waiting) {
    attempt_ = future_of<directory::FoundingOutcome>(
        [this](auto done) { directory::try_to_found(*store_, without_, std::move(done)); });
  }
  return last_.state;
}

Founder::State Founder::finish() {
  if (attempt_.valid()) last_ = attempt_.get();
  has_written_ |= last_.has_sent_root;
  return last_.state;
}

}  // namespace weir::deploy
