#include "runtime/disk/seal.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <sstream>

#include "runtime/disk/folder.h"

namespace weir::disk {
namespace {

constexpr std::string_view kSealSuffix = ".seal", kStampSuffix = ".stamp";

}  // namespace

struct Seal::Name {
  std::uint64_t copy_id = 0;
  std::uint64_t check = 0;  ///< A hash of the id, the stamp and the folder.
  std::uint64_t segment = 0, segment_identity = 0;

  std::string text() const {
    return fmt::format("{:x}-{:x}-{:x}-{:x}{}", copy_id, check, segment, segment_identity, kSealSuffix);
  }

  static std::optional<Name> parse(const std::string& text) {
    Name name;
    char dash = 0;
    std::istringstream(text) >> std::hex >> name.copy_id >> dash >> name.check >> dash >> name.segment >> dash >>
        name.segment_identity;
    return name.text() == text ? std::optional(name) : std::nullopt;
  }
};

Result<Seal> Seal::read(int folder, Examine examine) {
  const auto names = names_in(folder);
  if (!names) return names.error();
  Seal seal(folder, std::move(examine));
  for (const std::string& name : *names)
    if (name.ends_with(kStampSuffix)) seal.stamps_.push_back(name);
  for (const std::string& name : *names) {
    const std::optional<Name> recorded = Name::parse(name);
    if (!recorded) continue;
    const Result<bool> fits = seal.fits(*recorded);
    if (!fits) return fits.error();
    if (seal.seals_.empty()) seal.copy_id_ = recorded->copy_id;
    if (seal.copy_id_ != recorded->copy_id) seal.copy_id_.reset();
    seal.state_ = *fits && seal.copy_id_ && seal.state_ != State::broken ? State::intact : State::broken;
    seal.newest_segment_ = std::max(seal.newest_segment_, recorded->segment);
    seal.seals_.push_back(name);
  }
  return seal;
}

Result<Seal::Name> Seal::name_for(const std::string& stamp, std::uint64_t copy_id, std::uint64_t segment) const {
  const auto of_stamp = examine_(folder_, stamp), of_folder = examine_(folder_, ".");
  const auto of_segment = examine_(folder_, segment_file_name(segment));
  for (const auto* status : {&of_stamp, &of_folder, &of_segment})
    if (!*status) return status->error();
  // The stamp's inode would not do, since a copy is often given the very number that the original has just freed.
  const std::uint64_t made = of_stamp->born != 0 ? of_stamp->born : of_stamp->changed;
  const std::string facts = fmt::format("{} {} {} {}", copy_id, stamp, made, of_folder->identity());
  return Name{copy_id, XXH3_64bits(facts.data(), facts.size()), segment, of_segment->identity()};
}

Result<bool> Seal::fits(const Name& recorded) const {
  for (const std::string& stamp : stamps_) {
    const Result<Name> actual = name_for(stamp, recorded.copy_id, recorded.segment);
    if (!actual) return actual.error();
    // A segment that is gone was no longer needed, or else that is damage, which the journal finds.
    if (actual->check == recorded.check)
      return actual->segment_identity == 0 || actual->segment_identity == recorded.segment_identity;
  }
  return false;
}

std::optional<Error> Seal::renew(std::uint64_t copy_id, std::uint64_t newest_segment) {
  const bool replaces_another = state_ != State::intact || copy_id_ != copy_id;
  const std::string stamp = fmt::format("{:016x}{}", random_id(), kStampSuffix);
  if (auto error = create_empty_file(folder_, stamp)) return error;
  stamps_.push_back(stamp);
  const Result<Name> name = name_for(stamp, copy_id, newest_segment);
  if (!name) return name.error();
  if (auto error = create_empty_file(folder_, name->text())) return error;
  seals_.push_back(name->text());
  if (auto error = flush_folder(folder_)) return error;

  // The seals go first, since one without its stamp is broken.
  for (std::vector<std::string>* files : {&seals_, &stamps_}) {
    for (; files->size() > 1; files->erase(files->begin()))
      if (auto error = remove_file(folder_, files->front())) return error;
  }
  if (auto error = replaces_another ? flush_folder(folder_) : std::nullopt) return error;
  state_ = State::intact;
  copy_id_ = copy_id;
  newest_segment_ = newest_segment;
  return std::nullopt;
}

}  // namespace weir::disk
