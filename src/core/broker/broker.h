#pragma once

#include <boost/json/fwd.hpp>
#include <functional>
#include <memory>
#include <stdexcept>

#include "core/cluster/crash_report.h"
#include "core/directory/guard.h"
#include "core/tenant/load_shedder.h"
#include "core/tenant/tenant.h"
#include "ports/directory_health.h"
#include "ports/disk.h"
#include "ports/gateway_health.h"
#include "ports/network.h"
#include "ports/state_lock.h"
#include "ports/store.h"
#include "ports/workers.h"
#include "protocol/client/connection.h"
#include "protocol/client/opening.h"
#include "weir/error.h"

namespace weir {

struct Caller;

struct BrokerOptions {
  Member self;
  /// Becomes the cluster's membership if the directory has none yet. A broker that is not in the membership joins it.
  Membership founders;
  Settings settings;
  std::uint64_t seed = 0;  ///< Different for every start of a process.
  /// Called for every rare event, such as a takeover or a repaired gap: `what` is a stable snake_case name.
  std::function<void(std::string_view what, std::string_view detail)> notice;
  /// Starts to write an audit line, and returns a test of whether that has been done. It may be null.
  std::function<std::function<bool()>(std::string_view line)> audit;
  /// The hash of the first operator's credential (core/tenant/credential.h). If it is empty, clients need none and may
  /// do anything.
  std::string operator_hash;
  /// Adds what only the runtime knows, such as processor time, to each report.
  std::function<void(boost::json::object& report)> add_to_report;
  directory::Runtime runtime;
  InspectDirectory inspect_directory;  ///< May be null.
  CheckGateway check_gateway;          ///< May be null.
  /// Answers an administrator's request for a step of a backup, in a later turn or at once. It may be null.
  std::function<void(const boost::json::object& request, std::function<void(std::string)> reply)> back_up;
  /// How many bytes the process is using. It is called once in each heartbeat, if there is a `memory_limit`.
  std::function<std::uint64_t()> read_memory;
  Workers* workers = &InlineWorkers::without_a_clock();  ///< It must outlive the broker.
  StateLock* lock = nullptr;  ///< Turns of the shard let go of it during heavy work. It must outlive the broker.
  /// Work counts as what this measures, if that is more than its estimate. It may be null, and must outlive the broker.
  WorkClock* work_clock = nullptr;
  /// A clock that also runs while the machine is suspended, by which orders expire. It may be null.
  std::function<Instant()> read_boot_clock;
  /// The time since 1970. It may be wrong, and may jump either way.
  std::function<Duration()> read_time_of_day = [] { return Duration{}; };
  std::uint64_t drill = 0;  ///< The random mark that `weir restore --drill` has left in the data folder, or zero.
  double least_share_to_shed = LoadShedder::kLeastShare;  ///< Only the simulator changes it.
};

/// A Broker's constructor throws this if its disk has another broker's journal. The text finishes the sentence "the
/// data folder ...".
class ForeignJournal : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One broker, with every role it holds. It has no sockets, clock or threads: the runtime tells it what happened, and
/// it acts through its ports. It is called in turns:
///
///     begin_turn(turn, now);  any number of on_...() calls and Store callbacks;  end_turn();  send all output
///
/// One thread may take whole turns. Once is_serving(), transit and the shard may instead have a thread each, and the
/// runtime may change between the two ways, if the next turn of each kind follows at once. The threads hold the
/// StateLock during their turns, so a turn of transit comes either between two of the shard's or while one has let go
/// of the lock. Transit is given flushes, the peers' connections and frames that are for it, and the shard all else.
class Broker {
 public:
  /// Reads what the disk holds.
  Broker(BrokerOptions options, Network& network, Disk& disk, Store& store, Instant now);
  ~Broker();

  /// Whether it has joined its cluster.
  bool is_serving() const;
  /// Transit waits while the shard is stuck or far behind. A broker with a hung filter then falls silent and is failed
  /// over, where its heartbeats would have kept its sessions stuck.
  bool may_take_transit_turn(Instant now);
  /// See TurnClock::slowdown. `time_at_work` is all that turns have spent computing or waiting for workers.
  void begin_turn(Turn turn, Instant now, double slowdown = 1, Duration time_at_work = {});
  /// Says, before any on_...() call, that nothing else has happened since the last turn. One that brings only
  /// heartbeats then does no other work.
  void note_only_input();
  /// Returns when the next turn is due even if nothing happens. That may be at once, for work done in slices.
  Instant end_turn();
  /// Whether turns of transit have brought the shard something to do since the last call. Transit needs a turn after
  /// every one of the shard's.
  bool take_news_for_shard();
  /// What that row of base/waits.h comes to at present.
  Duration wait(Duration row) const;

  /// From now on it acknowledges nothing more, and its turns only write the saved marks
  /// (core/log/placement/saved_marks.h).
  void begin_stopping();
  /// Whether those marks are written. That never comes true without etcd, so the runtime must not wait long.
  bool is_ready_to_stop() const;
  /// Call it after the last turn if the broker is stopping on request, so that no session is blamed for that.
  void announce_stop();
  /// The tenant has so many STOMP connections here that have no native one.
  void count_idle_connections(std::string_view tenant, std::size_t connections);
  /// Different for every start of a broker.
  std::uint64_t incarnation() const;

  void on_accepted(ConnectionId connection, Port port);
  /// One frame without its length (protocol/frame.h). The bytes need only last for the call.
  void on_frame(ConnectionId connection, Bytes frame);
  /// Whether transit may be given that frame of a client. See Network::move_to_transit().
  bool is_for_transit(ConnectionId connection, Bytes frame) const;
  void on_closed(ConnectionId connection);
  void on_flushed(std::uint64_t token);

  /// Answers an operator's question as wire::AdminRequest would, perhaps in a later turn. Call it within a turn.
  void ask(std::string_view json, std::function<void(std::string json)> reply);

  /// Tells, perhaps in a later turn, what the holder of a credential may do. It is for ports that do not speak the
  /// client protocol. Call it within a turn.
  void authenticate(std::string credential, std::function<void(Result<Rights>)> done);

  /// Gets a rank (see wire::Open) for a STOMP connection, in a later turn. Call it within a turn.
  void issue_rank(std::function<void(Result<std::uint64_t>)> done);

  /// The session whose filter that worker is working on just now, if any. A signal handler on its thread may call this.
  std::optional<Suspect> suspect(std::size_t worker) const;
  /// Rises whenever it begins or finishes a filter. Such a handler may call this too, and once there has been a
  /// suspect, so may any thread.
  std::uint64_t filter_progress(std::size_t worker) const;

 private:
  /// Returns when the next such turn is due.
  Instant work();
  void answer(const Caller& caller, std::string_view json, std::function<void(std::string json)> reply);

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace weir
