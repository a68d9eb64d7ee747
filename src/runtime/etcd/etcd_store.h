#pragma once

#include "runtime/etcd/inspection.h"
#include "runtime/etcd/transactions.h"
#include "runtime/etcd/watch.h"
#include "runtime/os/worker.h"

namespace weir::etcd {

/// Implements Store with etcd's JSON gateway. The broker process owns it. All I/O happens on the HTTP client's thread,
/// and results come back to the owner's thread through `post`.
class EtcdStore final : public Store {
 public:
  struct Options {
    std::vector<os::Address> members;  ///< Nearest first.
    std::string prefix;                ///< Put before every key, so that clusters can share an etcd. Not empty.
    std::optional<os::Endpoint> source;
    /// Runs a task on the owner's thread. It is called from the HTTP client's thread.
    std::function<void(std::function<void()>)> post;
    Members::Notice notice;  ///< Also called from another thread.
    tls::Context tls;
    /// The first of the consecutive writer IDs that this process uses. They must differ from those of every other
    /// process, including this broker's earlier ones, so it should be random.
    std::uint64_t writer = 0;
    /// The cluster has no security, so `tls` serves only to get in. Members of an earlier plan do not ask for it.
    bool may_be_plain = false;
  };

  explicit EtcdStore(Options options);
  ~EtcdStore() override { http_.stop(); }

  void get(std::string key, Writes required, Done done) override;
  void swap(std::string key, Revision expected, std::string bytes, Writes required, Done done) override;
  void list(std::string after, std::string end, std::function<void(const Page&)> done) override;
  void watch(std::string prefix, std::function<void(const std::string& key, const Value&)> changed) override;
  void unwatch(std::string prefix) override;
  void set_pace(Duration pace) override { members_.pace = pace; }

  /// Serves as an InspectDirectory.
  void inspect(Inspection::Done done);

 private:
  void submit(Operation operation);
  void on_finished(std::vector<Operation> operations, std::vector<Answer> answers);
  void on_moved();

  const Options options_;
  Writer unused_writer_;
  http::Client http_;
  Members members_;
  /// Name bindings come in bursts, so they have their own queue, and other operations do not wait behind them.
  Transactions transactions_, name_transactions_;
  Watch watch_{http_, members_};
  /// On the HTTP client's thread, compressing would use up the time that other requests have for their answers. Every
  /// operation passes through here, so that they keep their order.
  os::Worker compressor_{"weir-compress"};
};

}  // namespace weir::etcd
