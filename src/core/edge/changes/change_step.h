#pragma once

#include <span>

#include "core/edge/sessions/session.h"

namespace weir {

/// The base of the ChangePipeline and its parts, which together own a session's share of changes.
class ChangeStep {
 protected:
  static SessionChanges& changes_of(Session& session) { return session.changes.edit(); }
  static std::uint16_t& batch_size_of(Session& session) { return session.batch_size.edit(); }
  static std::span<const ChangePtr> first_pending(const Session& session, std::size_t count) {
    return {session.changes().pending.data(), count};
  }
};

}  // namespace weir
