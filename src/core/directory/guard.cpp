#include "core/directory/guard.h"

#include <fmt/format.h>
#include "core/cluster/routine_interval.h"
#include "protocol/directory_value.h"

#include "core/directory/listed.h"
#include "core/log/settings.h"

namespace weir::directory {
namespace {

/// A new broker may be one of a thousand that start together.
Duration pace_at_start(const LocalCopy& local) {
  const auto saved = local.values().find(Membership::kKey);
  const auto membership =
      saved == local.values().end() ? std::nullopt : decode_directory_value<Membership>(saved->second.bytes);
  return membership ? routine_interval(*membership, {}) : 3s;
}

}  // namespace

Guard::Guard(Context& context, Store& store, Peers& peers, Journal& journal, std::string name, Runtime runtime,
             Names names, EtcdState::WantedMove wanted_move)
    : context_(context),
      store_(store),
      peers_(peers),
      local_(journal),
      lifetime_(context, local_, std::move(name), std::move(runtime)),
      watches_(context, store, *this, local_, [this] { return can_leave_confirming_to_others(); }),
      etcd_(context, store, peers, local_, lifetime_, watches_, std::move(names), std::move(wanted_move),
            [this](State state) { on_entered(state); }),
      founding_(context, store, local_, lifetime_, etcd_),
      replacer_(context, peers),
      confirmer_(context, store, peers, *this, {local_, watches_, etcd_, founding_, replacer_}) {}

bool Guard::can_leave_confirming_to_others() const { return etcd_.state() == State::in_use && !is_witness(); }

void Guard::on_entered(State state) {
  if (state == State::starting) {
    // A peer's frame can cause this, and transit, which reads that, must not call what waits for etcd.
    for (HeldAnswers* held : {&confirmer_.unconfirmed(), &unchecked_, &unsent_})
      next_turn_.emplace_back([failed = std::exchange(*held, {})]() mutable { failed.release_all(false); });
  }
  confirmer_.on_entered(state);
  unchecked_.release_all(state == State::in_use);
  unsent_.release_all(state == State::checking);
}

void Guard::work() {
  if (lifetime_.must_restart()) return;
  if (!std::exchange(has_started_, true)) {
    store_.set_pace(pace_at_start(local_));
    etcd_.start();
  }
  if (lifetime_.finish_stopping() || lifetime_.finish_stepping_aside()) return;
  for (const auto& callback : std::exchange(next_turn_, {})) callback();
  if (context_.clock.housekeeping) {
    if (etcd_.is_enrolled()) store_.set_pace(routine_interval(context_.cluster.membership, {}));
    unsent_.expire(context_.clock.now);
    unchecked_.expire(context_.clock.now);
    confirmer_.expire_answers();
    unflushed_.expire(context_.clock.now);
    // Until etcd has answered, the folder may turn out to be another cluster's, and must be left as it is.
    if (etcd_.is_enrolled() || etcd_.state() != State::starting)
      local_.compact(context_.settings[setting::segment_bytes]);
  }
  if (etcd_.has_been_in_use()) lifetime_.report_joining();
  if (unflushed_.has_any_through(local_.flushed())) unflushed_.release_through(local_.flushed());
  confirmer_.poll().send_replies();
  etcd_.obey_recorded_order();
  if (etcd_.state() == State::rebuilding) return etcd_.rebuild()->work();
  confirmer_.keep_polling();
  if (etcd_.state() != State::starting) watches_.fetch_watched_keys();
}

/// Returns true if no operation can be sent now. `done` is then told in the next turn that etcd was not reached.
bool Guard::fail_if_unusable(Done& done) {
  if (etcd_.state() == State::checking || etcd_.state() == State::in_use) return false;
  next_turn_.push_back([done = std::move(done)] { done({}); });
  context_.clock.wake_at(context_.clock.now);
  return true;
}

/// A broker reports the end of a rebuild one round trip before it can use etcd. What is asked meanwhile waits for that.
void Guard::send_later(std::function<void()> send, Done done) {
  unsent_.add(context_.clock.now, 0, [send = std::move(send), done = std::move(done)](bool is_usable) {
    if (!is_usable) return done({});
    send();
  });
}

void Guard::get(std::string key, Done done) {
  if (is_just_rebuilt()) return send_later([=, this] { get(key, done); }, done);
  if (fail_if_unusable(done)) return;
  store_.get(prefix_of(generation()) + key, etcd_.required(), when_usable(key, std::move(done)));
}

void Guard::swap(std::string key, Revision expected, std::string bytes, Done done) {
  if (is_just_rebuilt()) return send_later([=, this] { swap(key, expected, bytes, done); }, done);
  if (fail_if_unusable(done)) return;
  expect_change();
  send_swap(key, expected, bytes, when_usable(key, std::move(done)));
}

void Guard::swap_unconfirmed(std::string key, Revision expected, std::string bytes, Done done) {
  if (fail_if_unusable(done)) return;
  send_swap(key, expected, bytes, when_usable(key, std::move(done), /*needs_confirming=*/false));
}

void Guard::send_swap(const std::string& key, Revision expected, const std::string& bytes, const Store::Done& finish) {
  const std::string stored_key = prefix_of(generation()) + key;
  if (const auto revision = store_revision_of(generation(), expected))
    return store_.swap(stored_key, *revision, stored_as_new(bytes), etcd_.required(), finish);

  // The caller expects a value that a rebuild put back, and etcd compares only its own revisions.
  store_.get(stored_key, etcd_.required(), etcd_.validated([=, this](const Store::Answer& answer) {
    if (!answer.reached || value_from(generation(), answer.value).revision != expected) return finish(answer);
    store_.swap(stored_key, answer.value.revision, stored_as_new(bytes), etcd_.required(), finish);
  }));
}

void Guard::put_back(std::string key, Value value, Done done) {
  if (fail_if_unusable(done)) return;
  const std::string stored_key = prefix_of(generation()) + key;
  const Store::Done finish = when_usable(key, std::move(done));
  store_.get(stored_key, etcd_.required(), etcd_.validated([=, this](const Store::Answer& answer) {
    if (!answer.reached || value_from(generation(), answer.value).revision >= value.revision ||
        value.revision >= revision_of(generation(), 0))
      return finish(answer);
    expect_change();
    store_.swap(stored_key, answer.value.revision, stored_as_restored(value), etcd_.required(), finish);
  }));
}

void Guard::list_unchecked(const std::string& prefix, const std::function<void(const Revisions&, bool)>& done,
                           Revisions found) {
  const std::string stored_prefix = prefix_of(generation());
  const std::string after = stored_prefix + (found.empty() ? prefix : found.rbegin()->first);
  std::string end = stored_prefix + prefix;
  ++end.back();
  store_.list(after, end,
              [=, this, asked_in = generation(), found = std::move(found)](const Store::Page& page) mutable {
                for (const auto& [stored_key, stored] : page.values)
                  found[stored_key.substr(stored_prefix.size())] = value_from(asked_in, stored).revision;
                if (page.has_more && !page.values.empty()) return list_unchecked(prefix, done, std::move(found));
                done(found, page.reached);
              });
}

/// Turns the store's answer into the directory's, and gives that to `done` as soon as it may be acted on.
Store::Done Guard::when_usable(const std::string& key, Done done, bool needs_confirming) {
  return etcd_.validated(
      [=, this, known = local_.revision_of(key), confirmed = etcd_.confirmed()](const Store::Answer& stored) {
        if (!stored.reached) return done({});
        const Answer answer{true, stored.swapped, value_from(generation(), stored.value)};
        // etcd can lose one value and keep later writes, for example if somebody deletes a key by hand.
        if (answer.value.revision < known) {
          etcd_.begin_rebuilding();
          return done({});
        }
        // A broker cannot poll its peers until it has the membership, and the membership is all that it asks for until
        // then.
        if (!etcd_.is_enrolled()) return done(answer);

        const auto deliver = [=, this](bool is_valid) {
          // An answer that was released just before this one may have begun a rebuild.
          if (!is_valid || etcd_.state() != State::in_use) return done({});
          if (answer.value.revision != 0 && watches_.is_watched(key)) local_.remember(key, answer.value);
          done(answer);
        };
        const auto on_checked = [=, this, newest = stored.newest](bool is_valid) {
          if (!is_valid || etcd_.state() != State::in_use) return done({});
          etcd_.note_write(newest);
          if (!needs_confirming) return deliver(true);
          // A value that a rebuild put back was confirmed in an earlier generation, and a deletion leaves no value.
          const Store::Revision written = store_revision_of(generation(), answer.value.revision).value_or(0);
          confirmer_.deliver_when_confirmed(answer.swapped ? newest.revision : std::min(written, newest.revision),
                                            confirmed, deliver);
        };
        if (etcd_.state() == State::in_use) return on_checked(true);
        unchecked_.add(context_.clock.now, 0, on_checked);
      });
}

void Guard::remember(const std::string& key, const Value& value) {
  if (local_.remember(key, value) && etcd_.rebuild()) etcd_.rebuild()->add(key, value);
}

/// A retired broker takes no part in a rebuild, so the membership stands in for what it remembered.
Directory::Revision Guard::rebuilt_at() const {
  Revision revision = revision_of(context_.listing.remembered_since, 0);
  for (const Member& member : context_.cluster.membership.members)
    if (generation_of(member.deleted_ranks_below) < generation())
      revision = std::max(revision, member.deleted_ranks_below);
  return revision;
}

void Guard::await_flush(std::function<void(bool)> done) {
  if (local_.is_on_disk(local_.newest_value_mark())) return done(true);
  unflushed_.add(context_.clock.now, local_.newest_value_mark(), std::move(done));
}

void Guard::watch(std::string prefix, Changed changed) {
  watches_.add(std::move(prefix), std::move(changed));
  if (!etcd_.is_using_local_values()) return;
  next_turn_.push_back([this] { watches_.tell_watchers_of_local_values(); });
  context_.clock.wake_at(context_.clock.now);
}

void Guard::set_unreadable(const std::string& key, bool is_unreadable) {
  constexpr std::size_t kMostKeys = 100;
  if (!is_unreadable)
    unreadable_keys_.erase(key);
  else if (unreadable_keys_.size() < kMostKeys && unreadable_keys_.insert(key).second)
    context_.telemetry.notice("etcd_value_unreadable", key + ", which another version of Weir may have written");
}

void Guard::expect_change() {
  if (!etcd_.is_enrolled()) return;
  for (const BrokerId witness : replacer_.witnesses().all()) peers_.reach(witness);
}

std::string Guard::why_unreached() const {
  if (!etcd_.refusal().empty()) return "etcd refused: " + etcd_.refusal();
  const std::string text = trouble();
  return text.empty() ? Directory::why_unreached() : text;
}

std::string Guard::trouble() const {
  if (!unreadable_keys_.empty())
    return fmt::format("this build cannot read what etcd holds under {}; another version of Weir may have written it",
                       listed({unreadable_keys_.begin(), unreadable_keys_.end()}));
  if (std::string text = etcd_.trouble(); !text.empty()) return text;
  return awaits_founding() ? FoundingWait::kNoCluster : confirmer_.trouble_with_poll();
}

}  // namespace weir::directory
