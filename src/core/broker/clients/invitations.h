#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/offset.h"
#include "base/time.h"
#include "core/cluster/restores.h"
#include "protocol/claim.h"

namespace weir {

/// The names that this broker has bound to one of its session groups, and whose sessions it has invited clients to
/// create.
///
/// A name that does not exist has no claim by which a late Open could be told from a new one. So an Open that finds no
/// session only binds the name, and is given a claim for it. The session is created by an Open that quotes that claim
/// while the invitation stands. The binding leads every other request for the name here. One that would
/// only be invited too is given the same claim, or rivals could keep each other out for ever. Any other withdraws it.
class Invitations {
 public:
  /// After this long the client is taken for dead. If it is only slow, it is invited again.
  static constexpr Duration kLifetime = 10s;

  struct Invitation {
    wire::Claim claim = wire::kNoClaim;
    LogId log = kNoLog;
    Epoch epoch = 0;  ///< In a later epoch, another primary may have had requests for the name.
    std::uint64_t binding_revision = 0;
    Instant expires_at;
    KnownBreaks known = {};  ///< As the binding has them.
  };

  /// Has a name's binding deleted, if the log shows that it is unused and it has not been written since the revision.
  /// This broker's own table is no proof, since it may have been deposed by one that has the session.
  using Release = std::function<void(LogId log, const std::string& name, std::uint64_t revision)>;

  explicit Invitations(Release release) : release_(std::move(release)) {}

  /// Call these around every attempt to write a session's binding. `revision` is the one that it wrote, or zero.
  ///
  /// Whoever wrote a binding last may delete it, so no session may be created on the strength of an earlier write.
  /// on_write_answered() therefore withdraws the name's invitation, and returns true if a later write was answered
  /// first.
  void on_write_begun(const std::string& name) { ++writes_[name].unanswered; }
  bool on_write_answered(const std::string& name, std::uint64_t revision) {
    Writes& writes = writes_.at(name);
    const bool is_overtaken = revision != 0 && revision < writes.latest_revision;
    if (revision > writes.latest_revision) withdraw(name);
    writes.latest_revision = std::max(writes.latest_revision, revision);
    if (--writes.unanswered == 0) writes_.erase(name);
    return is_overtaken;
  }

  void add(std::string_view name, const Invitation& invitation) { by_name_[std::string(name)] = invitation; }
  /// Returns null unless the name has an invitation that has not been withdrawn.
  const Invitation* standing(std::string_view name) const {
    const auto found = by_name_.find(name);
    return found != by_name_.end() && found->second.claim != wire::kNoClaim ? &found->second : nullptr;
  }
  /// Returns null unless the name has an invitation with that claim.
  const Invitation* find(std::string_view name, wire::Claim claim) const {
    const Invitation* invitation = standing(name);
    return invitation && invitation->claim == claim ? invitation : nullptr;
  }
  /// Whether that binding will be used or deleted by way of an invitation.
  bool covers(std::string_view name, std::uint64_t binding_revision) const {
    const auto found = by_name_.find(name);
    return found != by_name_.end() && found->second.binding_revision == binding_revision;
  }
  /// Forgets the invitation. Its binding is now the caller's to use or to delete.
  void remove(std::string_view name) {
    if (const auto found = by_name_.find(name); found != by_name_.end()) by_name_.erase(found);
  }
  /// The invitation can no longer be accepted. Its binding is still deleted when it expires.
  void withdraw(std::string_view name) {
    if (const auto found = by_name_.find(name); found != by_name_.end()) found->second.claim = wire::kNoClaim;
  }
  void withdraw_all() {
    for (auto& [name, invitation] : by_name_) invitation.claim = wire::kNoClaim;
  }
  void expire(Instant now) {
    for (auto next = by_name_.begin(); next != by_name_.end();) {
      const auto entry = next++;
      if (entry->second.expires_at > now) continue;
      const auto expired = by_name_.extract(entry);
      release_(expired.mapped().log, expired.key(), expired.mapped().binding_revision);
    }
  }

  std::size_t size() const { return by_name_.size(); }

 private:
  struct Writes {
    std::size_t unanswered = 0;
    std::uint64_t latest_revision = 0;
  };

  const Release release_;
  std::map<std::string, Invitation, std::less<>> by_name_;
  std::map<std::string, Writes> writes_;  ///< Only for names with a write that is unanswered.
};

}  // namespace weir
