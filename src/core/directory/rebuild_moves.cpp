// A broker at a new address can read its logs only once it is listed there, and a rebuild takes no ordinary write. So
// it leaves its addresses in a "moving" key. All moves are made at once, when every broker has taken part. Thus a copy
// of a cluster never calls the brokers of the original.

#include "core/cluster/membership_watcher.h"
#include "core/directory/rebuild.h"
#include "protocol/directory_value.h"

namespace weir::directory {

void Rebuild::move_with_others(Membership membership, const Store::Value& stored) {
  Attempt& attempt = *attempt_;
  attempt.waiting_for.clear();
  const std::size_t ancestors = membership.branches.size();
  std::vector<Member*> retired;
  std::vector<std::pair<Member*, const Member*>> returning;
  for (Member& member : membership.members) {
    const std::string done = done_key(attempt.generation, member.name, member.tenure), moving = moving_key(done);
    if (const auto move = attempt.moves.find(moving); move != attempt.moves.end()) {
      if (move->second.is_challenged)
        returning.emplace_back(&member, &move->second);
      else
        move_member(member, move->second);
      note_drill(membership, member, move->second.drill, context_.random);
      continue;
    }
    if (member.retired) retired.push_back(&member);
    if (member.retired || attempt.staying.contains(done)) continue;
    attempt.waiting_for.push_back(member.name);
    // A broker that moves says so before it is done.
    get(moving, [=, this, was_done = attempt.done.contains(done)](const Store::Answer& answer) {
      if (const auto to = decode_directory_value<Member>(answer.value.bytes))
        attempt_->moves[moving] = *to;
      else if (was_done)
        attempt_->staying.insert(done);
    });
    read_done_key(done);
  }
  if (!attempt.waiting_for.empty()) return;
  // If all others have moved, this may be a copy, and a retired broker's address may still be in use in the original.
  if (attempt.staying.empty()) {
    if (membership.branches.size() == ancestors) membership.branches.push_back(context_.random());
    for (Member* member : retired) leave_address(*member);
    // Nor is an empty disk at a former address then a replaced machine that has come back alone.
    for (const auto& [member, to] : returning) move_member(*member, *to);
  }
  replace_membership(membership, stored);
}

void Rebuild::replace_membership(const Membership& membership, const Store::Value& stored) {
  // Its revision stays in the old generation. If etcd loses this too, the brokers put it back like any other value.
  const Directory::Value before = value_from(attempt_->generation, stored);
  const Directory::Value next{encode_directory_value(membership, before.bytes), before.revision + 1};
  swap(prefix_of(attempt_->generation) + Membership::kKey, stored.revision, stored_as_restored(next),
       [](const Store::Answer&) {});
}

}  // namespace weir::directory
