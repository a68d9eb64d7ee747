#pragma once

// The bodies of requests to etcd's JSON gateway, and what we read from its responses. No I/O.

#include <optional>
#include <vector>

#include "ports/directory.h"

namespace weir::etcd {

struct Operation {
  std::string key;
  bool is_swap = false;
  Directory::Revision expected = 0;
  std::string bytes;
  Directory::Done done;
};

/// One transaction that does every operation, each succeeding or not by itself. No key may appear twice.
std::string transaction_request(const std::vector<Operation>& operations);
std::optional<std::vector<Directory::Answer>> read_transaction(std::string_view response,
                                                               const std::vector<Operation>& operations);

/// Reads the response to /v3/maintenance/status.
bool has_leader(std::string_view response);
/// Reads the same response. Returns the name of an alarm, such as "NOSPACE", or nothing if there is none.
std::string alarm_in(std::string_view response);

struct Changes {
  std::vector<std::pair<std::string, Directory::Value>> values;
  Directory::Revision through = 0;  ///< Nothing up to this revision is left to report.
};

/// Asks for the keys under `prefix` that were written after a revision.
std::string range_request(const std::string& prefix, Directory::Revision after);
std::optional<Changes> read_range(std::string_view response);

std::string watch_request(const std::string& prefix, Directory::Revision after);
/// Yields nothing if the watch has ended, as when the revisions that it needed were compacted away.
std::optional<Changes> read_watch_line(std::string_view line);

}  // namespace weir::etcd
