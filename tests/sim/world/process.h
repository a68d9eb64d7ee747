#pragma once

#include "ports/network.h"
#include "tests/sim/world/sim_network.h"

namespace weir::sim {

/// The simulator's runtime for one run of one program. It gives a core its turns, its sockets and its clock. Scheduled
/// actions point at a Process, so its owner must keep it until the run ends, even once it is dead.
class Process : public Network {
 public:
  Process(SimNetwork& network, Host& host);
  Process(const Process&) = delete;

  Host& host() { return host_; }
  World& world() { return network_.world(); }
  bool alive() const { return alive_; }
  bool running() const { return alive_ && !paused_; }
  std::uint64_t turns() const { return turns_; }
  Instant clock() const;

  // ---- Faults ----

  /// Ends the process. Its host closes its sockets, unless the host has lost power.
  void kill();
  /// These act like SIGSTOP and SIGCONT: the host goes on accepting connections and bytes.
  void pause() { paused_ = true; }
  void resume() {
    paused_ = false;
    wake();
  }
  /// The process gets a turn only this often, as if it were short of processor time. Zero ends that.
  void starve(Duration between_turns) {
    between_turns_ = between_turns;
    wake();
  }
  void jump_clock(Duration forward) {
    clock_base_ += forward;
    wake();
  }
  void set_clock_rate(int percent);
  /// Ends a pause of that length as if the machine had been suspended, so that clock() has stood still.
  void resume_from_suspension(Duration length) {
    clock_base_ -= length;
    time_suspended_ += length;
    resume();
  }
  Instant boot_clock() const { return clock() + time_suspended_; }
  /// After each frame the process reads nothing for this long for each of the frame's bytes. Meanwhile partial_bytes()
  /// grows, as on a slow link.
  void set_reading_time(Duration per_byte) {
    reading_time_ = per_byte;
    next_read_ = {};
    wake();
  }
  bool reads_slowly() const { return reading_time_ > Duration{}; }
  /// Writing to a client takes this long for each byte, as when the processor is short. Clients are written to in turn.
  void set_writing_time(Duration per_byte) {
    writing_time_ = per_byte;
    next_write_ = {};
    wake();
  }

  // ---- For SimNetwork and the other ports ----

  /// Asks for a turn soon.
  void wake();
  void wake_for_input();
  /// Runs `task` in a turn, unless the process dies first.
  void post(std::function<void()> task);
  void accept(Socket& socket);
  /// Whether it has read all that it can from the socket, and would read more.
  bool awaits_more(const Socket& socket) const;

  // ---- Network ----

  ConnectionId dial(std::string_view address) override;
  Buffer& output(ConnectionId connection) override;
  void share(ConnectionId connection, Bytes frames, const std::shared_ptr<const void>& owner) override;
  std::size_t backlog(ConnectionId connection) const override;
  std::size_t awaiting_write(Port port) const override;
  std::size_t partial_bytes(ConnectionId connection) const override;
  Duration round_trip(ConnectionId connection) const override;
  Duration unacknowledged_for(ConnectionId connection) const override;
  bool is_writable(ConnectionId connection) const override;
  void pause_input(ConnectionId connection, bool paused) override;
  void close(ConnectionId connection) override;

 protected:
  virtual void begin_turn(Instant now) = 0;
  virtual void note_only_input() {}
  virtual Instant end_turn() = 0;
  virtual Duration time_between_turns() const { return {}; }
  virtual void on_accepted(ConnectionId, std::string_view /*address*/) {}
  virtual void on_frame(ConnectionId connection, Bytes frame) = 0;
  virtual void on_closed(ConnectionId connection) = 0;
  virtual void on_killed() = 0;
  virtual Port port_of(ConnectionId) const { return Port::peer; }
  /// Whether a frame, or the close if that is empty, must be left for a later read.
  virtual bool leaves_unread(ConnectionId, Bytes /*frame*/) { return false; }

  /// The body of a turn. It returns when the next is due.
  virtual Instant work(const std::function<void()>& task, bool was_woken);
  using Choice = std::function<bool(ConnectionId)>;
  bool has_tasks() const { return !tasks_.empty(); }
  void run_tasks();
  bool has_input(const Choice& is_chosen) const;
  void read_sockets(const Choice& is_chosen);
  /// Lets time pass within a turn.
  void advance_clock(Duration time) { clock_base_ += time; }

  /// What the kernel would tell a broker's runtime. Turns take no time, unless the process is starved.
  bool is_starved() const { return between_turns_ > Duration{}; }
  double slowdown() const { return is_starved() ? kStarvedSlowdown : 1; }
  Duration time_at_work() const { return time_at_work_; }

  void wake_without_lingering() { schedule_turn(60us); }
  /// Takes a turn now, with `task` in it.
  void turn(const std::function<void()>& task = {});

 private:
  static constexpr int kStarvedSlowdown = 6, kTimesTheWaitWhenStarved = 15;

  Socket* find(ConnectionId connection) const;
  ConnectionId adopt(Socket& socket);
  void read(Socket& socket);
  void schedule_turn(Duration delay);
  Duration time_until(Instant due) const;
  Instant earliest_turn() const { return std::max(rests_until_, last_turn_ + between_turns_); }
  void send_output();
  /// Returns how many bytes the other side had room for.
  std::size_t write(Socket& socket);
  void write_queued();

  SimNetwork& network_;
  Host& host_;
  bool was_woken_ = false, alive_ = true, paused_ = false;
  Instant clock_base_, last_turn_, rests_until_;
  Duration time_suspended_{}, between_turns_{}, time_at_work_{};
  int clock_percent_ = 100;
  Duration next_turn_ = Duration::max();
  Duration reading_time_{}, last_read_{}, next_read_{};
  Duration writing_time_{}, next_write_{};
  std::deque<Socket*> to_write_;
  std::uint64_t turns_ = 0;
  std::vector<Socket*> by_id_{nullptr};
  std::vector<Socket*> open_;
  std::vector<std::function<void()>> tasks_;
  Buffer discarded_;
};

}  // namespace weir::sim
