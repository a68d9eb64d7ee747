#include "tools/deploy/backup_copy.h"

#include <fcntl.h>

#include <boost/json/serialize.hpp>
#include <deque>

#include "runtime/disk/folder.h"
#include "runtime/disk/seal.h"
#include "runtime/os/files.h"
#include "runtime/os/process.h"
#include "tools/deploy/backup_check.h"

namespace weir::deploy {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

/// A broker encrypts each piece within a turn, so they are small.
constexpr std::uint64_t kPieceBytes = 256 << 10;
constexpr std::size_t kMostPiecesInFlight = 16;
constexpr Duration kReadTimeout = 20s, kPatience = 30s, kAfterAFailure = 200ms;

/// The reads of one segment that have been answered. Their callbacks share it, since they may outlast a failure.
struct Reads {
  std::size_t in_flight = 0;
  std::deque<std::pair<std::uint64_t, Result<std::string>>> answered;
};

}  // namespace

BackupCopy::BackupCopy(const Options& options, BrokersCut cut, const std::atomic<bool>& is_in_vain)
    : options_(options),
      cut_(std::move(cut)),
      is_in_vain_(is_in_vain),
      folder_(options.to / cut_.label.broker),
      earlier_folder_(options.earlier / cut_.label.broker) {}

json::object BackupCopy::request(std::string_view action) const {
  return {{"op", "backup"}, {"action", action}, {"id", cut_.manifest.backup}};
}

std::optional<Error> BackupCopy::run() {
  if (auto error = os::make_folder(folder_)) return error;
  if (cut_.address.empty()) return cut_.manifest.write(Manifest::path_for(folder_));
  ClientOptions cluster = options_.cluster;
  cluster.servers = {cut_.address};
  client_.emplace(loop_, cluster);
  const std::optional<Error> error = fetch_all();
  // If this is lost, the broker gives the backup up by itself.
  std::ignore = client_->ask(json::serialize(request("end")), std::chrono::seconds(2));
  return error ? error : finish();
}

std::optional<Error> BackupCopy::fetch_all() {
  const Result<Manifest> earlier = Manifest::read(Manifest::path_for(earlier_folder_));
  Instant heard_at = Instant::clock::now();
  for (auto& [segment, file] : cut_.manifest.segments) {
    if (earlier && link_unchanged(segment, *earlier)) {
      // Checking many of those can take longer than the broker waits, so it is asked for no bytes.
      if (Instant::clock::now() - heard_at < kPatience) continue;
      json::object nothing = request("read");
      nothing["segment"] = nothing["done_below"] = segment;
      std::ignore = client_->ask(json::serialize(nothing), kReadTimeout);
    } else {
      if (auto error = fetch(segment, file.bytes)) return error;
      const Result<std::string> hash = hash_of_file(folder_ / disk::segment_file_name(segment));
      if (!hash) return hash.error();
      file.hash = *hash;
    }
    heard_at = Instant::clock::now();
  }
  return std::nullopt;
}

bool BackupCopy::link_unchanged(std::uint64_t segment, const Manifest& earlier) {
  Manifest::File& file = cut_.manifest.segments.at(segment);
  const auto had = earlier.segments.find(segment);
  if (had == earlier.segments.end() || file.version.empty() || had->second.version != file.version ||
      had->second.bytes != file.bytes)
    return false;
  const std::string name = disk::segment_file_name(segment);
  const Result<std::string> hash = hash_of_file(earlier_folder_ / name);
  if (!hash || *hash != had->second.hash || link((earlier_folder_ / name).c_str(), (folder_ / name).c_str()) != 0)
    return false;
  file.hash = *hash;
  return true;
}

std::optional<Error> BackupCopy::fetch(std::uint64_t segment, std::uint64_t bytes) {
  const fs::path path = folder_ / disk::segment_file_name(segment);
  const os::Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return os::last_error("cannot create " + path.string());
  std::deque<std::uint64_t> wanted;
  for (std::uint64_t offset = 0; offset < bytes; offset += kPieceBytes) wanted.push_back(offset);
  const auto reads = std::make_shared<Reads>();
  for (Instant progress_at = Instant::clock::now(); !wanted.empty() || reads->in_flight > 0;) {
    if (is_in_vain_) return Error{Code::closed};
    const Instant now = Instant::clock::now();
    next_read_ = std::max(next_read_, now - 10ms);
    for (; !wanted.empty() && reads->in_flight < kMostPiecesInFlight && next_read_ <= now; wanted.pop_front()) {
      json::object read = request("read");
      read.insert({{"segment", segment}, {"done_below", segment}, {"offset", wanted.front()}, {"bytes", kPieceBytes}});
      ++reads->in_flight;
      client_->ask(json::serialize(read), kReadTimeout, [reads, offset = wanted.front()](Result<std::string> answer) {
        --reads->in_flight;
        reads->answered.emplace_back(offset, std::move(answer));
      });
      const double seconds = std::min(kPieceBytes, bytes - wanted.front()) / options_.bytes_per_second;
      next_read_ += std::chrono::duration_cast<Duration>(seconds * 1s);
    }
    const bool is_paced = !wanted.empty() && reads->in_flight < kMostPiecesInFlight;
    loop_.poll(std::chrono::ceil<Timeout>(is_paced ? next_read_ - now : Duration(100ms)));
    for (const auto& [offset, answer] : std::exchange(reads->answered, {})) {
      const std::size_t length = std::min(kPieceBytes, bytes - offset);
      if (answer && answer->starts_with(':') && answer->size() == 1 + length) {
        errno = ENOSPC;  // For a short write.
        if (pwrite(*file, answer->data() + 1, length, offset) != std::ssize(*answer) - 1)
          return os::last_error("cannot write " + path.string());
        bytes_fetched_ += length;
        progress_at = Instant::clock::now();
        continue;
      }
      const admin::Reply refusal = admin::interpret(answer);
      if (refusal) return Error{Code::protocol_error, "it did not send what was asked for"};
      if (refusal.error().code != Code::unavailable || Instant::clock::now() > progress_at + kPatience)
        return refusal.error();
      wanted.push_back(offset);
      next_read_ = Instant::clock::now() + kAfterAFailure;
    }
  }
  if (fdatasync(*file) != 0) return os::last_error("cannot flush " + path.string());
  posix_fadvise(*file, 0, 0, POSIX_FADV_DONTNEED);  // What is verified next is then what the disk has.
  return std::nullopt;
}

/// The seal has a new id, so the files count as copies even if they are moved into place by hand.
std::optional<Error> BackupCopy::finish() {
  if (cut_.manifest.segments.empty()) return Error{Code::unavailable, "it has stored nothing yet"};
  {
    const auto folder = os::lock_folder(folder_);
    if (!folder) return folder.error();
    auto seal = disk::Seal::read(**folder);
    if (!seal) return seal.error();
    if (auto error = seal->renew(disk::random_id(), cut_.manifest.segments.rbegin()->first)) return error;
  }
  if (auto error = disk::write_label(folder_, cut_.label)) return error;
  if (const auto checked = check_backup(folder_, cut_.label.broker); !checked)
    return Error{checked.error().code, "its copy will not do: " + checked.error().message};
  return cut_.manifest.write(Manifest::path_for(folder_));
}

}  // namespace weir::deploy
