#include "tools/deploy/backup_check.h"

#include <fmt/core.h>

#include "core/log/journal/segment_scanner.h"
#include "protocol/stored_records.h"
#include "runtime/disk/folder.h"
#include "runtime/disk/seal.h"
#include "runtime/disk/segment_reader.h"
#include "runtime/os/files.h"

namespace weir::deploy {
namespace {

std::optional<Error> check_records(int folder, const std::vector<std::uint64_t>& segments) try {
  disk::SegmentReader reader(folder);
  bool has_any = false;
  for (const std::uint64_t segment : segments) {
    SegmentScanner scanner(std::bind_front(&disk::SegmentReader::read, &reader), segment);
    while (scanner.next()) has_any = true;
    if (scanner.has_found_damage()) return Error{Code::data_lost, disk::segment_file_name(segment) + " is damaged"};
  }
  return has_any ? std::nullopt : std::optional(Error{Code::data_lost, "it has no records"});
} catch (const DiskError& error) {
  return Error{Code::io_error, error.what()};
} catch (const UnreadableRecord& error) {
  return Error{Code::invalid_config, error.what()};
}

std::optional<Error> check_files(int folder, const disk::Label& label) {
  const auto names = disk::names_in(folder);
  if (!names) return names.error();
  const std::vector<std::uint64_t> segments = disk::segments_among(*names);
  const auto seal = disk::Seal::read(folder);
  if (!seal) return seal.error();
  if (seal->state() == disk::Seal::State::missing && !label.predates_seals())
    return Error{Code::data_lost, "it lacks the empty file whose name ends in .seal"};
  if (seal->newest_segment() > (segments.empty() ? 0 : segments.back()))
    return Error{Code::data_lost, "it lacks " + disk::segment_file_name(seal->newest_segment())};
  return check_records(folder, segments);
}

}  // namespace

Result<disk::Label> check_backup(const std::filesystem::path& folder, const std::string& broker) {
  const auto label = disk::read_label(folder);
  if (!label) return label.error();
  if (!*label) return Error{Code::data_lost, "its label is missing or damaged"};
  if (const auto misfit = (*label)->misfit_for(broker)) return Error{Code::invalid_config, "it " + *misfit};
  const auto opened = os::lock_folder(folder);
  if (!opened) return opened.error();
  if (auto error = check_files(**opened, **label)) return *error;
  return **label;
}

}  // namespace weir::deploy
