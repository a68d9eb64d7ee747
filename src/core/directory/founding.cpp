#include "core/directory/founding.h"

#include <memory>
#include <utility>

#include "core/directory/keys.h"
#include "core/directory/listed.h"
#include "protocol/directory_value.h"

namespace weir::directory {
namespace {

using State = FoundingOutcome::State;

/// Each request requires all that the earlier answers showed, so an attempt ends if etcd goes back in its course. The
/// requests in flight own it.
class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  Attempt(Store& store, std::set<std::string> without, std::function<void(FoundingOutcome)> done)
      : store_(store), without_(std::move(without)), done_(std::move(done)) {}

  void start() {
    get(Root::kKey, [this](const Store::Answer& root) {
      if (root.value.revision != 0) return finish(State::exists);
      get(Membership::kKey, [this](const Store::Answer& answer) { on_membership(answer.value); });
    });
  }

 private:
  void on_membership(const Store::Value& stored) {
    if (stored.revision == 0) return finish(State::waiting, "no broker that has the founders' file has reached etcd");
    const auto membership = decode_directory_value<Membership>(value_from(0, stored).bytes);
    if (!membership || membership->members.empty())
      return finish(State::refused, "this build cannot read the membership that etcd holds");
    membership_ = *membership;
    for (const std::string& name : without_)
      if (membership_.find(name) == kNoBroker) return finish(State::refused, "there is no broker named " + name);
    if (present().size() < 2)
      return finish(State::refused, "too few brokers would be left; plan a cluster without those instead");

    unanswered_ = membership_.members.size();
    for (const Member& member : membership_.members) {
      get(empty_disk_key(member.name), [this, name = member.name](const Store::Answer& answer) {
        if (answer.value.revision == 0 && !without_.contains(name)) absent_.push_back(name);
        if (--unanswered_ == 0) write_root();
      });
    }
  }

  std::vector<BrokerId> present() const {
    std::vector<BrokerId> brokers = possible_witnesses(membership_);
    std::erase_if(brokers, [this](BrokerId id) { return without_.contains(membership_[id].name); });
    return brokers;
  }

  void write_root() {
    if (!absent_.empty()) {
      std::ranges::sort(absent_);
      return finish(State::waiting, "there is no reply from " + listed(absent_) +
                                        " (start them; only if they have no data that matters, leave them out with "
                                        "weir init --without)");
    }
    has_sent_root_ = true;
    const Root root{membership_.identity, 0, true, {.current = choose_witnesses(membership_, present())}};
    store_.swap(Root::kKey, 0, encode_directory_value(root), {newest_}, checked([this](const Store::Answer& answer) {
                  finish(answer.swapped ? State::founded : State::exists);
                }));
  }

  void get(std::string key, Store::Done then) { store_.get(std::move(key), {newest_}, checked(std::move(then))); }

  Store::Done checked(Store::Done then) {
    return [self = shared_from_this(), then = std::move(then)](const Store::Answer& answer) {
      if (!self->done_) return;
      if (!answer.reached || answer.lacks_required) return self->finish(State::waiting, "etcd does not answer");
      if (answer.newest.revision > self->newest_.revision) self->newest_ = answer.newest;
      then(answer);
    };
  }

  void finish(State state, std::string reason = {}) {
    std::exchange(done_, nullptr)({state, std::move(reason), has_sent_root_});
  }

  Store& store_;
  const std::set<std::string> without_;
  std::function<void(FoundingOutcome)> done_;  ///< Null once it has been called.
  Store::WriteId newest_;
  Membership membership_;
  std::size_t unanswered_ = 0;
  std::vector<std::string> absent_;
  bool has_sent_root_ = false;
};

}  // namespace

void try_to_found(Store& store, std::set<std::string> without, std::function<void(FoundingOutcome)> done) {
  std::make_shared<Attempt>(store, std::move(without), std::move(done))->start();
}

}  // namespace weir::directory
