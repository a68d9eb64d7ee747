#include "core/broker/front_end.h"

#include "base/check.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

constexpr std::size_t kMostResolving = 65'536, kMostQuestions = 64;

bool is_valid_name(std::string_view name) {
  const auto is_printable = [](char letter) { return letter > ' ' && letter < 0x7f; };
  return !name.empty() && name.size() <= wire::kMaxNameBytes && std::ranges::all_of(name, is_printable);
}

}  // namespace

FrontEnd::FrontEnd(Host& host, Network& network, Directory& directory, Logs& logs, Edge& edge, Ask ask)
    : context_(host.context),
      journal_(host.journal),
      peers_(host.peers),
      placements_(host.placements),
      network_(network),
      directory_(directory),
      limiter_(directory, context_.tenants.accounts, context_.clock.now),
      logs_(logs),
      edge_(edge),
      ask_(std::move(ask)) {
  if (context_.tenants.operator_hash.empty()) return;
  tenants_.emplace(directory, context_.tenants.accounts, context_.tenants.operator_hash,
                   std::bind_front(&FrontEnd::on_tenant_changed, this),
                   [this] { return limiter_.allow_credential_check(); });
}

wire::Open FrontEnd::Request::get() const {
  wire::Open whole = open;
  whole.name = name;
  whole.advertisement = advertisement;
  return whole;
}

/// With an allowance for the copies that the directory makes.
std::size_t FrontEnd::Request::bytes() const { return 1024 + 2 * advertisement.size(); }

void FrontEnd::unbind(const std::string& name, std::uint64_t revision) {
  if (revision)
    limiter_.erase(context_.tenants.accounts.owner_of(name), key_of(wire::Role::subscriber, name), revision);
}

void FrontEnd::on_frame(ConnectionId connection, Bytes frame) {
  if (proxy_.owns(connection)) return proxy_.on_frame(connection, frame);
  const auto found = visitors_.find(connection);
  if (found == visitors_.end()) return;
  Visitor& visitor = found->second;
  const auto handle = [&](const auto& message) { on(connection, visitor, message); };
  using namespace wire;
  const bool understood = visitor.has_greeted
                              ? dispatch<wire::Change, Publish, Confirm, Open, Close, wire::Ask>(frame, handle)
                              : dispatch<Hello, Forward>(frame, handle);
  if (!understood) expel(connection, "that was not a frame of Weir's client protocol");
}

void FrontEnd::on_closed(ConnectionId connection) {
  if (proxy_.owns(connection)) return proxy_.close(connection);
  const auto found = visitors_.find(connection);
  if (found != visitors_.end() && found->second.account && !found->second.is_forwarded()) {
    WEIR_CHECK(found->second.account->here.connections > 0);
    --found->second.account->here.connections;
    context_.tenants.accounts.have_news = true;
  }
  visitors_.erase(connection);
  edge_.disconnect(connection);
  for (auto& [log, stream] : logs_.streams()) stream.stream_writer.disconnect(connection);
}

void FrontEnd::expel(ConnectionId connection, std::string_view why) {
  context_.telemetry.notice("client_expelled", why);
  hang_up(connection, {Code::protocol_error, std::string(why)});
}

void FrontEnd::hang_up(ConnectionId connection, const Error& why) {
  wire::write(network_.output(connection), wire::Ended{0, why.code, why.message});
  on_closed(connection);
  network_.close(connection);
}

void FrontEnd::on(ConnectionId connection, Visitor& visitor, const wire::Hello& hello) {
  if (hello.magic != wire::kClientMagic || !wire::highest_common(wire::kClientVersions, hello.versions()))
    return expel(connection, "this broker speaks " + wire::kClientVersions.text() + " of Weir's client protocol");
  visitor.versions = hello.versions();
  if (tenants_) return identify(connection, visitor, hello.credential);
  if (visitor.is_forwarded()) return pass_on(connection, visitor, hello.credential);
  welcome(connection, visitor);
}

void FrontEnd::on(ConnectionId connection, Visitor& visitor, const wire::Forward& forward) {
  // A stranger must not learn which addresses are brokers, so an unknown one is refused only by pass_on().
  const BrokerId target = proxy_.broker_at(forward.address);
  visitor.forward_to = target == kNoBroker ? context_.cluster.self : target;
  on(connection, visitor, forward.hello());
}

void FrontEnd::pass_on(ConnectionId connection, Visitor& visitor, Bytes credential) {
  WEIR_CHECK(tenants_.has_value() == (visitor.account != nullptr));
  if (visitor.forward_to == context_.cluster.self)
    return hang_up(connection, {Code::unavailable, "it knows of no other broker at that address"});
  if (peers_.is_down(visitor.forward_to))
    return hang_up(connection, {Code::unavailable, "it cannot reach that broker either"});
  const Error error =
      proxy_.open(connection, visitor.forward_to, wire::Hello::offering(visitor.versions, credential), visitor.account);
  if (error.code != Code::ok) return turn_away(connection, error);
  visitor.has_greeted = true;
}

void FrontEnd::welcome(ConnectionId connection, Visitor& visitor) {
  // A visitor without an account may do anything, so a secure cluster must never greet one.
  WEIR_CHECK(tenants_.has_value() == (visitor.account != nullptr));
  visitor.has_greeted = true;
  const Member& self = context_.cluster.membership[context_.cluster.self];
  wire::Welcome welcome{self.name, self.site, static_cast<std::uint32_t>(context_.settings.silence / 1ms)};
  for (const BrokerId neighbour : context_.cluster.layout.neighbours(context_.cluster.self))
    welcome.neighbours.push_back(context_.cluster.membership[neighbour].client_address);
  welcome.version = wire::highest_common(wire::kClientVersions, visitor.versions).value();
  wire::write(network_.output(connection), welcome);
}

/// A connection may outlast every broker that was named to it.
void FrontEnd::name_new_neighbours() {
  std::vector<BrokerId> neighbours = context_.cluster.layout.neighbours(context_.cluster.self);
  if (std::exchange(neighbours_, neighbours) == neighbours) return;
  for (auto& [connection, visitor] : visitors_)
    if (visitor.has_greeted && !visitor.is_forwarded()) welcome(connection, visitor);
}

void FrontEnd::on(ConnectionId connection, Visitor&, const wire::Publish& publish) {
  for (auto& [log, stream] : logs_.streams())
    if (stream.stream_writer.publish({connection, publish.channel}, publish)) return;
}

void FrontEnd::on(ConnectionId connection, Visitor&, const wire::Change& change) {
  edge_.change({connection, change.channel}, change);
}

void FrontEnd::on(ConnectionId connection, Visitor&, const wire::Confirm& confirm) {
  edge_.confirm(connection, confirm.checkpoint);
}

void FrontEnd::on(ConnectionId connection, Visitor& visitor, const wire::Close& close) {
  const ChannelKey channel_key{connection, close.channel};
  if (visitor.resolving.erase(close.channel) && close.graceful)
    wire::write(network_.output(connection), wire::Ended{close.channel, Code::closed, "closed"});
  edge_.close(channel_key, close);
  for (auto& [log, stream] : logs_.streams()) stream.stream_writer.close(channel_key, close);
}

void FrontEnd::on(ConnectionId connection, Visitor& visitor, const wire::Ask& ask) {
  if (visitor.account && !visitor.account->tenant.rights.administer) {
    const Bytes refusal = R"({"error":{"code":"forbidden","message":"that takes the right to administer"}})";
    return wire::write(network_.output(connection), wire::Reply{ask.id, refusal});
  }
  if (++visitor.questions > kMostQuestions) return expel(connection, "too many questions are unanswered");
  ask_(ask.json, [this, connection, id = ask.id](const std::string& json) {
    const auto found = visitors_.find(connection);
    if (found == visitors_.end()) return;
    WEIR_CHECK(found->second.questions > 0);  // Each is answered once.
    --found->second.questions;
    wire::write(network_.output(connection), wire::Reply{id, json});
  });
}

bool FrontEnd::is_log_for(wire::Role role, LogId log) const {
  return raw(log) < context_.cluster.membership.log_count() &&
         context_.cluster.membership.is_stream(log) == (role == wire::Role::publisher);
}

bool FrontEnd::leads(LogId log) const { return logs_.streams().contains(log) || edge_.groups().contains(log); }

bool FrontEnd::knows(LogId log, std::string_view name) const {
  if (context_.cluster.membership.is_stream(log)) return logs_.streams().at(log).stream_writer.knows(name);
  return edge_.groups().at(log).session_table().find(name);
}

LogId FrontEnd::find_locally(const wire::Open& open) const {
  const auto search = [&](const auto& led) {
    for (const auto& [log, role] : led)
      if (knows(log, open.name)) return log;
    return kNoLog;
  };
  return open.role == wire::Role::publisher ? search(logs_.streams()) : search(edge_.groups());
}

void FrontEnd::on(ConnectionId connection, Visitor& visitor, const wire::Open& open) {
  const ChannelKey channel_key{connection, open.channel};
  if (open.channel <= visitor.last_channel || open.role > wire::Role::subscriber || open.instance == 0 ||
      (open.erase && open.role == wire::Role::publisher) || visitor.resolving.size() >= kMostResolving)
    return expel(connection, "that channel cannot be opened");
  visitor.last_channel = open.channel;
  if (!is_valid_name(open.name))
    return refuse(channel_key, {Code::invalid_name, "a name is 1 to 128 printable ASCII characters, without spaces"});
  if (!visitor.account) return place(channel_key, visitor, open);
  const auto name = name_for(*visitor.account, open);
  if (!name) return refuse(channel_key, name.error());
  wire::Open scoped = open;
  scoped.name = *name;
  place(channel_key, visitor, scoped);
}

void FrontEnd::place(ChannelKey channel_key, Visitor& visitor, const wire::Open& open) {
  // The directory is asked only as a last resort, so that known names can come and go while it is down.
  const LogId log = is_log_for(open.role, open.log) ? open.log : find_locally(open);
  if (log != kNoLog && !leads(log)) return redirect(channel_key, log);
  if (log != kNoLog && (open.resuming || knows(log, open.name))) {
    if (!may_reopen(visitor.account, open)) return redirect(channel_key, log);  // The client tries again after a pause.
    return admit(channel_key, open, log, {});
  }
  if (log != kNoLog && open.role == wire::Role::subscriber) visitor.group = log;
  // A session has no use for an advertisement, and its request may wait long.
  const Bytes advertisement = open.role == wire::Role::publisher ? open.advertisement : Bytes();
  resolve(visitor, {channel_key, open, std::string(open.name), std::string(advertisement)});
}

LogId FrontEnd::choose_log(Visitor& visitor, wire::Role role) {
  // Tenants start at different logs, or all those with a single connection would have the same one.
  const std::uint32_t start = visitor.account ? std::hash<std::string>()(visitor.account->name) % 1024 : 0;
  RoundRobin& next = round_robins_.try_emplace(visitor.account, RoundRobin{start, start}).first->second;
  if (role == wire::Role::publisher) return context_.cluster.layout.stream_for(context_.cluster.self, next.streams++);
  if (leads(visitor.group)) return visitor.group;
  // Groups that we hold for another broker will go back to it, and take their sessions along.
  std::vector<LogId> own, held;
  for (const auto& [log, group] : edge_.groups())
    (context_.cluster.layout.home_of(log) == context_.cluster.self ? own : held).push_back(log);
  const std::vector<LogId>& choices = own.empty() ? held : own;
  return visitor.group = choices.empty() ? kNoLog : choices[next.groups++ % choices.size()];
}

void FrontEnd::resolve(Visitor& visitor, Request request) {
  Account* const account = visitor.account;
  std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(account);
  if (const Error error = limiter_.check_backlog(account); error.code != Code::ok)
    return refuse(request.channel_key, error);
  if (pending_bytes > context_.most_pending_bytes()) return redirect(request.channel_key, kNoLog);
  const ChannelKey channel_key = request.channel_key;
  const bool is_new_channel = visitor.resolving.insert(channel_key.channel).second;
  WEIR_CHECK(is_new_channel);
  const wire::Role role = request.open.role;
  // A deletion only looks. If the name has no binding, there is nothing to delete.
  const LogId choice = request.open.erase ? kNoLog : choose_log(visitor, role);
  if (!request.open.erase) request.no_room = check_room_for_binding(account, role, choice);
  const bool only_looks = choice == kNoLog || request.no_room.code != Code::ok;
  const bool is_counted = account && role == wire::Role::publisher && !only_looks;
  if (is_counted) ++account->publishers_bound;
  pending_bytes += request.bytes();

  std::string key = key_of(role, request.name);
  auto done = [=, this, &pending_bytes, request = std::move(request)](const Directory::Answer& answer) {
    WEIR_CHECK(pending_bytes >= request.bytes() && (!is_counted || account->publishers_bound > 0));
    pending_bytes -= request.bytes();
    if (is_counted && !answer.swapped) --account->publishers_bound;
    on_binding(request, answer, answer.swapped);
    // A binding that came to nothing would stay for ever. Whoever else has found it must write it again to use it.
    if (answer.swapped && role == wire::Role::subscriber && !(leads(choice) && knows(choice, request.name)))
      unbind(request.name, answer.value.revision);
  };
  DirectoryLimiter::Operation operation{
      .key = std::move(key), .is_wanted = is_still_resolving(channel_key), .done = std::move(done)};
  if (!only_looks) {
    WEIR_CHECK(is_log_for(role, choice));
    operation.expected = 0;
    operation.bytes = encode_directory_value(NameBinding{choice, placements_.of(choice).era});
  }
  limiter_.submit(account, std::move(operation));
}

std::function<bool()> FrontEnd::is_still_resolving(ChannelKey channel_key) const {
  return [this, channel_key] {
    const auto visitor = visitors_.find(channel_key.connection);
    return visitor != visitors_.end() && visitor->second.resolving.contains(channel_key.channel);
  };
}

void FrontEnd::on_binding(const Request& request, const Directory::Answer& answer, bool is_fresh) {
  const auto visitor = visitors_.find(request.channel_key.connection);
  if (visitor == visitors_.end() || !visitor->second.resolving.erase(request.channel_key.channel)) return;
  const wire::Open open = request.get();
  if (answer.reached && answer.value.bytes.empty() && request.no_room.code != Code::ok)
    return refuse(request.channel_key, request.no_room);
  if (answer.reached && answer.value.bytes.empty() && open.erase)
    return refuse(request.channel_key, {Code::session_deleted, "the session was deleted"});
  if (!answer.reached) return redirect(request.channel_key, kNoLog);
  const auto binding = read_directory_value<NameBinding>(directory_, key_of(open.role, open.name), answer.value.bytes);
  if (!binding || !is_log_for(open.role, binding->log)) return redirect(request.channel_key, kNoLog);
  const LogId log = binding->log;
  const Edge::NameBinding held{answer.value.revision, binding->era < placements_.of(log).era};
  if (!leads(log) || knows(log, open.name)) return admit(request.channel_key, open, log, held);
  if (is_fresh) return admit_newcomer(request.channel_key, open, log, held);
  rewrite_binding(visitor->second, request, log, answer.value, held.predates_loss);
}

/// The binding may be that of a deleted session, and about to be cut. Writing it again makes that cut miss. And only
/// for a write of our own does the directory make sure that the other brokers would notice if etcd lost it.
void FrontEnd::rewrite_binding(Visitor& visitor, const Request& request, LogId log, const Directory::Value& binding,
                               bool predates_loss) {
  visitor.resolving.insert(request.channel_key.channel);
  const auto is_wanted = is_still_resolving(request.channel_key);
  const auto done = [=, this](const Directory::Answer& answer) {
    const bool will_be_cut = request.open.erase && is_wanted();
    on_binding(request, answer, answer.swapped);
    // If no session comes of it, nobody else will cut it now. One that predates a loss must stay, to tell of that.
    if (answer.swapped && !will_be_cut && !predates_loss)
      edge_.release_if_unused(log, request.name, answer.value.revision);
  };
  limiter_.submit(visitor.account,
                  {key_of(request.open.role, request.name), binding.revision, binding.bytes, is_wanted, done});
}

void FrontEnd::admit(ChannelKey channel_key, const wire::Open& open, LogId log, Edge::NameBinding binding) {
  Account* const account = visitors_.at(channel_key.connection).account;
  WEIR_CHECK(is_log_for(open.role, log));
  // A tenant reaches only its own sessions, except that an administrator may delete any.
  if (account && open.role == wire::Role::subscriber)
    WEIR_CHECK(context_.tenants.accounts.owner_of(open.name) == account ||
               (open.erase && account->tenant.rights.administer));
  if (account && open.role == wire::Role::publisher) WEIR_CHECK(account->tenant.rights.publish);
  if (const auto stream = logs_.streams().find(log);
      stream != logs_.streams().end() && stream->second.stream_writer.is_accepting())
    return stream->second.stream_writer.open(channel_key, open, account);
  if (const auto group = edge_.groups().find(log); group != edge_.groups().end() && group->second.is_accepting()) {
    if (open.erase || !keeps_out(channel_key.connection)) edge_.open(log, channel_key, open, binding);
    return;
  }
  redirect(channel_key, log);
}

void FrontEnd::admit_newcomer(ChannelKey channel_key, const wire::Open& open, LogId log, Edge::NameBinding binding) {
  WEIR_CHECK(leads(log) && !knows(log, open.name));
  // Neither of these makes a name, and nor does one whose log was lost, but for the record that says so.
  if (open.erase || open.resuming || binding.predates_loss) return admit(channel_key, open, log, binding);
  Account* account = visitors_.at(channel_key.connection).account;
  if (const Error error = check_room_for_name(account, open.role, log); error.code != Code::ok)
    return refuse(channel_key, error);
  if (account && open.role == wire::Role::subscriber) ++account->here.sessions;
  admit(channel_key, open, log, binding);
}

void FrontEnd::refuse(ChannelKey channel_key, const Error& why) {
  if (why.code == Code::unavailable) return redirect(channel_key, kNoLog);  // The client will try again.
  if (why.code == Code::quota_exceeded) context_.telemetry.notice("name_refused", why.message);
  wire::write(network_.output(channel_key.connection), wire::Ended{channel_key.channel, why.code, why.message});
}

void FrontEnd::redirect(ChannelKey channel_key, LogId log) {
  Bytes address;
  if (log != kNoLog) {
    if (placements_.is_refresh_due(log) && limiter_.allow_placement_read(visitors_.at(channel_key.connection).account))
      placements_.refresh(log);
    const BrokerId primary = placements_.of(log).primary;
    if (context_.cluster.membership.has(primary) && primary != context_.cluster.self)
      address = context_.cluster.membership[primary].client_address;
  }
  wire::write(network_.output(channel_key.connection), wire::Redirect{channel_key.channel, log, address});
}

void FrontEnd::work() {
  context_.clock.wake_at(limiter_.work());
  proxy_.work();
  if (is_memory_check_due()) check_memory();
  shed_tenants();
  if (!context_.clock.housekeeping) return;
  for (const auto& [log, stream] : logs_.streams()) {
    // A client that is held back from a healthy stream has only its own flood to blame, and could keep that up for
    // ever.
    if (!stream.stream_writer.is_stalled()) continue;
    for (const ChannelKey channel_key : stream.stream_writer.paused_channels())
      edge_.note_unread(channel_key.connection);
  }
  if (tenants_) {
    recount_if_changed();
    cut_hoarders();
    cut_vanished_clients();
  }
  if (std::exchange(neighbours_revision_, context_.cluster.membership_revision) != context_.cluster.membership_revision)
    name_new_neighbours();
  // Either way a client hears something at least once in two rounds of housekeeping.
  for (auto& [connection, visitor] : visitors_) {
    if (std::exchange(visitor.skips_heartbeat, false)) continue;
    if (!visitor.has_greeted || visitor.is_forwarded() || edge_.was_recently_written(connection)) continue;
    visitor.skips_heartbeat = context_.settings.has_heartbeats_to_spare();
    if (Buffer& out = network_.output(connection); out.empty()) wire::write(out, wire::Heartbeat{});
  }
}

}  // namespace weir
