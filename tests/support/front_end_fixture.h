#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "core/broker/clients/authenticator.h"
#include "core/broker/clients/load_monitor.h"
#include "core/broker/clients/name_resolver.h"
#include "core/tenant/credential.h"
#include "protocol/directory_value.h"

namespace weir::front_end_test {

/// Records what is written to each connection, and which connections are paused or closed.
struct FakeNetwork : Network {
  ConnectionId dial(std::string_view address) override {
    dialled.emplace_back(address);
    return ConnectionId{++last_id};
  }
  Buffer& output(ConnectionId connection) override { return written[connection]; }
  std::size_t backlog(ConnectionId connection) const override { return backlogs[connection]; }
  Duration unacknowledged_for(ConnectionId connection) const override { return unacknowledged[connection]; }
  void pause_input(ConnectionId connection, bool is_paused) override { paused[connection] = is_paused; }
  void set_input_group(ConnectionId connection, InputGroup group) override { input_groups[connection] = group; }
  void close(ConnectionId connection) override { closed.insert(connection); }

  std::uint64_t last_id = 0;
  std::vector<std::string> dialled;
  std::map<ConnectionId, Buffer> written;
  mutable std::map<ConnectionId, std::size_t> backlogs;
  mutable std::map<ConnectionId, Duration> unacknowledged;
  std::map<ConnectionId, bool> paused;
  std::map<ConnectionId, InputGroup> input_groups;
  std::set<ConnectionId> closed;
};

/// Carries out each operation at once, but answers only when the test calls answer().
struct FakeDirectory : Directory {
  void get(std::string key, Done done) override {
    answers.push_back(std::bind_front(done, Answer{is_reachable, false, values[key]}));
  }
  void swap(std::string key, Revision expected, std::string bytes, Done done) override {
    const bool swapped = is_reachable && values[key].revision == expected;
    if (swapped) put(key, bytes);
    answers.push_back(std::bind_front(done, Answer{is_reachable, swapped, values[key]}));
  }
  void watch(std::string, Changed changed) override { watcher = changed; }
  Revision rebuilt_at() const override { return rebuilt; }

  void put(const std::string& key, const std::string& bytes) {
    values[key] = bytes.empty() ? Value{} : Value{bytes, ++revision};
  }
  void answer() {
    for (; !answers.empty(); answers.pop_front()) answers.front()();
  }
  /// Gives one answer out of turn.
  void answer_at(std::ptrdiff_t place) {
    const std::function<void()> give = std::move(answers.at(std::size_t(place)));
    answers.erase(answers.begin() + place);
    give();
  }

  bool is_reachable = true;
  Revision revision = 0, rebuilt = 0;
  std::map<std::string, Value> values;
  std::deque<std::function<void()>> answers;
  Changed watcher;
};

/// Stands in for the edge and the streams. A log learns a name when a channel is opened on it.
struct FakeLogs : NameResolver::Logs, NameLimits::Counts, LoadMonitor::Load {
  bool show_receipt(LogId, Bytes) override { return false; }
  explicit FakeLogs(Context& context) : context(context) {}

  bool leads(LogId log) const override { return names.contains(log); }
  bool is_accepting(LogId log) const override { return leads(log) && are_accepting; }
  bool is_taking_over(LogId log) const override { return log == taking_over && !leads(log); }
  bool is_down(BrokerId broker) const override { return broker == down; }
  bool knows(LogId log, std::string_view name) const override { return names.at(log).contains(name); }
  NameHolder holder_of(LogId, std::string_view) const override { return holder; }
  LogId find(wire::Role role, std::string_view name) const override {
    for (const auto& [log, known] : names)
      if (is_stream(log) == (role == wire::Role::publisher) && known.contains(name)) return log;
    return kNoLog;
  }
  std::vector<LogId> session_groups() const override {
    std::vector<LogId> groups;
    for (const auto& [log, known] : names)
      if (!is_stream(log)) groups.push_back(log);
    return groups;
  }
  bool takes_new_session(LogId) const override { return has_room; }
  void open(LogId log, ChannelKey, const wire::Open& open, Account*, NameResolver::Binding binding) override {
    names.at(log).emplace(open.name);
    opened.push_back({log, std::string(open.name), binding});
  }
  void release_if_unused(LogId, const std::string& name, std::uint64_t revision) override { release(name, revision); }

  std::size_t sessions() const override {
    std::size_t count = 0;
    for (const LogId group : session_groups()) count += names.at(group).size();
    return count;
  }
  std::size_t publishers_in(LogId stream) const override { return leads(stream) ? names.at(stream).size() : 0; }
  std::size_t publishers_of(const Account&) const override { return publishers_of_each_tenant; }
  Error check_quota(const Account& account, const Resource& resource) override {
    const bool has_room = context.tenants.accounts.has_room(account, resource, 1);
    return has_room ? Error{} : account.refusal(resource);
  }
  std::uint64_t fingerprint(std::uint64_t seed) const override { return seed + 31 * sessions(); }
  void recount_sessions() override { ++recounts; }

  std::uint64_t bytes_loaded() const override { return loaded; }
  std::uint64_t unsheddable_bytes() const override { return unsheddable; }
  std::uint64_t unused_record_bytes() const override { return unused_records; }
  void weigh_sessions(LoadShedder::Weights& weights) const override { weights = session_weights; }
  bool has_sessions(ConnectionId connection) const override { return with_sessions.contains(connection); }

  bool is_stream(LogId log) const { return context.cluster.membership.is_stream(log); }

  struct Opened {
    LogId log;
    std::string name;
    NameResolver::Binding binding;
  };
  Context& context;
  LogId taking_over = kNoLog;
  std::optional<BrokerId> down;
  std::map<LogId, std::set<std::string, std::less<>>> names;  ///< For each log that this broker leads.
  std::vector<Opened> opened;
  /// By default it does nothing, like a group whose log can save nothing more.
  std::function<void(const std::string&, std::uint64_t)> release = [](const std::string&, std::uint64_t) {};
  NameHolder holder;  ///< Of every session.
  bool are_accepting = true, has_room = true;
  std::size_t publishers_of_each_tenant = 0;
  int recounts = 0;
  std::uint64_t loaded = 0, unsheddable = 0, unused_records = 0;
  LoadShedder::Weights session_weights;
  std::set<ConnectionId> with_sessions;
};

/// What every part of the front end needs around it: the first of three brokers, in a secure cluster that has one
/// stream, two session groups for each broker, and the tenants "acme" and "rival".
class Fixture : public testing::Test {
 protected:
  static constexpr LogId kStream{0}, kOwnGroup{1}, kSecondOwnGroup{2}, kOthersGroup{3};

  static ClusterView three_brokers() {
    ClusterView cluster{.self = BrokerId{0}, .membership = {.shape = {.groups_per_broker = 2}}};
    for (const char* name : {"zero", "one", "two"})
      cluster.membership.members.push_back({.name = name, .client_address = std::string(name) + ":1"});
    cluster.layout = Layout(cluster.membership, 40);
    return cluster;
  }

  Account& add_account(const std::string& name) {
    Account& account = context.tenants.accounts[name];
    account.name = name;
    account.tenant.rights = {.publish = true, .subscribe = true, .public_names = true};
    return account;
  }

  ConnectionId accept() {
    const ConnectionId connection{++network.last_id};
    connections.on_accepted(connection);
    return connection;
  }
  /// Returns a connection that has been welcomed, and has nothing unread.
  ConnectionId connect(Account& account) {
    const ConnectionId connection = accept();
    connections.welcome(connection, {&account});
    network.written.erase(connection);
    return connection;
  }
  ConnectionId connect_through_proxy(Account& account) {
    const ConnectionId connection = accept();
    connections.start_proxying(connection, {&account}, BrokerId{1}, "secret");
    return connection;
  }

  /// Describes the frames that have been written to the connection since the last call, one word or phrase for each.
  std::string sent(ConnectionId connection) {
    std::string text;
    const Buffer written = std::move(network.written[connection]);
    Bytes frames = written.view();
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;) {
      if (!text.empty()) text += ", ";
      const bool is_known = wire::dispatch<wire::Welcome, wire::Heartbeat, wire::Redirect, wire::Ended>(
          frame, [&](const auto& message) { text += describe(message); });
      EXPECT_TRUE(is_known);
    }
    return text;
  }

  Context context{.clock = {.now = Instant{1h}},
                  .cluster = three_brokers(),
                  .tenants = {.operator_hash = hash_of(new_credential(kOperator))}};
  Account &acme = add_account("acme"), &rival = add_account("rival");
  FakeNetwork network;
  FakeDirectory directory;
  FakeLogs logs{context};
  DirectoryLimiter limiter{directory, context.tenants.accounts, context.clock.now};
  std::vector<ConnectionId> reported_closed;
  ConnectionTable connections{context, network,
                              [this](ConnectionId closed, bool) { reported_closed.push_back(closed); }};

 private:
  static std::string describe(const wire::Welcome&) { return "welcome"; }
  static std::string describe(const wire::Heartbeat&) { return "heartbeat"; }
  static std::string describe(const wire::Redirect& redirect) {
    return redirect.address.empty() ? "retry" : "redirect to " + std::string(redirect.address);
  }
  static std::string describe(const wire::Ended& ended) {
    return (ended.channel ? "refused: " : "closed: ") + std::string(name_of(ended.code));
  }
};

}  // namespace weir::front_end_test
