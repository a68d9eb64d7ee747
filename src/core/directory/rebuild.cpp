#include "core/directory/rebuild.h"

#include "base/check.h"
#include "core/cluster/placements.h"
#include "core/cluster/routine_interval.h"
#include "core/cluster/settings.h"
#include "core/directory/latest_starts.h"
#include "ports/name_keys.h"
#include "protocol/directory_value.h"

namespace weir::directory {
namespace {
/// Enough to fill the transactions that the etcd client keeps in flight.
constexpr std::size_t kMostInFlight = 240;
/// The values of a "done" key.
constexpr const char* kDone = "done";
constexpr const char* kDoneAndIntact = "done, and etcd had lost nothing";
constexpr const char* kDoneAndUnsure = "done, and knew of no write to look for";
}  // namespace

Rebuild::Rebuild(Context& context, Store& store, LocalCopy& local, std::string name, Owner& owner)
    : context_(context), store_(store), local_(local), name_(std::move(name)), owner_(owner) {
  WEIR_CHECK(local_.header().has_cluster);
}

void Rebuild::work() {
  if (!context_.clock.due(next_root_read_)) return;
  Attempt& attempt = *attempt_;
  for (; !attempt.unwritten.empty() && attempt.in_flight < kMostInFlight; attempt.unwritten.pop_front())
    write_entry(std::move(attempt.unwritten.front()), /*is_carried=*/false);
  for (; !attempt.uncarried.empty() && attempt.in_flight < kMostInFlight; attempt.uncarried.pop_front())
    write_entry(std::move(attempt.uncarried.front()), /*is_carried=*/true);
  // Each read of the root leads to one further step, so a step that fails is tried again after the next read.
  if (attempt.in_flight > 0) return;
  const Duration heartbeat = context_.settings[setting::heartbeat];
  next_root_read_ = context_.clock.now +
                    (!attempt.done_as.empty() ? routine_interval(context_.cluster.membership, heartbeat) : heartbeat);
  get(Root::kKey, [this](const Store::Answer& answer) { on_root(answer.value); });
}

void Rebuild::add(const std::string& key, const Directory::Value& value) {
  if (has_joined() && value.revision != 0) attempt_->unwritten.emplace_back(key, value);
}

Store::Done Rebuild::expect_answer(Then then, std::function<void()> if_unreached) {
  ++attempt_->in_flight;
  return [=, this, weak = std::weak_ptr(attempt_)](const Store::Answer& answer) {
    const std::shared_ptr<Attempt> attempt = weak.lock();
    if (!attempt) return;
    --attempt->in_flight;
    if (!answer.reached) {
      next_root_read_ = context_.clock.now + context_.settings[setting::heartbeat];
      if (if_unreached) if_unreached();
      return;
    }
    if (answer.lacks_required || attempt->interruptions.value_or(answer.interruptions) != answer.interruptions) {
      attempt_ = std::make_shared<Attempt>();
      return;
    }
    attempt->interruptions = answer.interruptions;
    if (answer.newest.revision > attempt->newest.revision) attempt->newest = answer.newest;
    then(answer);
  };
}

void Rebuild::get(std::string key, Then then) {
  store_.get(std::move(key), {attempt_->newest}, expect_answer(std::move(then)));
}

void Rebuild::swap(std::string key, Store::Revision expected, std::string bytes, Then then) {
  store_.swap(std::move(key), expected, std::move(bytes), {attempt_->newest}, expect_answer(std::move(then)));
}

void Rebuild::on_root(const Store::Value& stored) {
  if (stored.revision == 0 && !owner_.on_empty_etcd()) return;
  const std::uint64_t cluster = local_.header().identity, next = local_.header().newest.generation + 1;
  const std::optional<Root> root = stored.revision ? decode_directory_value<Root>(stored.bytes) : Root{cluster};
  if (!root || root->cluster != cluster) return owner_.on_foreign_root();
  // Only a whole etcd can show that the cluster has been restored once more.
  if (local_.header().is_left_behind && (stored.revision == 0 || !root->is_complete)) return owner_.on_left_behind();
  const bool is_old = root->generation < next;
  if (is_old && root->is_complete && !owner_.is_known_to_share_history() && attempt_->checked_root != stored.revision)
    return check_for_another_history(*root, stored);
  if ((is_old || !root->is_complete) && !attempt_->has_compared_histories)
    return get(LatestStarts::kKey,
               [=, this](const Store::Answer& answer) { compare_histories(answer.value, stored, *root); });
  if (is_old) {
    const bool has_gone_back = !root->is_complete || root->generation + 1 < next;
    Root begun{cluster, next, false, {}, has_gone_back ? next : root->lost_writes_in, root->intact_rebuilds};
    begun.emptied_in = stored.revision == 0 ? next : root->emptied_in;
    begun.full_rebuilds = has_gone_back ? 0 : root->full_rebuilds;
    begun.nearly_full_rebuilds = has_gone_back ? 0 : root->nearly_full_rebuilds;
    return swap(Root::kKey, stored.revision, encode_directory_value(begun),
                [this](const Store::Answer& answer) { on_root(answer.value); });
  }
  if (root->is_complete) return owner_.on_generation(root->generation);
  if (root->generation > next) return owner_.on_generation(root->generation - 1);
  attempt_->root = *root;
  if (!has_joined()) return join(next);
  get(prefix_of(next) + Membership::kKey,
      [this, stored](const Store::Answer& answer) { on_membership(answer.value, stored.revision); });
}

/// A broker whose folder missed a restore knows of confirmed writes that no witness does. If a stream has started since
/// all that it knows, the cluster has gone on without those, and a rebuild would put them in the place of newer ones.
void Rebuild::check_for_another_history(const Root& root, const Store::Value& stored) {
  const auto start_in = [](Bytes value) {
    return decode_directory_value<Placement>(value).value_or(Placement{}).start.id;
  };
  // A broker may have missed a start, and then helped in a rebuild, which etcd has lost. It shares that history.
  std::uint64_t known_start = local_.header().contributed_at;
  for (const auto& [key, value] : local_.values())
    if (key.starts_with(kStreamKeys)) known_start = std::max(known_start, start_in(value.bytes));

  const auto go_on = [this, stored] {
    attempt_->checked_root = stored.revision;
    if (local_.header().unchecked_streams.empty()) local_.set_left_behind(false);
    on_root(stored);
  };
  const auto on_confirmed_write = [=, this, weak = std::weak_ptr(attempt_)](const Store::Answer& answer) {
    if (weak.expired()) return;
    --attempt_->in_flight;
    if (!answer.reached) return;
    if (answer.lacks_required || root.generation < local_.header().newest.generation) return owner_.on_left_behind();
    go_on();
  };
  const std::string first = prefix_of(root.generation) + std::string(kStreamKeys);
  ++attempt_->in_flight;
  store_.list(first, first + '~', [=, this, weak = std::weak_ptr(attempt_)](const Store::Page& page) {
    if (weak.expired()) return;
    const auto is_later = [&](const auto& one) {
      return start_in(value_from(root.generation, one.second).bytes) > known_start;
    };
    if (std::ranges::any_of(page.values, is_later))
      return store_.get(Root::kKey, {local_.header().confirmed}, on_confirmed_write);
    --attempt_->in_flight;
    if (page.reached) go_on();
  });
}

void Rebuild::join(std::uint64_t generation) {
  attempt_->generation = generation;
  for (const auto& [key, value] : local_.values()) add(key, value);
  next_root_read_ = {};
  owner_.on_rebuild_joined();
}

/// Most values are known to many brokers, so it reads first: in etcd a read costs far less than a swap that fails.
void Rebuild::write_entry(Entries::value_type entry, bool is_carried) {
  const std::string key = prefix_of(attempt_->generation) + entry.first;
  const auto try_again = [=, this] { (is_carried ? attempt_->uncarried : attempt_->unwritten).push_back(entry); };
  const auto on_swapped = [try_again](const Store::Answer& answer) {
    if (!answer.swapped) try_again();
  };
  const auto on_read = [=, this](const Store::Answer& answer) {
    const Directory::Value present = value_from(attempt_->generation, answer.value);
    if (present.revision >= entry.second.revision || (is_carried && !should_carry(entry, present))) return;
    store_.swap(key, answer.value.revision, stored_as_restored(entry.second), {attempt_->newest},
                expect_answer(on_swapped, try_again));
  };
  store_.get(key, {attempt_->newest}, expect_answer(on_read, try_again));
}

void Rebuild::on_membership(const Store::Value& stored, Store::Revision root_revision) {
  const Directory::Value value = value_from(attempt_->generation, stored);
  auto membership = decode_directory_value<Membership>(value.bytes);
  if (!membership) return;  // This broker's disk is empty, and no other broker has got this far.
  const bool has_read_logs = queue_names();
  const std::optional<Member> move = owner_.wanted_move(*membership);
  const std::string key = own_done_key(*membership);
  if (!attempt_->unwritten.empty()) {
    next_root_read_ = {};
  } else if (move && !attempt_->moves.contains(moving_key(key))) {
    swap(moving_key(key), attempt_->moving_revision, encode_directory_value(*move),
         [=, this](const Store::Answer& answer) {
           attempt_->moving_revision = answer.value.revision;
           if (answer.swapped) attempt_->moves[moving_key(key)] = *move;
         });
  } else if (move && !move->is_challenged && !has_read_logs) {
    move_with_others(std::move(*membership), stored);
  } else if (key == attempt_->done_as) {
    wait_for_others(std::move(*membership), stored, root_revision);
  } else if (has_read_logs) {
    finish_own_part(key);
  }
  owner_.on_membership(value);
}

/// A broker that cannot enrol yet has no logs if it gets this far, and speaks for the listed holder of its name.
std::string Rebuild::own_done_key(const Membership& membership) const {
  const Membership& own = context_.cluster.self == kNoBroker ? membership : context_.cluster.membership;
  const BrokerId id = own.find(name_);
  return done_key(attempt_->generation, name_, id == kNoBroker ? 0 : own[id].tenure);
}

/// A broker needs the membership to read its logs, so the name bindings may have to wait for a later read of the root.
/// Returns false if they do.
bool Rebuild::queue_names() {
  const std::optional<Entries> names = owner_.names();
  if (!names) return false;
  for (const auto& [key, value] : *names) {
    Directory::Revision& queued = attempt_->queued_names[key];
    if (value.revision <= queued) continue;
    queued = value.revision;
    add(key, value);
  }
  return true;
}

void Rebuild::finish_own_part(const std::string& key) {
  Attempt& attempt = *attempt_;
  if (attempt.in_flight > 0) {
    next_root_read_ = {};
    return;
  }
  // A broker that restarts without this record believes that it was left out, and forgets what it knew. If its disk
  // hangs, that is still better than holding up every failover in the cluster.
  local_.set_contributed_to(attempt.generation, std::max<std::int64_t>(context_.read_time_of_day() / 1ns, 0));
  context_.names_listed_in = attempt.generation;
  attempt.disk_deadline =
      std::min(attempt.disk_deadline, context_.clock.now + context_.settings[setting::failback_delay]);
  if (!local_.is_contribution_on_disk() && context_.clock.now < attempt.disk_deadline) return;
  next_root_read_ = {};
  write_done_key(key);
}

/// Nothing else is in flight, so the read that may be refused shares its transaction with no other step.
void Rebuild::write_done_key(const std::string& key) {
  const auto is_intact = std::make_shared<bool>();
  // A broker knows of no write just after a rebuild, and even an empty etcd would pass its test.
  const char* const if_intact = local_.header().newest.write.revision != 0 ? kDoneAndIntact : kDoneAndUnsure;
  const Store::Done write = expect_answer([=, this](const Store::Answer&) {
    swap(key, 0, *is_intact ? if_intact : kDone, [this, key](const Store::Answer&) { attempt_->done_as = key; });
  });
  store_.get(Root::kKey, {local_.header().newest.write, local_.header().confirmed},
             [is_intact, write](Store::Answer answer) {
               *is_intact = !std::exchange(answer.lacks_required, false);
               write(answer);
             });
}

/// The "done" keys that count here were read before this membership was. So no broker can still add a member to it.
void Rebuild::wait_for_others(Membership membership, const Store::Value& stored, Store::Revision root_revision) {
  Attempt& attempt = *attempt_;
  attempt.waiting_for.clear();
  std::vector<std::string> awaited_keys;
  for (const Member& member : membership.members) {
    const std::string key = done_key(attempt.generation, member.name, member.tenure);
    if (member.retired || attempt.done.contains(key)) continue;
    attempt.waiting_for.push_back(member.name);
    awaited_keys.push_back(key);
  }

  if (attempt.waiting_for.empty()) {
    // The old witnesses have no say in this, because every broker knows of the rebuild.
    Root complete{local_.header().identity, attempt.generation, true, ideal_witnesses(membership)};
    complete.lost_writes_in = attempt.was_etcd_intact() ? attempt.root.lost_writes_in : attempt.generation;
    if (complete.lost_writes_in < attempt.generation) complete.intact_rebuilds = attempt.root.intact_rebuilds + 1;
    complete.emptied_in = attempt.root.emptied_in;
    const auto is_missed = [](const Member& member) { return member.retired && !member.has_handed_on; };
    const std::size_t missed = attempt.empty_disks.size() + std::ranges::count_if(membership.members, is_missed);
    if (missed <= 1) complete.nearly_full_rebuilds = attempt.root.nearly_full_rebuilds + 1;
    if (missed == 0) complete.full_rebuilds = attempt.root.full_rebuilds + 1;
    return carry_over(membership, [=, this] {
      swap(Root::kKey, root_revision, encode_directory_value(complete),
           [this](const Store::Answer& answer) { on_root(answer.value); });
    });
  }
  const auto is_given_up = [this](const std::string& name) {
    return given_up_.contains(name) && owner_.is_out_of_reach(name);
  };
  if (std::ranges::all_of(attempt.waiting_for, is_given_up)) {
    for (Member& member : membership.members)
      if (std::ranges::count(attempt.waiting_for, member.name)) member.draining = member.retired = true;
    return replace_membership(membership, stored);
  }
  for (const std::string& key : awaited_keys) read_done_key(key);
}

void Rebuild::read_done_key(const std::string& key) {
  get(key, [this, key](const Store::Answer& answer) {
    if (answer.value.revision == 0) return;
    attempt_->done.insert(key);
    attempt_->has_lost_writes |= answer.value.bytes != kDoneAndIntact && answer.value.bytes != kDoneAndUnsure;
    attempt_->has_kept_a_write |= answer.value.bytes == kDoneAndIntact;
    if (answer.value.bytes == kDoneAndUnsure) attempt_->empty_disks.insert(key);
  });
}

}  // namespace weir::directory
