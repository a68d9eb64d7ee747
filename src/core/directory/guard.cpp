// The guard's operations: how a get, a swap or a watch passes through it.

#include "core/directory/guard.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "ports/name_keys.h"

namespace weir::directory {

Guard::Guard(Context& context, Store& store, Peers& peers, Journal& journal, std::string name, Runtime runtime,
             Names names)
    : context_(context),
      store_(store),
      peers_(peers),
      name_(std::move(name)),
      runtime_(std::move(runtime)),
      names_(std::move(names)),
      local_(journal),
      poll_(context.settings, context.clock, peers, local_),
      keeper_(context, peers) {
  peers_.gossip().on_known_write = [this](const KnownWrite& theirs, const Store::WriteId& confirmed) {
    on_peers_known_write(theirs, confirmed);
  };
}

void Guard::work() {
  if (must_restart_) return;
  if (!has_started_) start();
  if (is_stepping_aside_ && local_.is_enrolment_on_disk())
    return restart_broker("a peer knows of a later process with this broker's name and address");
  for (const auto& callback : std::exchange(next_turn_, {})) callback();
  if (context_.clock.housekeeping) {
    unsent_.expire(context_.clock.now);
    unchecked_.expire(context_.clock.now);
    unconfirmed_.expire(context_.clock.now);
    unflushed_.expire(context_.clock.now);
    local_.compact(context_.settings[setting::segment_bytes]);
  }
  if (has_been_in_use_ && local_.is_any_membership_on_disk() && !std::exchange(has_reported_joining_, true))
    runtime_.on_joined(local_.header().identity);
  if (unflushed_.has_any_through(local_.flushed())) unflushed_.release_through(local_.flushed());
  poll_.send_replies();
  if (recorded_order_) obey_recorded_order();
  if (state_ == State::rebuilding) return rebuild_->work();
  keep_polling();
  if (state_ != State::starting) fetch_watched_keys();
}

/// Returns true if no operation can be sent now. `done` is then told in the next turn that etcd was not reached.
bool Guard::fail_if_unusable(Done& done) {
  if (state_ == State::checking || state_ == State::in_use) return false;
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
  store_.get(prefix_of(generation()) + key, required(), when_usable(key, std::move(done)));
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
    return store_.swap(stored_key, *revision, stored_as_new(bytes), required(), finish);

  // The caller expects a value that a rebuild put back, and etcd compares only its own revisions.
  store_.get(stored_key, required(), validated([=, this](const Store::Answer& answer) {
               if (!answer.reached || value_from(generation(), answer.value).revision != expected)
                 return finish(answer);
               store_.swap(stored_key, answer.value.revision, stored_as_new(bytes), required(), finish);
             }));
}

void Guard::put_back(std::string key, Value value, Done done) {
  if (fail_if_unusable(done)) return;
  const std::string stored_key = prefix_of(generation()) + key;
  const Store::Done finish = when_usable(key, std::move(done));
  store_.get(stored_key, required(), validated([=, this](const Store::Answer& answer) {
               if (!answer.reached || value_from(generation(), answer.value).revision >= value.revision ||
                   value.revision >= revision_of(generation(), 0))
                 return finish(answer);
               expect_change();
               store_.swap(stored_key, answer.value.revision, stored_as_restored(value), required(), finish);
             }));
}

Store::Writes Guard::required() const {
  return {local_.header().newest.write, local_.header().confirmed, state_ == State::in_use ? seen_ : Store::WriteId{}};
}

void Guard::list_unchecked(const std::string& prefix, const std::function<void(const Revisions&)>& done,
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
                done(found);
              });
}

/// Wraps `then` in a check of whether the answer shows an interruption or a lost write, which starts a check or a
/// rebuild. If the answer cannot be used, `then` is told that etcd was not reached.
Store::Done Guard::validated(Then then) {
  return [this, rebuilds = rebuilds_, then = std::move(then)](const Store::Answer& answer) {
    if (!answer.reached || rebuilds != rebuilds_ || answer.interruptions < interruptions_) return then({});
    if (answer.lacks_required) {
      begin_rebuilding();
      return then({});
    }
    if (answer.interruptions > interruptions_ || answer.newest.revision > seen_.revision) seen_ = answer.newest;
    if (answer.interruptions > interruptions_) {
      interruptions_ = answer.interruptions;
      if (state_ != State::starting) begin_checking();
    }
    then(answer);
  };
}

/// Turns the store's answer into the directory's, and gives that to `done` as soon as it may be acted on.
Store::Done Guard::when_usable(const std::string& key, Done done, bool needs_confirming) {
  return validated([=, this, known = local_.revision_of(key), confirmed = confirmed()](const Store::Answer& stored) {
    if (!stored.reached) return done({});
    const Answer answer{true, stored.swapped, value_from(generation(), stored.value)};
    // etcd can lose one value and keep later writes, for example if somebody deletes a key by hand.
    if (answer.value.revision < known) {
      begin_rebuilding();
      return done({});
    }
    // A broker cannot poll its peers until it has the membership, and the membership is all that it asks for until
    // then.
    if (!is_enrolled()) return done(answer);

    const auto deliver = [=, this](bool is_valid) {
      // An answer that was released just before this one may have begun a rebuild.
      if (!is_valid || state_ != State::in_use) return done({});
      if (answer.value.revision != 0 && is_watched(key)) local_.remember(key, answer.value);
      done(answer);
    };
    const auto on_checked = [=, this, newest = stored.newest](bool is_valid) {
      if (!is_valid || state_ != State::in_use) return done({});
      note_write(newest);
      if (!needs_confirming) return deliver(true);
      // A value that a rebuild put back was confirmed in an earlier generation, and a deletion leaves no value.
      const Store::Revision written = store_revision_of(generation(), answer.value.revision).value_or(0);
      deliver_when_confirmed(answer.swapped ? newest.revision : std::min(written, newest.revision), confirmed, deliver);
    };
    if (state_ == State::in_use) return on_checked(true);
    unchecked_.add(context_.clock.now, 0, on_checked);
  });
}

/// `confirmed` must be from before the request was sent. A later confirmation may refer to an etcd that has since lost
/// this write and used its revision again, and only a further answer without an interruption rules that out.
void Guard::deliver_when_confirmed(Store::Revision revision, Store::Revision confirmed, HeldAnswers::Deliver deliver) {
  WEIR_CHECK(state_ == State::in_use && revision <= seen_.revision);
  if (revision <= std::max(confirmed, confirmed_at_root_)) return deliver(true);
  unconfirmed_.add(context_.clock.now, revision, std::move(deliver));
  want_confirmed(revision);
}

void Guard::remember(const std::string& key, const Value& value) {
  if (local_.remember(key, value) && rebuild_) rebuild_->add(key, value);
}

void Guard::await_flush(std::function<void(bool)> done) {
  if (local_.is_on_disk(local_.newest_value_mark())) return done(true);
  unflushed_.add(context_.clock.now, local_.newest_value_mark(), std::move(done));
}

void Guard::watch(std::string prefix, Changed changed) {
  const Watch& watch = watches_.emplace_back(Watch{std::move(prefix), std::move(changed)});
  if (watched_generation_) start_watch(watch);
  if (!rebuild_ || !rebuild_->has_joined()) return;
  next_turn_.push_back([this] { tell_watchers_of_local_values(); });
  context_.clock.wake_at(context_.clock.now);
}

/// A report from etcd's watch does not show whether etcd has lost writes, so it counts only as a sign that the key
/// should be read.
void Guard::start_watch(const Watch& watch) {
  const std::string prefix = prefix_of(*watched_generation_);
  store_.watch(prefix + watch.prefix, [this, prefix, watched = *watched_generation_](const std::string& stored_key,
                                                                                     const Store::Value& stored) {
    if (watched != generation()) return;
    const std::string key = stored_key.substr(prefix.size());
    const Revision revision = value_from(watched, stored).revision;
    if (revision == reported_revisions_[key]) return;
    // Every broker hears of this change, and they must not all poll the witnesses. So the others wait to hear that the
    // writer or a witness has confirmed it. Whoever cannot wait reads the key itself.
    const bool can_wait = state_ == State::in_use && !witnesses_.includes(context_.cluster.self);
    const Instant deadline =
        context_.clock.now + (can_wait ? context_.settings[setting::heartbeat_timeout] : Duration{});
    unfetched_.try_emplace(key, Unfetched{store_revision_of(watched, revision).value_or(0), deadline});
    context_.clock.wake_at(context_.clock.now);
  });
}

void Guard::catch_up(const std::string& prefix, std::function<void(bool reached)> done) {
  get(prefix, [=, this](const Answer& answer) { answer.reached ? catch_up_after(prefix, prefix, done) : done(false); });
}

/// Like a report from the watch, a page only says which keys to read. One read follows it even if all are known, since
/// that shows whether etcd had lost writes.
void Guard::catch_up_after(const std::string& key, const std::string& prefix, const std::function<void(bool)>& done) {
  const std::string stored_prefix = prefix_of(generation());
  std::string end = stored_prefix + prefix;
  ++end.back();
  store_.list(stored_prefix + key, end, [=, this, listed = generation()](const Store::Page& page) {
    if (!page.reached || listed != generation()) return done(false);
    std::vector<std::string> keys{prefix};
    std::string last;
    for (const auto& [stored_key, stored] : page.values) {
      last = stored_key.substr(stored_prefix.size());
      if (value_from(listed, stored).revision != reported_revisions_[last]) keys.push_back(last);
    }
    const bool has_more = page.has_more && !last.empty();
    struct Reads {
      std::size_t unanswered = 0;
      bool has_failed = false;
    };
    const auto reads = std::make_shared<Reads>(Reads{.unanswered = keys.size()});
    for (const std::string& unread : keys)
      get(unread, [=, this](const Answer& answer) {
        reads->has_failed |= !answer.reached || listed != generation();
        if (answer.reached && answer.value.revision != 0) tell_watchers(unread, answer.value);
        if (--reads->unanswered > 0) return;
        if (has_more && !reads->has_failed) return catch_up_after(last, prefix, done);
        done(!reads->has_failed);
      });
  });
}

void Guard::fetch_watched_keys() {
  std::erase_if(unfetched_, [this](const auto& entry) {
    const auto& [key, unfetched] = entry;
    if (unfetched.revision > confirmed() && context_.clock.now < unfetched.deadline) return false;
    fetch_watched(key);
    return true;
  });
}

void Guard::fetch_watched(const std::string& key) {
  get(key, [this, key](const Answer& answer) {
    if (!answer.reached)
      unfetched_[key] = {.revision = ~Store::Revision{0},
                         .deadline = context_.clock.now + context_.settings[setting::heartbeat]};
    else if (answer.value.revision != 0)
      tell_watchers(key, answer.value);
  });
}

void Guard::tell_watchers(const std::string& key, const Value& value) {
  reported_revisions_[key] = value.revision;
  for (const Watch& watch : watches_)
    if (key.starts_with(watch.prefix)) watch.changed(key, value);
}

/// This is how a broker that starts during a rebuild gets the membership and the placements. Tenants are left out,
/// because an old disk may have credentials that were revoked since.
void Guard::tell_watchers_of_local_values() {
  const LocalCopy::Values values = local_.values();  // A watcher may add to them.
  for (const auto& [key, value] : values)
    if (is_watched(key) && !key.starts_with(kTenantKeys)) tell_watchers(key, value);
}

bool Guard::is_watched(std::string_view key) const {
  return std::ranges::any_of(watches_, [key](const Watch& watch) { return key.starts_with(watch.prefix); });
}

}  // namespace weir::directory
