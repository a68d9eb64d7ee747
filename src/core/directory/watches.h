#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/cluster/context.h"
#include "core/directory/local_copy.h"

namespace weir::directory {

/// The directory's watches. etcd's own say only which keys to read, and each is then read through the directory, so
/// that watchers get checked values. The Guard owns it.
class Watches {
 public:
  using Value = Directory::Value;

  /// `can_wait` says whether to leave the confirming of a change to another broker at first.
  Watches(Context& context, Store& store, Directory& directory, const LocalCopy& local, std::function<bool()> can_wait)
      : context_(context), store_(store), directory_(directory), local_(local), can_wait_(std::move(can_wait)) {}

  void add(std::string prefix, Directory::Changed changed);
  /// Starts etcd's watches for this broker's generation, unless they are running.
  void start();
  /// As Directory::catch_up().
  void catch_up(const std::string& prefix, std::function<void(bool reached)> done);
  void fetch_watched_keys();
  void tell_watchers(const std::string& key, const Value& value);
  void tell_watchers_of_local_values();
  bool is_watched(std::string_view key) const;

  /// Hears each report of etcd's watch at once, even one from an etcd that may not be used.
  Directory::Changed on_unchecked_report = [](const std::string&, const Directory::Value&) {};

 private:
  using Answer = Directory::Answer;
  using Revision = Directory::Revision;

  struct Watch {
    std::string prefix;
    Directory::Changed changed;
  };
  /// A watched key that has changed. It is read once that write is known to be confirmed, or at the deadline.
  struct Unfetched {
    Store::Revision revision;
    Instant deadline;
  };

  std::uint64_t generation() const { return local_.header().newest.generation; }
  void start_watch(const Watch& watch);
  void catch_up_after(const std::string& key, const std::string& prefix, const std::function<void(bool)>& done);
  void fetch_watched(const std::string& key);

  Context& context_;
  Store& store_;
  Directory& directory_;
  const LocalCopy& local_;
  const std::function<bool()> can_wait_;
  std::deque<Watch> watches_;
  std::optional<std::uint64_t> watched_generation_;
  std::map<std::string, Revision> reported_revisions_;  ///< The revision of each watched key that the watchers have.
  std::map<std::string, Unfetched> unfetched_;
};

}  // namespace weir::directory
