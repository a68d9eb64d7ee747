#pragma once

#include <list>
#include <unordered_set>

#include "base/keyed_hash.h"
#include "runtime/etcd/members.h"
#include "runtime/etcd/messages.h"

namespace weir::etcd {

/// Batches gets and swaps into etcd transactions. Operations on the same key are done one at a time, in order.
/// EtcdStore owns it, and it runs on the HTTP client's thread.
class Transactions {
 public:
  /// Receives finished operations, and their answers in the same order.
  using Finished = std::function<void(std::vector<Operation>, std::vector<Store::Answer>)>;

  /// `unused` is a writer that has never written. Whoever takes it raises its ID, so queues may share it.
  Transactions(http::Client& http, Members& members, Writer& unused, Finished finished)
      : http_(http), members_(members), unused_writer_(unused), finished_(std::move(finished)) {}

  void add(Operation operation);
  /// Makes transactions start again at the member that Members has found to work.
  void forget_last_responder() { last_responder_.reset(); }

 private:
  struct Waiting {
    Operation operation;
    Instant since;
  };
  struct Batch;

  /// A transaction costs etcd as much as dozens of operations, so smaller ones would only lengthen its queue.
  static constexpr std::size_t kLeastBatchLimit = 32;

  void schedule_sending();
  void send_batches();
  void expire_waiting();
  std::vector<Operation> take_batch();
  Writer take_writer();
  void send_batch(std::vector<Operation> operations);
  void send_again(Batch& batch, std::size_t operations_in_each);
  void on_refused(Batch& batch, const std::string& refusal);
  void finish(Batch& batch, std::vector<Store::Answer> answers, Duration least_pause = {});

  http::Client& http_;
  Members& members_;
  Writer& unused_writer_;
  /// These writers have had a response to their last transaction. One that got none cannot know the revision of its
  /// last write, and is never used again.
  std::vector<Writer> idle_writers_;
  Finished finished_;
  std::list<Waiting> waiting_;
  std::unordered_set<std::string, KeyedHash> keys_in_flight_;
  std::size_t batches_in_flight_ = 0;
  Instant paused_until_;
  bool is_sending_scheduled_ = false;
  std::optional<std::size_t> last_responder_;
  /// This shrinks when etcd is slow, so that the brokers together do not queue more than it can do before they time
  /// out.
  std::size_t batch_limit_ = kLeastBatchLimit;
};

}  // namespace weir::etcd
