#include "core/cluster/placements.h"
#include "ports/name_keys.h"
#include "protocol/directory_value.h"

#include <charconv>

namespace weir {
namespace {
constexpr Duration kLeastSpacing = 10ms, kMostSpacing = 200ms;
}  // namespace

std::string Placements::key_of(const Membership& membership, LogId log) {
  return std::string(membership.is_stream(log) ? kStreamKeys : kGroupKeys) + std::to_string(raw(log));
}

void Placements::watch_streams() {
  directory_.watch(std::string(kStreamKeys), [this](const std::string& key, const Directory::Value& value) {
    std::uint32_t number = 0;
    if (std::from_chars(key.data() + kStreamKeys.size(), key.data() + key.size(), number).ec == std::errc{})
      learn(LogId{number}, value);
  });
}

void Placements::learn(LogId log, const Placement& placement) {
  Known& known = known_[log];
  if (placement.revision <= known.placement.revision || !is_plausible_epoch(placement.epoch)) return;
  known.placement = placement;
  known.learnt_at = clock_.now;
  directory_.remember(key_of(log), {encode_directory_value(placement), placement.revision});
  known.spacing = {};
  known.next_read = known.next_swap = {};
}

void Placements::learn(LogId log, const Directory::Value& value) {
  if (auto placement = read_directory_value<Placement>(directory_, key_of(log), value.bytes)) {
    placement->revision = value.revision;
    learn(log, *placement);
  }
}

std::uint64_t Placements::stream_resets() const {
  std::uint64_t resets = 0;
  for (auto log = known_.begin(); log != known_.end() && cluster_.membership.is_stream(log->first); ++log)
    resets += log->second.placement.reset_count;
  return resets;
}

std::uint64_t Placements::highest_id_floor() const { return highest_of_streams(&Placement::id_floor); }

std::uint64_t Placements::highest_reset_revision() const { return highest_of_streams(&Placement::reset_revision); }

std::uint64_t Placements::highest_id_lead() const { return highest_of_streams(&Placement::id_lead); }

std::uint64_t Placements::highest_start_number() const {
  return highest_of_streams([](const Placement& placement) { return placement.start.number; });
}

std::uint64_t Placements::highest_of_streams(const std::function<std::uint64_t(const Placement&)>& value) const {
  std::uint64_t highest = 0;
  for (auto log = known_.begin(); log != known_.end() && cluster_.membership.is_stream(log->first); ++log)
    highest = std::max(highest, value(log->second.placement));
  return highest;
}

void Placements::refresh(LogId log) {
  Known& known = known_[log];
  if (known.reading || !clock_.due(known.next_read)) return;
  if (clock_.now - known.next_read > kMostSpacing) known.spacing = {};
  known.reading = true;
  directory_.get(key_of(log), [this, log, &known, began = clock_.now](const Directory::Answer& answer) {
    known.reading = false;
    known.spacing = std::clamp(known.spacing * 5 / 4, kLeastSpacing, kMostSpacing);
    known.next_read = clock_.now + known.spacing * cluster_.membership.backoff_factor();
    if (!answer.reached) {
      unanswered_.insert(log);
      return;
    }
    known.read_at = began;
    known.read_took = clock_.now - began;
    learn(log, answer.value);
  });
}

void Placements::read(LogId log, std::function<void(bool)> done) {
  directory_.get(key_of(log), [this, log, done = std::move(done)](const Directory::Answer& answer) {
    if (answer.reached) learn(log, answer.value);
    done(answer.reached);
  });
}

void Placements::propose(LogId log, const Placement& next) {
  Known& known = known_[log];
  if (known.swapping || !clock_.due(known.next_swap)) return;
  known.swapping = true;
  directory_.swap(key_of(log), next.revision, encode_directory_value(next),
                  [this, log, &known, sent = clock_.now](const Directory::Answer& answer) {
                    known.swapping = false;
                    known.next_swap = clock_.now + 2 * kLeastSpacing;
                    if (answer.reached && answer.swapped) known.written_at = sent;
                    if (answer.reached) learn(log, answer.value);
                  });
}

}  // namespace weir
