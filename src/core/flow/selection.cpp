#include "core/flow/selection.h"

#include <algorithm>

namespace weir {

void Selection::cut(std::span<const flow::Batch> batches) {
  std::size_t used = 0;
  std::uint32_t room = 0;
  first_pieces_.assign(1, 0);
  slices_.clear();
  for (const flow::Batch& batch : batches) {
    for (std::uint32_t skip = 0; skip < batch.count; ++used) {
      if (room == 0) {
        slices_.push_back(used);
        room = Matches::kMaxEvents;
      }
      Piece& piece = used < pieces_.size() ? pieces_[used] : pieces_.emplace_back();
      piece.batch = &batch;
      piece.skip = skip;
      piece.size = std::min(room, batch.count - skip);
      skip += piece.size;
      room -= piece.size;
    }
    first_pieces_.push_back(used);
  }
  slices_.push_back(used);
}

void Selection::start(const Index& index, std::span<const flow::Batch> batches, const std::vector<bool>& slots,
                      bool is_worth_a_job) {
  cut(batches);
  const auto task = [this, &index, &slots](std::size_t slice, Worker worker) {
    const std::span pieces = std::span(pieces_).subspan(slices_[slice], slices_[slice + 1] - slices_[slice]);
    select(index, slots, pieces, scratch_[worker.index], worker.clock);
  };
  const std::size_t slices = slices_.size() - 1;
  if (is_worth_a_job && slices > 0) {
    job_ = workers_.start(Workers::Priority::live, slices, task);
    return;
  }
  for (std::size_t slice = 0; slice < slices; ++slice) task(slice, workers_.own_thread());
}

Selection::Effort Selection::finish(Index& index, std::vector<Work>& work_by_slot) {
  wait();
  job_.reset();
  Effort all;
  for (Scratch& scratch : scratch_) {
    scratch.matcher.report_to(index);
    scratch.matcher.take_work(work_by_slot);
    const Effort effort = std::exchange(scratch.effort, {});
    all = {std::max(all.longest, effort.longest), all.has_given_up || effort.has_given_up};
  }
  return all;
}

void Selection::select(const Index& index, const std::vector<bool>& slots, std::span<Piece> slice, Scratch& scratch,
                       WorkClock* clock) {
  Stopwatch stopwatch(clock);
  scratch.events.clear();
  for (Piece& piece : slice) {
    piece.matched = 0;
    piece.outputs.resize(slots.size());
    for (Output& output : piece.outputs) {
      output.events.clear();
      output.matched = 0;
    }
    scratch.events.add(*piece.batch, piece.skip, piece.size);
    piece.end = scratch.events.size();
  }
  auto piece = slice.begin();
  std::size_t place = 0;
  const auto add = [&](const flow::Event& event, const BatchMatcher::Tags& tags) {
    while (place >= piece->end) ++piece;
    ++place;
    piece->matched += !tags.empty();
    for (const std::uint32_t slot : tags) {
      Output& output = piece->outputs[slot];
      if (!slots[slot] || output.matched == piece->matched) continue;
      output.matched = piece->matched;
      output.events.add(event);
    }
  };
  if (scratch.effort.has_given_up)
    BatchMatcher::pass_all(slots.size(), scratch.events.each(), add);
  else
    scratch.effort.has_given_up = !scratch.matcher.run(index, slots.size(), clock, scratch.events.each(), add);
  scratch.effort.longest += stopwatch.lap() * 1ns;
}

void Selection::append(std::size_t batch, std::uint32_t slot, flow::EventWriter& to) const {
  for (std::size_t piece = first_pieces_[batch]; piece < first_pieces_[batch + 1]; ++piece)
    to.append(pieces_[piece].outputs[slot].events);
}

std::uint64_t Selection::matched() const {
  std::uint64_t matched = 0;
  for (std::size_t piece = 0; piece < first_pieces_.back(); ++piece) matched += pieces_[piece].matched;
  return matched;
}

}  // namespace weir
