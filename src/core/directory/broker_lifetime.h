#pragma once

#include <functional>
#include <optional>

#include "core/cluster/context.h"
#include "core/directory/local_copy.h"

namespace weir::directory {

/// What the guard needs from whoever runs the broker.
struct Runtime {
  std::optional<std::uint64_t> cluster;  ///< The identity of the cluster that the disk has served, if any.
  /// Hears the cluster's identity, once the journal has its membership, and this process has written to the disk.
  std::function<void(std::uint64_t cluster)> on_joined = [](std::uint64_t) {};
  /// etcd holds another cluster than the one that the disk has served. The broker will not start.
  std::function<void()> on_foreign_etcd = [] {};
  /// The broker holds values in memory that the cluster does not share. It does nothing more, and must be made anew.
  std::function<void()> on_must_restart = [] {};
  /// Another process has taken this broker's name. This one does nothing more, and must exit.
  std::function<void(std::string why)> on_replaced = [](std::string) {};
  /// The cluster has been restored to before this disk's contents, and has gone on. The broker must exit.
  std::function<void()> on_left_behind = [] {};
  bool does_label_name_us = true;  ///< The disk's label has this broker's name, even if it is damaged.
  /// Names the running kernel, the network namespace and the address that the broker listens on.
  std::string listener = {};
  /// Tells the data folder from a copy of its files. It does not change with a reboot.
  std::uint64_t folder_identity = 0;
  bool has_earlier_format = false;  ///< An earlier release can still use the disk. See UpgradeGate.
};

/// Tells the runtime when this broker has joined a cluster, and when it must start again or exit. The Guard owns it.
class BrokerLifetime {
 public:
  BrokerLifetime(Context& context, LocalCopy& local, std::string name, Runtime runtime)
      : context_(context), local_(local), name_(std::move(name)), runtime_(std::move(runtime)) {}

  const std::string& name() const { return name_; }
  const Runtime& runtime() const { return runtime_; }

  /// Once this is true, the broker must neither send nor take any frame.
  bool must_restart() const { return must_restart_; }
  void restart_broker(std::string_view why);
  /// `by` finishes the sentence "This broker has been replaced by ...".
  void stop_as_replaced(const std::string& by);
  /// The broker first records that on its disk, since an etcd that is emptied could not show it again.
  void stop_as_left_behind();
  /// Stops the broker once its disk says so. Returns whether it has been left behind.
  bool finish_stopping();
  /// Another process seems to run as this broker, in the same tenure. This one records that on its disk and starts
  /// again, as a challenger (see MembershipWatcher).
  void step_aside();
  /// The tenure that this broker's disk belongs to.
  Enrolment last_enrolment() const;
  /// An id that no other data folder has, unless that is a copy of the whole device.
  std::uint64_t folder() const { return local_.header().folder ^ runtime_.folder_identity; }
  /// Restarts the broker if it has stepped aside and its disk says so. Returns whether it did.
  bool finish_stepping_aside();
  /// Call it in every turn once etcd has been in use.
  void report_joining();
  /// From then on, the membership shows whether an earlier machine with this address may still be running.
  void note_recorded_as_holder() { is_recorded_as_holder_ = true; }
  bool is_recorded_as_holder() const { return is_recorded_as_holder_; }

  /// Until then a machine whose whole device was cloned for this one may be serving tenants.
  Instant twins_lease_ends;

 private:
  Context& context_;
  LocalCopy& local_;
  const std::string name_;
  const Runtime runtime_;
  bool must_restart_ = false, has_reported_joining_ = false, is_recorded_as_holder_ = false;
  /// It starts again only once its disk says so. A process that did not know would take the name from its rival.
  bool is_stepping_aside_ = false;
  std::optional<Journal::Mark> left_behind_mark_;
};

}  // namespace weir::directory
