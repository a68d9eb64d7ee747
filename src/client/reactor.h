#pragma once

#include <sys/epoll.h>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/buffer.h"
#include "base/time.h"
#include "client/dial_queue.h"
#include "client/forks.h"
#include "client/wait_graph.h"

namespace weir::client {

/// An epoll loop that gives turns to any number of actors, such as clients' Drivers. An idle actor costs nothing, since
/// it is on no list that the loop walks. A Loop or a threaded Client owns it, and it must outlive its actors.
class Reactor {
  using Unlinking = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using Uncounted = boost::intrusive::constant_time_size<false>;

 public:
  class Actor;

  /// What a turn has to send does not wait for its callbacks beyond this.
  static constexpr Duration kLongTurn = 100ms;

  /// Lets a process that runs many clients' actors, such as a gateway, share its time fairly between them.
  class Supervisor {
   public:
    virtual ~Supervisor() = default;
    /// If it returns false, the supervisor must wake the actor later. The reactor remembers which socket was readable.
    virtual bool may_run(Actor& actor) = 0;
    virtual void on_ran(Duration taken) = 0;
  };

  class Actor : public boost::intrusive::list_base_hook<Unlinking>, public boost::intrusive::set_base_hook<Unlinking> {
   public:
    virtual ~Actor() = default;
    /// Runs one turn, first reading `readable_fd` unless that is negative. Returns when the next is due.
    virtual Instant turn(Instant now, int readable_fd) = 0;

    /// Called several times a second by a second thread, while a turn is held up by the application's callbacks. It may
    /// do only what those could, and send.
    virtual void work_during_callback(Instant /*now*/) {}

    /// Called with step 0 and then 1 shortly before a turn, to prefetch what the turn will use. With thousands of
    /// actors a turn is mostly a chain of cache misses, and this overlaps them with other actors' system calls.
    virtual void prefetch_for_turn(int /*step*/) const {}

    /// The supervisor must last until the actor has been retired, and has finished any turn.
    void set_supervisor(Supervisor& supervisor) { supervisor_ = &supervisor; }

    bool operator<(const Actor& other) const { return alarm_ < other.alarm_; }

   private:
    friend Reactor;
    Instant alarm_ = kNever, due_ = kNever;  ///< The alarm is its key in `alarms_`, and may be earlier than it is due.
    Supervisor* supervisor_ = nullptr;
    int readable_fd_ = -1;
    bool retired_ = false;
  };

  Reactor();
  ~Reactor();

  // ---- Threads. Without start_thread() there is no lock, and the caller polls. ----

  /// The thread keeps the reactor alive until stop_thread().
  static void start_thread(const std::shared_ptr<Reactor>& reactor);
  void stop_thread();

  using Lock = std::unique_lock<std::recursive_mutex>;
  /// Every method below needs this lock, except poll() and retire().
  Lock lock() { return threaded_ && !is_inherited() ? Lock(mutex_) : Lock(); }
  /// The actor, of any reactor, whose turn the calling thread is in. It needs no lock.
  static Actor* callers_actor();
  /// False inside a callback, and if the reactor's thread will never take another turn.
  bool may_wait() const;
  /// Lets the loop run until `done`, and returns false if time ran out first, or unless it may_wait().
  bool wait(Lock& lock, Duration timeout, const std::function<bool()>& done);

  /// Makes the thread let go of the lock whenever it runs or destroys `callback`. A callback may call the library
  /// anyway, so the same calls from other threads are safe meanwhile, and they need not wait for it.
  template <class... Arguments>
  void run_without_lock(std::function<void(Arguments...)>& callback) {
    using Callback = std::function<void(Arguments...)>;
    if (!threaded_ || !callback) return;
    const std::shared_ptr<Callback> inner(new Callback(std::move(callback)), [this](Callback* finished) {
      const Unlocked unlocked(*this);
      delete finished;
    });
    callback = [this, inner](Arguments... arguments) {
      if (stopping_) return;
      const Unlocked unlocked(*this);
      (*inner)(std::forward<Arguments>(arguments)...);
    };
  }
  /// Waits for the end of the callback that the thread is in, if any, unless that callback is waiting for the caller.
  void wait_for_callback(Lock& lock);
  /// From now on, stop_thread() does not wait for a thread that is in a callback.
  void leave_callbacks_running() { leaves_callbacks_running_ = true; }
  /// Whether callbacks are made by a thread that is not the caller's.
  bool runs_elsewhere() const;

  /// Whether this process is a forked child of the one that runs the reactor. The two share the epoll instance and the
  /// sockets, so the child must leave them alone. It may take over a reactor that has no thread, by polling it.
  bool is_inherited() const { return fork_depth_ != fork_depth(); }
  /// The fork may have come in the middle of a turn, so nothing that the thread owned can be destroyed.
  bool has_lost_its_thread() const { return threaded_ && is_inherited(); }

  // ---- The loop ----

  void poll(Duration timeout);
  int fd() const { return epoll_; }
  Duration idle_for() const;

  /// Gives the actor a turn soon.
  void wake(Actor& actor) {
    if (actor.list_base_hook::is_linked() || actor.retired_) return;
    awake_.push_back(actor);
    if (asleep_) wake_thread();
  }
  /// Destroys the actor, once no turn is in progress.
  void retire(std::unique_ptr<Actor> actor);

  /// Edge-triggered EPOLLIN, which saves the kernel from polling a socket again after it has been emptied.
  static constexpr std::uint32_t kEdgeTriggeredRead = EPOLLIN | EPOLLRDHUP | EPOLLET;
  /// Changes the epoll events that a socket is watched for. With none it is not watched.
  void watch(int fd, Actor& actor, std::uint32_t before, std::uint32_t after);
  /// Makes epoll report an edge-triggered socket again. Call it if the socket has not been read to its end.
  void report_again(int fd);
  /// The reactor wakes an actor whose ticket has been admitted.
  DialQueue<Actor>& dial_queue() { return dial_queue_; }
  /// The buffer that all actors clear and read into, so that an idle connection needs none of its own.
  Buffer& input() { return input_; }

 private:
  using ActorList = boost::intrusive::list<Actor, Uncounted>;

  /// While it lives, the reactor's own thread is in the application's code and does not hold the lock.
  class Unlocked {
   public:
    explicit Unlocked(Reactor& reactor);
    ~Unlocked();
    Unlocked(const Unlocked&) = delete;
    Unlocked& operator=(const Unlocked&) = delete;

   private:
    Reactor* reactor_;  ///< Null if the caller is another thread, or has let go of the lock already.
  };

  struct ExitWatch;

  struct Watcher {
    Actor* actor = nullptr;
    std::uint32_t events = 0;
  };

  Actor* watcher_of(std::size_t fd) const { return fd < watchers_.size() ? watchers_[fd].actor : nullptr; }
  void wake_to_read(Actor& actor, int fd);
  void run_awake();
  void run(Actor& actor);
  void wake_alarmed();
  void set_alarm(Actor& actor);
  void wake_thread();
  void watch_for_long_turns(const std::stop_token& stop);
  void finish_turns();
  static WaitNode* callers_wait_node();

  int epoll_, wakeup_fd_ = -1;
  Buffer input_;
  std::vector<Watcher> watchers_;  ///< By file descriptor.
  ActorList awake_;
  DialQueue<Actor> dial_queue_;
  boost::intrusive::multiset<Actor, Uncounted> alarms_;
  std::vector<std::unique_ptr<Actor>> retired_;
  bool in_turn_ = false;
  Actor* running_ = nullptr;  ///< Whose turn it is, or was last.
  Instant turn_began_;

  unsigned fork_depth_ = fork_depth();

  bool threaded_ = false, asleep_ = false, stopping_ = false, in_callback_ = false, leaves_callbacks_running_ = false;
  /// A callback has called exit(). Nobody waits for it, and nothing says any more that the client is alive.
  bool has_exited_ = false;
  std::uint64_t callbacks_finished_ = 0;
  int waiting_for_callback_ = 0;  ///< How many threads are in wait_for_callback().
  WaitNode wait_node_;
  std::recursive_mutex mutex_;
  std::condition_variable_any progress_;
  std::jthread thread_;
};

}  // namespace weir::client
