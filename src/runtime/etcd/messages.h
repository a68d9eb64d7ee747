#pragma once

// The bodies of requests to etcd's JSON gateway, and what we read from its responses. No I/O.

#include <optional>
#include <vector>

#include "ports/store.h"

namespace weir::etcd {

struct Operation {
  std::string key;
  bool is_swap = false;
  Store::Revision expected = 0;
  std::string bytes;
  Store::Writes required;
  Store::Done done;
  std::optional<std::string> compressed;  ///< `bytes` as etcd keeps them. A short text needs none.
  bool may_have_acted = false;            ///< It is a swap that was part of an earlier transaction.
};

/// The identity under which a transaction is sent. A transaction with a swap also writes two keys under the prefix:
/// `writers/ID`, whose revision is then that of this writer's latest write, and `last-writer`, from which any reader
/// learns the newest write of all. The transaction does nothing unless `writers/ID` is at revision `last_write`, so
/// that key's revision never rises past a lost write.
struct Writer {
  std::string prefix;
  std::uint64_t id = 0;
  Store::Revision last_write = 0;
  /// If not zero, the transaction is being sent again, and writes under this new ID. Two branches of a forked etcd may
  /// each carry out one copy, and must not seem to share a write. Such a copy also writes `resent/ID`, which stops
  /// every other copy on its branch.
  std::uint64_t successor = 0;
};

struct Outcome {
  std::vector<Store::Answer> answers;
  std::uint64_t raft_term = 0;
  /// Nothing was done, because etcd has lost the writer's last write or has already had a copy of this transaction.
  bool is_writer_stale = false;
};

/// One transaction that does every operation, each succeeding or not by itself, or none if a required write is missing.
/// No key may appear twice.
std::string transaction_request(const Writer& writer, const std::vector<Operation>& operations);
std::optional<Outcome> read_transaction(std::string_view response, const Writer& writer,
                                        const std::vector<Operation>& operations);

/// Returns etcd's reason if it has refused a request that it would refuse again, and otherwise nothing.
std::string final_refusal_in(int status, std::string_view response);

/// Reads the response to /v3/maintenance/status.
bool has_leader(std::string_view response);
/// Reads the same response. Returns the revision up to which that member has applied etcd's log.
Store::Revision applied_revision(std::string_view response);
/// Reads the same response. Returns the name of an alarm, such as "NOSPACE", or nothing if there is none.
std::string alarm_in(std::string_view response);
/// Reads the same response.
std::uint64_t bytes_in_use(std::string_view response);
/// Reads the page /metrics. Returns zero if that does not give the quota.
double quota_in(std::string_view page);

struct Changes {
  std::vector<std::pair<std::string, Store::Value>> values;
  Store::Revision through = 0;  ///< Nothing up to this revision is left to report.
  bool confirms_watch = false;  ///< etcd has begun to watch one of the prefixes.
};

/// A swap that is bound to fail. It goes through etcd's log like any write, but has no writer and adds no revision.
std::string failing_swap_request(const std::string& key);

/// Asks for all keys under `prefix`.
std::string range_request(const std::string& prefix);
std::string ranges_request(const std::vector<std::string>& prefixes, Store::Revision changed_after = 0);
std::optional<Changes> read_ranges(std::string_view response);

std::string page_request(const std::string& after, const std::string& end);
Store::Page read_page(std::string_view response);

std::string watch_request(const std::vector<std::string>& prefixes, Store::Revision after);
/// Yields nothing if the watch has ended, as when the revisions that it needed were compacted away.
std::optional<Changes> read_watch_line(std::string_view line);

}  // namespace weir::etcd
