#pragma once

#include <atomic>

#include "core/edge/delivery/shard.h"

namespace weir {

/// Chooses how many parts each stage of a round has, from what recent rounds took for each event.
class RoundSizer {
 public:
  struct Size {
    std::size_t slices = 1, shards = 1;
    bool is_inline = true;  ///< It is too little work to hand over.
  };

  Size size_of(std::size_t events, std::size_t threads, Duration least_part) const;
  /// How many slices to make of events whose round is not yet due. It is zero until they are worth waking a thread.
  std::size_t early_slices_of(std::size_t events, Duration least_part) const;
  /// About how many events can be matched with that much work.
  std::size_t events_within(Work work) const { return work / matching_; }
  void learn(std::size_t events, Work matching, Work encoding);

 private:
  double matching_ = 1000, encoding_ = 1000;
};

/// Turns a run of events into frames for clients, on the workers. The Dispatcher owns it, and uses it again and again.
///
///     Slice   by events        decodes and matches, and lists the recipients of each event
///     Shard   by connections   its worker's ShardEncoder makes frames of those lists
///
/// From open() until it is done, it reads the FilterTable and the sessions that have filters in the index. Nothing
/// that it reads of those may change meanwhile. It writes only to itself, and to the index once matching has ended.
/// Deliveries do not wait for that update, so the FilterTable takes over the job if it is still running.
class Round {
 public:
  Round(Context& context, FilterTable& filters);
  ~Round() { cancel(); }

  /// The plan's limit on work is for each thread if the events are live, and otherwise for each slice. `most_bytes` is
  /// for all shards together.
  void open(const Slice::Plan& plan, std::size_t first_event, std::size_t most_bytes);
  bool is_open() const { return is_open_; }
  /// The index of the first event that no slice has.
  std::size_t next_event() const { return next_event_; }
  std::size_t room_for_early_slices() const { return slices_.size() / 2 - slice_count_; }
  /// Has the events that have been gathered so far matched.
  void add_slices(const GatheredBatches& live, std::size_t count);
  /// Adds the last slices, which have the events before the index `end`, and then the shards. `live` is null in a
  /// replay.
  void close(const GatheredBatches* live, std::size_t end, RoundSizer::Size size,
             std::function<void(Worker)> after_matching = {});
  bool is_done() const { return !job_ || shards_left_.load(std::memory_order_acquire) == 0; }
  /// Waits for it, and helps. The results may then be read until clear().
  void wait();
  /// Stops and clears a round that is open.
  void abandon();
  void clear();
  void cancel();

  std::span<const Slice> slices() const { return std::span(slices_).first(slice_count_); }
  /// The slices up to the first that stopped. The events of later ones cannot be delivered without a gap.
  std::span<const Slice> delivered_slices() const;
  std::span<const Shard> shards() const { return std::span(shards_).first(plan_.shards); }
  /// The most work of matching that one thread has done.
  Work longest() const { return std::ranges::max(work_of_workers_); }
  /// Tells the sizer what the round took.
  void report_to(RoundSizer& sizer) const;

  /// A signal handler on that worker's thread may use it.
  const Matcher& matcher(std::size_t worker) const { return scratches_[worker]->matcher; }

 private:
  void cut_slices(const GatheredBatches* live, std::size_t end, std::size_t count);
  void start(Workers::Stages stages);
  void run(std::size_t part, Worker worker);
  void match(std::size_t slice, Worker worker);
  void encode(std::size_t shard, Worker worker);
  void update_index(Worker worker);

  Context& context_;
  FilterTable& filters_;
  std::vector<std::unique_ptr<SliceScratch>> scratches_;  ///< By worker.
  std::vector<ShardEncoder> encoders_;                    ///< By worker.
  std::vector<Slice> slices_;
  std::vector<Shard> shards_;

  Slice::Plan plan_;
  std::size_t next_event_ = 0, most_bytes_ = 0;
  std::size_t slice_count_ = 0;
  std::atomic<std::size_t> first_stage_ = 0;  ///< The same, for parts that begin before close() or after clear().
  bool is_open_ = false;
  std::function<void(Worker)> after_matching_;
  bool has_part_for_update_ = false;  ///< If not, the update follows the first shard on that one's thread.
  std::atomic<std::size_t> shards_left_ = 0;
  struct Part {
    std::size_t worker = 0;
    Work measured = 0;
  };
  std::vector<Part> parts_;
  std::vector<Work> work_of_workers_;
  std::unique_ptr<Job> job_;
};

}  // namespace weir
