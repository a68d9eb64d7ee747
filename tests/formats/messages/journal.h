#pragma once

#include "core/directory/local_copy.h"
#include "core/log/journal/record.h"

namespace weir {

/// The messages of journal.proto.
template <class Visit>
void for_each_journal_message(Visit&& visit) {
  visit("weir.journal.Record", Record{});
  visit("weir.journal.Update", directory::LocalCopy::Update{});
}

}  // namespace weir
