#include "core/directory/folder_check.h"

#include "core/directory/keys.h"
#include "ports/name_keys.h"
#include "protocol/directory_value.h"

namespace weir::directory {
namespace {

std::string key_of_stream(std::size_t stream) { return std::string(kStreamKeys) + std::to_string(stream); }

}  // namespace

std::vector<Placement> known_streams(const LocalCopy& local) {
  std::vector<Placement> streams;
  while (local.values().contains(key_of_stream(streams.size()))) {
    const Bytes stored = local.values().at(key_of_stream(streams.size())).bytes;
    streams.push_back(decode_directory_value<Placement>(stored).value_or(Placement{}));
  }
  return streams;
}

bool has_missed_a_restore(LogPosition known, bool is_member, const std::vector<Restart>& restarts) {
  return std::ranges::any_of(restarts, [&](const Restart& restart) {
    return !restart.is_ordered && restart.id > known.start && (restart.after < known || !is_member);
  });
}

void FolderCheck::note_what_is_known() {
  std::vector<LogPosition> streams;
  for (const Placement& placement : known_streams(local_)) streams.push_back(placement.beginning());
  if (!streams.empty()) local_.set_unchecked_streams(std::move(streams));
}

bool FolderCheck::has_passed(std::uint64_t generation) {
  if (local_.header().unchecked_streams.empty()) return true;
  if (is_reading_) return false;
  read(generation, Membership::kKey, [this, generation](Bytes stored) {
    if (const auto membership = decode_directory_value<Membership>(stored))
      check_stream(generation, 0, membership->find(lifetime_.name()) != kNoBroker);
  });
  return false;
}

void FolderCheck::check_stream(std::uint64_t generation, std::size_t stream, bool is_member) {
  if (stream >= local_.header().unchecked_streams.size()) return local_.set_unchecked_streams({});
  const LogPosition known = local_.header().unchecked_streams[stream];
  read(generation, key_of_stream(stream), [=, this](Bytes stored) {
    const Placement placement = decode_directory_value<Placement>(stored).value_or(Placement{});
    if (has_missed_a_restore(known, is_member, placement.restarts)) return lifetime_.stop_as_left_behind();
    check_stream(generation, stream + 1, is_member);
  });
}

void FolderCheck::read(std::uint64_t generation, const std::string& key, std::function<void(Bytes)> then) {
  is_reading_ = true;
  store_.get(prefix_of(generation) + key, {}, [this, generation, then = std::move(then)](const Store::Answer& answer) {
    is_reading_ = false;
    if (answer.reached) then(value_from(generation, answer.value).bytes);
  });
}

}  // namespace weir::directory
