#include "server/backup_source.h"

#include <boost/json.hpp>

#include "admin/status/fields.h"
#include "runtime/disk/label.h"

namespace weir::server {
namespace {

namespace json = boost::json;
using admin::number;

constexpr std::uint64_t kLongestPauseMs = 5000, kLongestRead = 1 << 20;

std::string refusal_for(const Error& error) {
  return json::serialize(
      json::object{{"error", json::object{{"code", name_of(error.code)}, {"message", error.message}}}});
}

std::string list_of(const Result<std::vector<disk::PinnedSegments::Segment>>& segments) {
  if (!segments) return refusal_for(segments.error());
  json::array rows;
  for (const auto& [segment, bytes, version] : *segments)
    rows.push_back({{"segment", segment}, {"bytes", bytes}, {"version", version}});
  return json::serialize(json::object{{"segments", std::move(rows)}});
}

}  // namespace

void BackupSource::answer(const json::object& fields, Reply reply) {
  const json::value request = fields;
  const std::string action = admin::text(request, "action");
  if (action == "begin") return begin(number(request, "id"), std::move(reply));
  if (number(request, "id") != id_ || stage_ == Stage::over)
    return reply(refusal_for({Code::conflict, "it has restarted, or another backup has begun"}));
  disk::PinnedSegments& pinned = disk_.pinned_segments();
  if (action == "pause" && stage_ == Stage::begun)
    return pause(1ms * std::min(number(request, "ms"), kLongestPauseMs), std::move(reply));
  if (action == "resume" && stage_ == Stage::paused) {
    stage_ = disk_.resume() ? Stage::copying : Stage::over;
    return reply(stage_ == Stage::copying ? "{}" : refusal_for({Code::unavailable, "it could not pause for so long"}));
  }
  if (action == "read" && stage_ == Stage::copying) {
    const auto read = [&pinned, request] {
      pinned.unpin_below(number(request, "done_below"));
      const auto bytes = pinned.read(number(request, "segment"), number(request, "offset"),
                                     std::min(number(request, "bytes"), kLongestRead));
      return bytes ? ':' + *bytes : refusal_for(bytes.error());
    };
    return reply_from_worker(read, std::move(reply));
  }
  if (action != "end") return reply(refusal_for({Code::conflict, "that is not the next step of the backup"}));
  stage_ = Stage::over;
  disk_.resume();
  worker_->post([&pinned] { pinned.unpin_all(); });
  reply("{}");
}

/// A later backup takes the place of an earlier one, so that a command which was interrupted keeps nobody waiting.
void BackupSource::begin(std::uint64_t id, Reply reply) {
  id_ = id;
  stage_ = Stage::begun;
  disk_.resume();
  if (!worker_) worker_.emplace("weir-backup");
  const auto read_label = [this] {
    const auto label = disk::read_label(folder_);
    if (!label) return refusal_for(label.error());
    if (!*label) return refusal_for({Code::io_error, "its folder has no label, which it writes when it starts"});
    return json::serialize(json::object{{"cluster", (*label)->cluster}, {"format", (*label)->format}});
  };
  reply_from_worker(read_label, std::move(reply));
}

void BackupSource::pause(Duration limit, Reply reply) {
  stage_ = Stage::paused;
  disk_.pause(Instant::clock::now() + limit, [post = post_, reply = std::move(reply)](const auto& segments) {
    post(std::bind_front(reply, list_of(segments)));
  });
}

void BackupSource::reply_from_worker(std::function<std::string()> answer, Reply reply) {
  worker_->post(
      [this, answer = std::move(answer), reply = std::move(reply)] { post_(std::bind_front(reply, answer())); });
}

}  // namespace weir::server
