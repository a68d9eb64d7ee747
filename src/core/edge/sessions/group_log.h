#pragma once

#include "core/edge/sessions/session_table.h"
#include "core/log/append_queue.h"

namespace weir {

/// What the edge needs from the replicated log of a session group that this broker leads. A SessionGroup owns it.
class GroupLog {
 public:
  virtual ~GroupLog() = default;

  virtual LogId id() const = 0;
  /// The state that all appended entries add up to, whether they are saved or not.
  virtual const SessionTable& session_table() const = 0;
  virtual const Placement& placement() const = 0;
  virtual Offset head() const = 0;
  virtual Offset saved() const = 0;

  // These are as in Replica.
  virtual Bytes receipt() const { return {}; }
  virtual std::optional<LogPosition> read_receipt(Bytes) const { return std::nullopt; }
  virtual bool is_of_another_branch(Bytes /*receipt*/) const { return false; }
  virtual void note_predecessors_fenced() const {}
  virtual bool can_append() const = 0;
  virtual bool is_stuck_without_backup() const = 0;
  virtual bool is_congested() const = 0;
  virtual std::uint64_t spare_bytes() const { return ~std::uint64_t{0}; }
  virtual bool is_disk_nearly_full() const = 0;
  virtual bool is_disk_exhausted() const = 0;

  /// Calls `saved` once the entry is saved, unless this broker stops leading first. While the log is being handed over
  /// the entry waits in a queue.
  virtual void append(Bytes entry, std::function<void()> saved) = 0;
  /// Trims the log, and appends the queued entries if that has become possible.
  virtual void work() = 0;
};

/// The GroupLog of a real broker. The replica must outlive it.
class ReplicatedGroupLog final : public GroupLog {
 public:
  explicit ReplicatedGroupLog(Replica& replica) : replica_(replica) {}

  LogId id() const override { return replica_.id(); }
  const SessionTable& session_table() const override {
    return static_cast<const SessionTable&>(replica_.state_machine());
  }
  const Placement& placement() const override { return replica_.placement(); }
  Offset head() const override { return replica_.local_log().head(); }
  Offset saved() const override { return replica_.local_log().saved(); }
  Bytes receipt() const override { return replica_.receipt(); }
  std::optional<LogPosition> read_receipt(Bytes receipt) const override { return replica_.read_receipt(receipt); }
  bool is_of_another_branch(Bytes receipt) const override { return replica_.is_of_another_branch(receipt); }
  void note_predecessors_fenced() const override { replica_.note_predecessors_fenced(); }
  bool can_append() const override { return replica_.can_append(); }
  bool is_stuck_without_backup() const override { return replica_.is_stuck_without_backup(); }
  bool is_congested() const override { return replica_.is_congested(); }
  std::uint64_t spare_bytes() const override { return replica_.spare_bytes(); }
  bool is_disk_nearly_full() const override { return replica_.is_disk_nearly_full(); }
  bool is_disk_exhausted() const override { return replica_.is_disk_exhausted(); }
  void append(Bytes entry, std::function<void()> saved) override { append_queue_.append(entry, std::move(saved)); }
  void work() override {
    // A new copy needs only the state, so no history is kept beyond what is still being replicated.
    replica_.trim(saved());
    append_queue_.work();
  }

 private:
  Replica& replica_;
  AppendQueue append_queue_{replica_};
};

}  // namespace weir
