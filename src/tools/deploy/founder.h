#pragma once

#include <future>

#include "core/directory/founding.h"

namespace weir::deploy {

/// Founds a cluster for `weir init` and `weir up`, one attempt after another, without blocking its owner's thread.
class Founder {
 public:
  using State = directory::FoundingOutcome::State;

  /// `store` comes from connect_to_etcd(). The brokers in `without` are not waited for.
  explicit Founder(std::unique_ptr<Store> store, std::set<std::string> without = {})
      : store_(std::move(store)), without_(std::move(without)) {}

  /// Returns how the last attempt ended. If that is `waiting`, it begins another unless one is under way.
  State poll();
  /// What is awaited, or why the founding was refused.
  const std::string& reason() const { return last_.reason; }
  /// Whether any attempt may have written to etcd.
  bool has_written() const { return has_written_; }
  /// Waits for the attempt that is under way, if there is one, and begins no other.
  State finish();

 private:
  std::unique_ptr<Store> store_;
  const std::set<std::string> without_;
  std::future<directory::FoundingOutcome> attempt_;
  directory::FoundingOutcome last_;
  bool has_written_ = false;
};

}  // namespace weir::deploy
