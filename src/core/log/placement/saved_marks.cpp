#include "core/log/placement/saved_marks.h"

#include "core/cluster/settings.h"
#include "ports/name_keys.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

/// Returns nothing if the directory was not reached, or if this build cannot decode its value.
std::optional<MarkWriter::Marks> marks_in(const Directory::Answer& answer, Directory& directory, BrokerId broker) {
  if (!answer.reached) return std::nullopt;
  const auto stored = read_directory_value<SavedMarks>(directory, SavedMarks::key_of(broker), answer.value.bytes);
  MarkWriter::Marks marks;
  if (answer.value.bytes.empty()) return marks;
  if (!stored) return std::nullopt;
  for (const SavedMarks::Mark& mark : stored->marks) marks[mark.log] = mark;
  return marks;
}

}  // namespace

std::string SavedMarks::key_of(BrokerId broker) { return std::string(kSavedMarkKeys) + std::to_string(raw(broker)); }

Duration SavedMarks::interval(const Membership& membership) {
  return std::max<Duration>(5s, 20ms * membership.members.size());
}

void MarkWriter::work(std::uint64_t generation) {
  const Instant now = context_.clock.now;
  if (now >= give_at_) {
    give_at_ = now + SavedMarks::interval(context_.cluster.membership);
    give_(led_());
  }
  if (is_asking_ || now < next_try_) return;
  if (std::exchange(generation_, generation) != generation) {
    stored_.clear();
    revision_ = 0;
  }
  if (!is_hurried_ && now < written_at_ + SavedMarks::interval(context_.cluster.membership)) return;
  if (is_up_to_date()) return;
  // As a rule etcd has a mark first. A backup of a keeper then shows that an earlier backup of etcd is the older.
  give_at_ = std::min(give_at_, now + context_.settings[setting::heartbeat_timeout]);
  is_asking_ = true;
  SavedMarks next;
  for (const auto& [log, mark] : wanted()) next.marks.push_back(mark);
  directory_.swap_unconfirmed(SavedMarks::key_of(context_.cluster.self), revision_, encode_directory_value(next),
                              std::bind_front(&MarkWriter::on_answer, this));
}

void MarkWriter::hurry() {
  is_hurried_ = true;
  next_try_ = {};
}

bool MarkWriter::is_up_to_date() const { return wanted() == stored_; }

/// The mark of a log that we do not lead is kept until another primary's placement has replaced it. This may be the
/// very process that has come back with an old disk.
MarkWriter::Marks MarkWriter::wanted() const {
  Marks marks;
  for (const auto& [log, saved] : led_()) marks[log] = {log, saved, placements_.last_seen_by(log, saved)};
  for (const auto& [log, mark] : stored_) {
    const Placement& placement = placements_.of(log);
    if (placement.primary == context_.cluster.self || placement.epoch <= epoch_of(mark.saved)) marks.emplace(log, mark);
  }
  return marks;
}

void MarkWriter::on_answer(const Directory::Answer& answer) {
  is_asking_ = false;
  const auto marks = marks_in(answer, directory_, context_.cluster.self);
  if (!marks) {
    next_try_ = context_.clock.now + (is_hurried_ ? context_.settings[setting::heartbeat]
                                                  : SavedMarks::interval(context_.cluster.membership));
    return;
  }
  stored_ = *marks;
  revision_ = answer.value.revision;
  if (answer.swapped) written_at_ = context_.clock.now;
  give_at_ = kNever;
  Offsets offsets;
  for (const auto& [log, mark] : stored_) offsets[log] = mark.saved;
  give_(offsets);
}

bool MarkReader::refresh(const Placement& placement, std::uint64_t partners_incarnation) {
  if (under(placement) && last_->partners_incarnation == partners_incarnation) return true;
  if (last_->is_asking || context_.clock.now < last_->next_try) return false;
  last_->is_asking = true;
  last_->next_try = context_.clock.now + context_.settings[setting::heartbeat] / 2;
  const auto done = [&directory = directory_, log = log_, last = last_, primary = placement.primary,
                     epoch = placement.epoch, partners_incarnation](const Directory::Answer& answer) {
    last->is_asking = false;
    if (auto marks = marks_in(answer, directory, primary))
      *last = {epoch, partners_incarnation, (*marks)[log].saved, (*marks)[log].last_seen};
  };
  directory_.get(SavedMarks::key_of(placement.primary), done);
  return false;
}

std::optional<Offset> MarkReader::under(const Placement& placement) const {
  return last_->epoch == placement.epoch ? last_->mark : std::nullopt;
}

}  // namespace weir
