#pragma once

#include <deque>

#include "core/broker/clients/connection_table.h"
#include "core/broker/clients/invitations.h"
#include "core/broker/clients/log_chooser.h"
#include "core/broker/clients/name_limits.h"
#include "core/cluster/placements.h"
#include "core/tenant/directory_limiter.h"
#include "protocol/channel_key.h"
#include "protocol/client/progress.h"
#include "protocol/name_holder.h"

namespace weir {

/// Handles Open. It finds the log that holds the name of a publisher or a session, and binds a new name to a log in the
/// directory. If this broker leads that log, the channel is opened there. Otherwise the client is redirected.
///
/// The FrontEnd owns it. The directory is asked only when neither the client nor a log here knows where the name is, so
/// that known names can be opened while the directory is down. A log never takes a new name unless this broker has just
/// written that name's binding. A session is created in two steps, as Invitations explains.
///
/// A missing binding shows that a name is new only once every log has been listed (see NameListing), and until then the
/// client is told to try again. While Membership::names_lost_in is set, it does not show that for a session even then.
/// Deleting a session then leaves a fresh binding, which says that the name is free.
class NameResolver {
 public:
  /// What the directory said of a name's binding. It is empty if the directory was not asked.
  struct Binding {
    std::uint64_t revision = 0;
    bool predates_loss = false;  ///< It was made before the log was restarted from nothing.
    bool may_be_lost = false;    ///< It is too old to show that the name is free, since names have been lost.
    KnownBreaks known = {};
  };

  /// What it needs of the logs that this broker leads.
  class Logs {
   public:
    virtual ~Logs() = default;
    virtual bool leads(LogId log) const = 0;
    /// Whether it leads the log, and the log can take channels just now.
    virtual bool is_accepting(LogId log) const = 0;
    /// Whether this broker is the log's backup, has lost its primary, and is about to lead in its place.
    virtual bool is_taking_over(LogId log) const = 0;
    /// Whether this broker has failed to reach that one, or is about to give it up.
    virtual bool is_down(BrokerId broker) const = 0;
    /// This broker must lead the log.
    virtual bool knows(LogId log, std::string_view name) const = 0;
    /// Whether the stream, which this broker must lead, knows a publisher's name only as one that was deleted.
    virtual bool is_deleted(LogId /*stream*/, std::string_view /*name*/) const { return false; }
    /// Who has the session. This broker must lead the group, and that must know the name.
    virtual NameHolder holder_of(LogId group, std::string_view name) const = 0;
    /// Shows a publisher's receipt to a stream that this broker leads, and returns whether that lacks it.
    virtual bool show_receipt(LogId stream, Bytes receipt) = 0;
    /// See Restores. This broker must lead the log.
    virtual std::uint64_t break_that_kept_names(LogId /*log*/) const { return 0; }
    /// Returns the log that knows the name, or kNoLog.
    virtual LogId find(wire::Role role, std::string_view name) const = 0;
    virtual std::vector<LogId> session_groups() const = 0;
    /// Whether the group, which this broker must lead, has room for another session just now.
    virtual bool takes_new_session(LogId group) const = 0;
    /// The log must be accepting.
    virtual void open(LogId log, ChannelKey key, const wire::Open& open, Account* account, Binding binding) = 0;
    /// Has the binding deleted unless the group has a session of that name.
    virtual void release_if_unused(LogId group, const std::string& name, std::uint64_t binding_revision) = 0;
  };

  NameResolver(Context& context, Network& network, Placements& placements, DirectoryLimiter& directory,
               ConnectionTable& connections, NameLimits& limits, Logs& logs);

  /// The connection must have been admitted.
  void open(ConnectionId connection, const wire::Open& open);
  /// Gives up an Open that is waiting for the directory, or is held. Returns false if there is none.
  bool cancel(ChannelKey key);
  void on_closed(ConnectionId connection) { channels_.erase(connection); }

  /// Deletes the binding of a session that has been deleted, unless the binding has been written again since.
  void unbind(const std::string& name, std::uint64_t revision);

  /// Goes on with the Opens that have been held.
  void work();
  /// See LoadBalancer::update(). `own` does not count the sessions that are about to be created.
  BrokerLoad update_loads(LoadBalancer::Reading own, LoadBalancer::Loads others);
  void do_housekeeping() { invitations_.expire(context_.clock.now); }
  /// Call it when the directory is rebuilt from the logs, which do not have the names that are only invited or held.
  void withdraw_invitations();

 private:
  /// The channels of one connection.
  struct Channels {
    wire::Channel last = 0;
    LogId group = kNoLog;               ///< Its new sessions all go to one group, so that they also fail over together.
    BrokerId elsewhere = kNoBroker;     ///< For the same reason, those that it sends away go to one broker.
    std::set<wire::Channel> resolving;  ///< Those that are waiting for the directory, or are held.
  };
  /// An Open that is waiting for the directory. It owns its strings, since the frame that they came in has gone.
  struct Request {
    ChannelKey key;
    wire::Open fields;  ///< Its views are no longer valid. Use open().
    std::string name, advertisement;
    std::string sequence = std::string(fields.sequence);
    std::string key_attributes = std::string(fields.key), from_publisher = std::string(fields.from_publisher);
    std::string position = std::string(fields.position.substr(0, wire::kMaxPositionBytes));
    std::string evidence = std::string(fields.evidence.substr(0, wire::kMaxPositionBytes));
    std::string receipt = std::string(fields.receipt.substr(0, wire::kMaxReceiptBytes));
    wire::Rank rank = fields.rank;    ///< A deletion that came without one is given one.
    Error over_limit;                 ///< Why no new binding was offered for it, if a limit prevented that.
    Epoch epoch = 0;                  ///< That of the log to which it binds the name, when it asked for the write.
    LogId bound_by = kNoLog;          ///< If the name has no binding, this stream's primary is to write one.
    bool is_listing_complete = true;  ///< When the directory was asked, it had the names of all logs.
    bool may_be_lost = false;         ///< As in Binding, for what the directory had before this request wrote to it.

    wire::Open open() const;
    std::size_t bytes() const;
  };

  /// A publisher's binding that this broker has written, and the log's epoch at that time.
  struct Written {
    LogId log;
    Epoch epoch;
    Binding binding;
  };
  struct HeldOpen {
    Request request;
    Instant until;
    MemoryReservation reservation;
    std::optional<Written> written = {};  ///< With it, the Open goes on without the directory.
    std::uint64_t round = 0;              ///< Of its tenant's QuotaReservation, if it waits for that.
  };

  using Then = std::function<void(const Request&, const Directory::Answer&)>;

  /// From here on, a name is the one that the cluster uses, which in a secure cluster is not the client's own.
  void route(ChannelKey key, const wire::Open& open, bool is_rank_checked = false);
  /// Keeps the request in that queue for so many heartbeats at most. Returns false if its tenant has too many waiting.
  bool hold(const Request& request, std::deque<HeldOpen>& queue, int heartbeats);
  void release_those_awaiting_takeover();
  void release_those_awaiting_loads();
  /// Returns true if the Open would create a name for which no room is reserved yet. It then goes on later.
  bool awaits_reservation(ChannelKey key, const wire::Open& open, std::optional<Written> written = {});
  void release_those_awaiting_reservation();
  /// Refuses a new name for a limit, once the counts behind that are newer than the Open.
  void refuse_for_limit(ChannelKey key, const wire::Open& open, const Error& why);
  void release_those_awaiting_counts();
  /// Has the request wait for an operation. `then` is called with its answer, unless the client has gone.
  void submit(Request request, DirectoryLimiter::Operation operation, Then then);
  bool needs_rank_checked(const wire::Open& open, LogId log, bool is_known) const;
  /// Reads the DeletedRanks for the request's name, or does the swap in `operation`.
  void check_rank(Request request, DirectoryLimiter::Operation operation = {});
  void on_deleted_ranks(Request request, const std::string& key, const Directory::Answer& answer);
  bool is_temporary(const wire::Open& open) const;
  bool is_listing_complete(wire::Role role) const;
  /// Whether the Open is for a session that could be one of those whose names were lost.
  bool could_be_a_lost_name(const wire::Open& open) const;
  std::string new_binding(LogId log);
  /// Writes the binding of a session in that log again, and then deletes the session. The old binding would pass for
  /// that of a lost session until it was deleted too. While names are lost, the new one outlasts the session.
  void delete_with_new_binding(const Request& request, LogId log, Directory::Revision expected = 0);
  bool is_log_for(wire::Role role, LogId log) const;
  LogId choose_log(ConnectionId connection, wire::Role role);
  void ask_directory(Request request);
  bool is_resolving(ChannelKey key) const;
  std::function<bool()> while_wanted(ChannelKey key) const;
  void on_binding(const Request& request, const Directory::Answer& answer);
  void on_unbound(const Request& request);
  /// For a session that is bound to a group which this broker's membership lacks.
  void check_unknown_group(const Request& request, LogId group, Directory::Revision binding);
  void erase_binding(const Request& request, Directory::Revision binding);
  void rewrite_binding(Request request, LogId log, const Directory::Value& value, bool predates_loss);
  void on_bound_here(ChannelKey key, const wire::Open& open, LogId log, Binding binding);
  /// Returns false, and does nothing, unless the name has an invitation to that log which could still be accepted.
  bool share_invitation(ChannelKey key, std::string_view name, LogId log);
  /// Returns false, and does nothing, unless the Open quotes an invitation that still stands.
  bool accept_invitation(ChannelKey key, const wire::Open& open);
  void open_new_name(ChannelKey key, const wire::Open& open, LogId log, Binding binding);
  void open_or_redirect(ChannelKey key, const wire::Open& open, LogId log, Binding binding);
  /// With kNoLog, or with a log that this broker leads, the client tries again after a pause.
  void redirect(ChannelKey key, LogId log);
  void refuse(ChannelKey key, const Error& why);

  Context& context_;
  Network& network_;
  Placements& placements_;
  DirectoryLimiter& directory_;
  ConnectionTable& connections_;
  NameLimits& limits_;
  Logs& logs_;
  boost::unordered_flat_map<ConnectionId, Channels> channels_;  ///< For each open connection that has sent an Open.
  /// Clients wait here for the logs that this broker is taking over, so that they need not poll.
  std::map<LogId, std::deque<HeldOpen>> awaiting_takeover_;
  /// The other brokers may be getting as many new sessions as this one, which only their next heartbeats will show.
  std::deque<HeldOpen> awaiting_loads_;
  std::map<std::string, std::deque<HeldOpen>> awaiting_reservation_, awaiting_counts_;  ///< By tenant.
  LoadBalancer balancer_{context_.settings, context_.cluster};
  LogChooser chooser_{context_.cluster, placements_, balancer_};
  Invitations invitations_{std::bind_front(&Logs::release_if_unused, &logs_)};
};

}  // namespace weir
