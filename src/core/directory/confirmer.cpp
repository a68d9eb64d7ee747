#include "core/directory/confirmer.h"

#include <fmt/format.h>

#include "base/check.h"
#include "core/cluster/routine_interval.h"
#include "core/cluster/settings.h"
#include "protocol/directory_value.h"

namespace weir::directory {
namespace {
/// Even an idle broker reads the root this often, so that it soon notices a loss, or a rebuild that others have begun.
constexpr Duration kBetweenRootChecks = 1s;
}  // namespace

Confirmer::Confirmer(Context& context, Store& store, Peers& peers, Directory& directory, const Parts& parts)
    : context_(context),
      store_(store),
      peers_(peers),
      directory_(directory),
      local_(parts.local),
      watches_(parts.watches),
      etcd_(parts.etcd),
      founding_(parts.founding),
      replacer_(parts.replacer),
      poll_(context.settings, context.clock, peers, local_) {}

void Confirmer::on_entered(State state) {
  if (state == State::checking) poll_.begin(PeerPoll::Purpose::check, etcd_.seen());
  if (state == State::in_use) poll_.on_caught_up();
  if (state == State::starting) confirmed_at_root_ = 0;
  next_root_check_ = {};
  wanted_ = 0;
  announced_.reset();
  unconfirmed_.release_all(false);
}

/// `confirmed` must be from before the request was sent. A later confirmation may refer to an etcd that has since lost
/// this write and used its revision again, and only a further answer without an interruption rules that out.
void Confirmer::deliver_when_confirmed(Store::Revision revision, Store::Revision confirmed,
                                       HeldAnswers::Deliver deliver) {
  WEIR_CHECK(etcd_.state() == State::in_use && revision <= etcd_.seen().revision);
  if (revision <= std::max(confirmed, confirmed_at_root_)) return deliver(true);
  unconfirmed_.add(context_.clock.now, revision, std::move(deliver));
  want_confirmed(revision);
}

void Confirmer::want_confirmed(Store::Revision revision) {
  wanted_ = std::max(wanted_, revision);
  context_.clock.wake_at(context_.clock.now);
}

/// Writes that arrive during a poll share the next.
void Confirmer::start_or_stop_confirming() {
  if (wanted_ <= etcd_.confirmed()) {
    announced_.reset();  // Another broker's poll may have been quicker than ours.
  } else if (!announced_ || announced_->revision <= etcd_.confirmed()) {
    announced_ = etcd_.seen();
    poll_.begin(PeerPoll::Purpose::confirm, etcd_.seen());
    const Duration while_polling = routine_interval(context_.cluster.membership, context_.settings[setting::heartbeat]);
    next_root_check_ = std::min(next_root_check_, context_.clock.now + while_polling);
  }
}

void Confirmer::keep_polling() {
  if (etcd_.is_enrolled()) replacer_.assume_witnesses_if_none();
  if (etcd_.state() == State::in_use) start_or_stop_confirming();
  if (must_mark_branch()) mark_branch();
  if (is_polling()) poll_.ask(witnesses().all());
  // This is how a broker soon learns that it has been made a witness.
  if (poll_.take_was_asked() && !witnesses().includes(context_.cluster.self)) next_root_check_ = {};
  if (etcd_.is_enrolled()) replacer_.review_if_due();
  if (replacer_.is_in_charge() && etcd_.state() == State::in_use && !is_reading_root_) keep_witnesses();
  if (!is_reading_root_) read_root_if_due();
}

/// Two branches of etcd look alike until one is written to, so each could pass its checks, and then have its writes
/// confirmed by another half of the witnesses. A check therefore begins with a write, which it leaves with both halves.
bool Confirmer::must_mark_branch() const {
  return etcd_.state() == State::checking && poll_.purpose() == PeerPoll::Purpose::check && etcd_.is_enrolled() &&
         local_.header().has_cluster && (witnesses().current.can_split() || witnesses().former.can_split());
}

void Confirmer::mark_branch() {
  // A swap that fails is a write all the same.
  constexpr Store::Revision kImpossibleRevision = std::numeric_limits<std::int64_t>::max();
  if (is_marking_ || !context_.clock.due(next_mark_)) return;
  is_marking_ = true;
  store_.swap(Root::kKey, kImpossibleRevision, "never written", etcd_.required(),
              etcd_.validated([this, poll = poll_.number()](const Store::Answer& answer) {
                is_marking_ = false;
                if (!answer.reached)
                  next_mark_ = context_.clock.now + context_.settings[setting::heartbeat];
                else if (poll == poll_.number() && must_mark_branch())
                  poll_.begin(PeerPoll::Purpose::check_branch, etcd_.seen());
                context_.clock.wake_at(context_.clock.now);
              }));
}

void Confirmer::read_root_if_due() {
  const std::uint64_t finished_poll =
      is_polling() && !must_mark_branch() && poll_.has_enough_replies(witnesses()) ? poll_.number() : 0;
  const bool is_awaited = finished_poll != 0 || unconfirmed_.has_any_through(etcd_.confirmed());
  const bool has_changed =
      finished_poll > last_root_check_.finished_poll || etcd_.confirmed() > last_root_check_.confirmed;
  if (!(is_awaited && has_changed) && context_.clock.now < next_root_check_) return;

  const Duration heartbeat = context_.settings[setting::heartbeat];
  // If nothing waits but for this read, it is soon tried again. All brokers together may wait long for the founding.
  if (etcd_.state() == State::starting || (is_awaited && !founding_.awaits_founding()))
    next_root_check_ = context_.clock.now + heartbeat;
  else
    next_root_check_ = context_.clock.now +
                       routine_interval(context_.cluster.membership, is_polling() ? heartbeat : kBetweenRootChecks);
  // The read requires the writes that this broker knows of. After a poll, that includes what the witnesses knew.
  Store::Writes writes = etcd_.required();
  const Store::Writes& all = local_.header().unconfirmed;
  const Store::Writes newest(all.end() - std::min(all.size(), Store::kMostRequired - writes.size()), all.end());
  writes.insert(writes.end(), newest.begin(), newest.end());
  last_root_check_ = {local_.header().has_cluster, finished_poll, etcd_.confirmed(), newest,
                      newest.size() < all.size()};
  store_.get(Root::kKey, std::move(writes), expect_root(last_root_check_));
  if (is_polling() && !finished_poll) read_membership_if_it_lacks_a_witness();
}

/// A broker cannot poll a witness that joined while it was away. So it takes the membership unchecked, as at its start.
void Confirmer::read_membership_if_it_lacks_a_witness() {
  if (std::ranges::all_of(witnesses().all(),
                          [this](BrokerId witness) { return context_.cluster.membership.has(witness); }))
    return;
  store_.get(prefix_of(etcd_.generation()) + Membership::kKey, etcd_.required(),
             etcd_.validated([this](const Store::Answer& answer) {
               if (answer.value.revision != 0)
                 watches_.tell_watchers(Membership::kKey, value_from(etcd_.generation(), answer.value));
             }));
}

Store::Done Confirmer::expect_root(const RootCheck& check) {
  is_reading_root_ = true;
  poll_.on_read_sent();
  return etcd_.validated([this, check](const Store::Answer& answer) {
    is_reading_root_ = false;
    if (answer.reached) on_root(answer, check);
  });
}

void Confirmer::on_root(const Store::Answer& answer, const RootCheck& check) {
  // An interruption begins a new poll, so there has been none since the poll that this ends began.
  bool ends_poll = check.finished_poll == poll_.number() && !check.is_partial;
  local_.merge_unconfirmed(check.unconfirmed);
  if (check.is_partial) next_root_check_ = {};
  const bool is_founding = answer.value.revision == 0 && !check.knew_cluster;
  founding_.set_founding(is_founding);
  if (answer.value.revision == 0) {
    if (check.knew_cluster) return etcd_.begin_rebuilding();
    if (founding_.awaits_founding()) founding_.record_empty_disk(poll_.number());
  } else {
    const std::optional<Root> root = read_directory_value<Root>(directory_, Root::kKey, answer.value.bytes);
    if (!etcd_.accept_root(root)) return;
    root_ = *root;
    root_revision_ = answer.value.revision;
    context_.listing.intact_since = root->generation - root->intact_rebuilds;
    context_.listing.lost_writes_in = root->lost_writes_in;
    context_.listing.emptied_in = root->emptied_in;
    context_.listing.remembered_since = root->generation - root->full_rebuilds;
    context_.listing.placed_since = root->generation - std::max(root->nearly_full_rebuilds, root->intact_rebuilds);
    // A poll counts only if it was of the witnesses that the root still names afterwards. If not, it goes on.
    if (replacer_.update(root->witnesses)) {
      ends_poll = false;
      last_root_check_ = {};
    }
  }

  peers_.identities().raise_start(revision_of(etcd_.generation(), answer.newest.revision));
  if (etcd_.state() == State::starting) {
    watches_.start();
    etcd_.begin_checking();
  } else if (ends_poll && etcd_.state() == State::checking && !is_founding) {
    etcd_.begin_using();
  } else if (ends_poll && announced_) {
    etcd_.note_confirmed(*announced_);
    // The witnesses pass this on to any broker that is polling for the same writes.
    for (const BrokerId witness : witnesses().all()) peers_.tell_known_write(peers_.reach(witness));
    confirmed_at_root_ = std::max(confirmed_at_root_, announced_->revision);
  }
  if (etcd_.state() != State::in_use) return;
  etcd_.note_write(answer.newest);
  poll_.on_read_answered();
  confirmed_at_root_ = std::max(confirmed_at_root_, check.confirmed);
  unconfirmed_.release_through(confirmed_at_root_);
}

void Confirmer::keep_witnesses() {
  if (const auto next = replacer_.next_step(etcd_.confirmed() >= root_revision_)) return swap_witnesses(*next);
  if (!witnesses().former.empty() && wanted_ < root_revision_ && root_revision_ <= etcd_.seen().revision)
    want_confirmed(root_revision_);
}

void Confirmer::swap_witnesses(const Witnesses& next) {
  if (context_.clock.now < next_root_swap_) return;
  Root root = root_;
  root.witnesses = next;
  const Store::Done finish = expect_root({.knew_cluster = true, .confirmed = etcd_.confirmed()});
  store_.swap(
      Root::kKey, root_revision_, encode_directory_value(root), etcd_.required(),
      [=, this](const Store::Answer& answer) {
        if (!answer.reached) next_root_swap_ = context_.clock.now + context_.settings[setting::heartbeat];
        if (answer.swapped && next.former.empty())
          context_.telemetry.notice(
              "witnesses_replaced",
              fmt::format("they are now {}", fmt::join(names_of(context_.cluster.membership, next.all()), ", ")));
        finish(answer);
      });
}

std::string Confirmer::trouble_with_poll() const {
  if (!is_polling() || !poll_.is_overdue() || poll_.has_enough_replies(witnesses())) return {};
  std::vector<BrokerId> silent = witnesses().all();
  std::erase_if(silent, [this](BrokerId witness) { return poll_.has_replied(witness); });
  const std::vector<std::string> names = names_of(context_.cluster.membership, silent);
  std::string text = fmt::format(
      "too few brokers answer to confirm that etcd is up to date, so failover and new names wait; there is no reply "
      "from the witnesses {}",
      fmt::join(names, ", "));
  if (witnesses().can_check([this](BrokerId witness) { return poll_.has_replied(witness); }) &&
      poll_.rests_on_unsealed_witnesses(witnesses())) {
    std::vector<BrokerId> unsealed = witnesses().all();
    std::erase_if(unsealed, [this](BrokerId witness) { return !poll_.has_replied_unsealed(witness); });
    text += fmt::format(", and the empty or copied folders of {} vouch for nothing",
                        fmt::join(names_of(context_.cluster.membership, unsealed), ", "));
  }
  if (!local_.header().has_cluster || names.empty()) return text;
  return fmt::format("{} (start them, or if they are gone for good, run {} --without {})", text,
                     etcd_.rebuild_command(), fmt::join(names, " --without "));
}

}  // namespace weir::directory
