#pragma once

#include <list>

#include "runtime/etcd/inspection.h"
#include "runtime/etcd/transactions.h"
#include "runtime/etcd/watch.h"

namespace weir::etcd {

/// The Store: etcd, reached through its JSON gateway on a thread of its own.
class EtcdStore final : public Store {
 public:
  struct Options {
    std::vector<os::Address> members;  ///< Nearest first.
    std::string prefix;                ///< Put before every key, so that clusters can share an etcd. Not empty.
    std::optional<os::Endpoint> source;
    /// Has a task run on the caller's thread. It is called from another.
    std::function<void(std::function<void()>)> post;
    Members::Notice notice;  ///< Also called from another thread.
    tls::Context tls;
    /// The first of the consecutive IDs that tell these writes from all others, also from those that the same broker
    /// made before it last started. So it should be random.
    std::uint64_t writer = 0;
  };

  explicit EtcdStore(Options options);
  ~EtcdStore() override { http_.stop(); }

  void get(std::string key, WriteId required, Done done) override;
  void swap(std::string key, Revision expected, std::string bytes, WriteId required, Done done) override;
  void watch(std::string prefix, std::function<void(const std::string& key, const Value&)> changed) override;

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
  /// Clients' names come in crowds, so they have a queue and transactions of their own, and nothing else waits for
  /// them.
  Transactions transactions_, name_transactions_;
  std::list<Watch> watches_;
};

}  // namespace weir::etcd
