#include "core/directory/watches.h"

#include "core/cluster/settings.h"
#include "core/directory/keys.h"
#include "ports/name_keys.h"

namespace weir::directory {

void Watches::add(std::string prefix, Directory::Changed changed) {
  const Watch& watch = watches_.emplace_back(Watch{std::move(prefix), std::move(changed)});
  if (watched_generation_) start_watch(watch);
}

void Watches::start() {
  if (watched_generation_ == generation()) return;
  if (watched_generation_)
    for (const Watch& watch : watches_) store_.unwatch(prefix_of(*watched_generation_) + watch.prefix);
  watched_generation_ = generation();
  for (const Watch& watch : watches_) start_watch(watch);
}

/// A report from etcd's watch does not show whether etcd has lost writes, so it counts only as a sign that the key
/// should be read.
void Watches::start_watch(const Watch& watch) {
  const std::string prefix = prefix_of(*watched_generation_);
  store_.watch(prefix + watch.prefix, [this, prefix, watched = *watched_generation_](const std::string& stored_key,
                                                                                     const Store::Value& stored) {
    if (watched != generation()) return;
    const std::string key = stored_key.substr(prefix.size());
    const Value value = value_from(watched, stored);
    on_unchecked_report(key, value);
    const Revision revision = value.revision;
    if (revision == reported_revisions_[key]) return;
    // Every broker hears of this change, and they must not all poll the witnesses. So the others wait to hear that the
    // writer or a witness has confirmed it. Whoever cannot wait reads the key itself.
    const Instant deadline =
        context_.clock.now + (can_wait_() ? context_.settings[setting::heartbeat_timeout] : Duration{});
    unfetched_.try_emplace(key, Unfetched{store_revision_of(watched, revision).value_or(0), deadline});
    context_.clock.wake_at(context_.clock.now);
  });
}

void Watches::catch_up(const std::string& prefix, std::function<void(bool reached)> done) {
  directory_.get(
      prefix, [=, this](const Answer& answer) { answer.reached ? catch_up_after(prefix, prefix, done) : done(false); });
}

/// Like a report from the watch, a page only says which keys to read. One read follows it even if all are known, since
/// that shows whether etcd had lost writes.
void Watches::catch_up_after(const std::string& key, const std::string& prefix, const std::function<void(bool)>& done) {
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
      directory_.get(unread, [=, this](const Answer& answer) {
        reads->has_failed |= !answer.reached || listed != generation();
        if (answer.reached && answer.value.revision != 0) tell_watchers(unread, answer.value);
        if (--reads->unanswered > 0) return;
        if (has_more && !reads->has_failed) return catch_up_after(last, prefix, done);
        done(!reads->has_failed);
      });
  });
}

void Watches::fetch_watched_keys() {
  std::erase_if(unfetched_, [this](const auto& entry) {
    const auto& [key, unfetched] = entry;
    if (unfetched.revision > local_.header().confirmed.revision && context_.clock.now < unfetched.deadline)
      return false;
    fetch_watched(key);
    return true;
  });
}

void Watches::fetch_watched(const std::string& key) {
  directory_.get(key, [this, key](const Answer& answer) {
    if (!answer.reached)
      unfetched_[key] = {.revision = ~Store::Revision{0},
                         .deadline = context_.clock.now + context_.settings[setting::heartbeat]};
    else if (answer.value.revision != 0)
      tell_watchers(key, answer.value);
  });
}

void Watches::tell_watchers(const std::string& key, const Value& value) {
  reported_revisions_[key] = value.revision;
  for (const Watch& watch : watches_)
    if (key.starts_with(watch.prefix)) watch.changed(key, value);
}

/// This is how a broker that starts during a rebuild gets the membership and the placements. Tenants are left out,
/// because an old disk may have credentials that were revoked since.
void Watches::tell_watchers_of_local_values() {
  const LocalCopy::Values values = local_.values();  // A watcher may add to them.
  for (const auto& [key, value] : values)
    if (is_watched(key) && !key.starts_with(kTenantKeys)) tell_watchers(key, value);
}

bool Watches::is_watched(std::string_view key) const {
  return std::ranges::any_of(watches_, [key](const Watch& watch) { return key.starts_with(watch.prefix); });
}

}  // namespace weir::directory
