#pragma once

#include "base/linger.h"
#include "ports/network.h"
#include "tests/sim/world/sim_network.h"

namespace weir::sim {

/// The simulator's runtime for one run of one program. It gives a core its turns, its sockets and its clock. Scheduled
/// actions point at a Process, so its owner must keep it until the run ends, even once it is dead.
class Process : public Network {
 public:
  /// With a `linger`, it batches its turns and its output as a broker's runtime does.
  Process(SimNetwork& network, Host& host, Duration linger = {});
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
  std::size_t backlog(ConnectionId connection) const override;
  std::size_t partial_bytes(ConnectionId connection) const override;
  Duration round_trip(ConnectionId connection) const override;
  Duration unacknowledged_for(ConnectionId connection) const override;
  void pause_input(ConnectionId connection, bool paused) override;
  void end_batch(Port) override { has_batch_ended_ = true; }
  void close(ConnectionId connection) override;

 protected:
  virtual void begin_turn(Instant now) = 0;
  virtual void note_only_input() {}
  virtual Instant end_turn() = 0;
  virtual void on_accepted(ConnectionId, std::string_view /*address*/) {}
  virtual void on_frame(ConnectionId connection, Bytes frame) = 0;
  virtual void on_closed(ConnectionId connection) = 0;
  virtual void on_killed() = 0;

  void wake_without_lingering() { schedule_turn(60us); }
  /// Takes a turn now, with `task` in it.
  void turn(const std::function<void()>& task = {});

 private:
  Socket* find(ConnectionId connection) const;
  ConnectionId adopt(Socket& socket);
  void read(Socket& socket);
  void schedule_turn(Duration delay);
  Duration time_until(Instant due) const;
  /// Returns whether any is left to linger.
  bool send_output();

  SimNetwork& network_;
  Host& host_;
  bool was_woken_ = false, alive_ = true, paused_ = false;
  Instant clock_base_;
  Duration time_suspended_{};
  int clock_percent_ = 100;
  Duration next_turn_ = Duration::max();
  Duration reading_time_{}, last_read_{}, next_read_{};
  Linger turn_linger_, output_linger_;
  bool has_batch_ended_ = false;
  std::uint64_t turns_ = 0;
  std::vector<Socket*> by_id_{nullptr};
  std::vector<Socket*> open_;
  std::vector<std::function<void()>> tasks_;
  Buffer discarded_;
};

}  // namespace weir::sim
