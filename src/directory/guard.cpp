// The guard's operations: how a get, a swap or a watch passes through it.

#include "directory/guard.h"

#include "base/check.h"
#include "cluster/placements.h"

namespace weir::directory {

Guard::Guard(Context& context, Store& store, Peers& peers, Journal& journal, std::string name, Shell shell, Names names)
    : context_(context),
      store_(store),
      peers_(peers),
      name_(std::move(name)),
      shell_(std::move(shell)),
      names_(std::move(names)),
      local_(journal),
      poll_(context, peers) {
  peers_.on_known_write = [this](const KnownWrite& theirs) { hear(theirs); };
}

void Guard::work() {
  if (must_restart_) return;
  if (!has_started_) start();
  for (const auto& callback : std::exchange(next_turn_, {})) callback();
  for (HeldAnswers* held : {&unchecked_, &unannounced_, &announcing_}) held->expire(context_.now);
  if (context_.chores) local_.compact(context_.settings.segment_bytes);
  if (state_ == State::rebuilding) return rebuild_->work();
  keep_checking();
  if (!context_.chores || state_ == State::starting) return;
  for (const std::string& key : std::exchange(unfetched_, {})) fetch_watched(key);
}

/// If no operation can be sent now, this arranges for it to fail.
bool Guard::refuses(Done& done) {
  if (state_ == State::checking || state_ == State::in_use) return false;
  next_turn_.push_back([done = std::move(done)] { done({}); });
  context_.wake_at(context_.now);
  return true;
}

void Guard::get(std::string key, Done done) {
  if (refuses(done)) return;
  store_.get(prefix_of(generation()) + key, required(), answering(key, std::move(done)));
}

void Guard::swap(std::string key, Revision expected, std::string bytes, Done done) {
  if (refuses(done)) return;
  if (is_enrolled() && !Placements::is_key(key)) done = confirming(std::move(done));
  const std::string stored_key = prefix_of(generation()) + key;
  if (const auto revision = store_revision_of(generation(), expected))
    return store_.swap(stored_key, *revision, stored_as_new(bytes), required(), answering(key, std::move(done)));

  // The caller expects a value that a rebuild put back, and etcd compares only its own revisions.
  const Store::Done finish = answering(key, std::move(done));
  store_.get(stored_key, required(), screened([=, this](const Store::Answer& answer) {
               if (!answer.reached || value_from(generation(), answer.value).revision != expected)
                 return finish(answer);
               store_.swap(stored_key, answer.value.revision, stored_as_new(bytes), required(), finish);
             }));
}

/// Acts on the evidence that an answer carries. If the answer is then of no use, `then` is told that etcd was not
/// reached.
Store::Done Guard::screened(Then then) {
  return [this, rebuilds = rebuilds_, then = std::move(then)](const Store::Answer& answer) {
    if (!answer.reached || rebuilds != rebuilds_ || answer.interruptions < interruptions_) return then({});
    if (answer.lacks_required) {
      begin_rebuilding();
      return then({});
    }
    if (answer.interruptions > interruptions_) {
      interruptions_ = answer.interruptions;
      if (state_ != State::starting) begin_checking();
    }
    then(answer);
  };
}

/// Turns the store's answer into the directory's, and gives that to `done` as soon as it may be acted on.
Store::Done Guard::answering(const std::string& key, Done done) {
  return screened([=, this, known = local_.revision_of(key)](const Store::Answer& stored) {
    if (!stored.reached) return done({});
    const Answer answer{true, stored.swapped, value_from(generation(), stored.value)};
    // etcd can lose one value and keep later writes, for example if somebody deletes a key by hand.
    if (answer.value.revision < known) {
      begin_rebuilding();
      return done({});
    }
    // A broker cannot poll its peers until it has the roster, and the roster is all that it asks for until then.
    if (!is_enrolled()) return done(answer);

    const auto deliver = [=, this, newest = stored.newest](bool is_valid) {
      // An answer that was released just before this one may have begun a rebuild.
      if (!is_valid || state_ != State::in_use) return done({});
      note_write(newest);
      if (answer.value.revision != 0 && is_watched(key)) local_.remember(key, answer.value);
      done(answer);
    };
    if (state_ == State::in_use) return deliver(true);
    unchecked_.add(context_.now, deliver);
  });
}

/// Holds the answer to a swap that succeeded until the peers know of the write.
Directory::Done Guard::confirming(Done done) {
  return [this, done = std::move(done)](const Answer& answer) {
    if (!answer.swapped) return done(answer);
    WEIR_CHECK(state_ == State::in_use);
    unannounced_.add(context_.now, [done, answer](bool is_valid) { done(is_valid ? answer : Answer{}); });
  };
}

void Guard::remember(const std::string& key, const Value& value) {
  if (local_.remember(key, value) && rebuild_) rebuild_->add(key, value);
}

void Guard::watch(std::string prefix, Changed changed) {
  const Watch& watch = watches_.emplace_back(Watch{std::move(prefix), std::move(changed)});
  if (watched_generation_) start_watch(watch);
  if (!rebuild_ || !rebuild_->has_joined()) return;
  next_turn_.push_back([this] { tell_watchers_of_local_values(); });
  context_.wake_at(context_.now);
}

/// What etcd's watch reports carries no evidence, so it counts only as a sign that the key should be read.
void Guard::start_watch(const Watch& watch) {
  const std::string prefix = prefix_of(*watched_generation_);
  store_.watch(prefix + watch.prefix, [this, prefix, watched = *watched_generation_](const std::string& stored_key,
                                                                                     const Store::Value& stored) {
    if (watched != generation()) return;
    const std::string key = stored_key.substr(prefix.size());
    if (value_from(watched, stored).revision != told_[key]) fetch_watched(key);
  });
}

void Guard::fetch_watched(const std::string& key) {
  get(key, [this, key](const Answer& answer) {
    if (!answer.reached)
      unfetched_.insert(key);
    else if (answer.value.revision != 0)
      tell_watchers(key, answer.value);
  });
}

void Guard::tell_watchers(const std::string& key, const Value& value) {
  told_[key] = value.revision;
  for (const Watch& watch : watches_)
    if (key.starts_with(watch.prefix)) watch.changed(key, value);
}

/// This is how a broker that starts during a rebuild gets the roster, and the firms with which to let an operator in.
void Guard::tell_watchers_of_local_values() {
  const LocalCopy::Values values = local_.values();  // A watcher may add to them.
  for (const auto& [key, value] : values)
    if (is_watched(key)) tell_watchers(key, value);
}

bool Guard::is_watched(std::string_view key) const {
  return std::ranges::any_of(watches_, [key](const Watch& watch) { return key.starts_with(watch.prefix); });
}

}  // namespace weir::directory
