#pragma once

#include "tests/formats/messages/directory.h"
#include "tests/formats/messages/flow.h"
#include "tests/formats/messages/journal.h"
#include "tests/formats/messages/link.h"
#include "tests/formats/messages/replication.h"
#include "tests/formats/messages/session_log.h"
#include "tests/formats/messages/stream_log.h"

namespace weir {

/// Calls visit(name in the schema, empty struct) for each Protobuf message that is sent or stored by itself.
template <class Visit>
void for_each_message(Visit&& visit) {
  for_each_link_message(visit);
  for_each_replication_message(visit);
  for_each_flow_message(visit);
  for_each_session_log_message(visit);
  for_each_stream_log_message(visit);
  for_each_journal_message(visit);
  for_each_directory_message(visit);
}

}  // namespace weir
