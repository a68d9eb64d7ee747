#pragma once

#include "core/edge/filters/filter_table.h"
#include "core/edge/quotas/load_pacer.h"
#include "core/edge/quotas/stored_bytes.h"
#include "core/edge/sessions/session_registry.h"

namespace weir {

/// Keeps each tenant's account of its sessions and filters at this edge, and refuses changes that would exceed a quota.
/// The Edge owns it.
///
/// Changes adjust an account exactly. Sessions that come and go do not, so after those an account may be too high, and
/// everything is counted afresh before anything is refused.
class QuotaKeeper {
 public:
  QuotaKeeper(Context& context, const SessionRegistry& sessions, const FilterTable& filters, LoadPacer& load_pacer);

  /// Counts every tenant's sessions and filters here afresh.
  void count_usage();
  /// Returns the refusal if the tenant has no room for so much more of the resource.
  Error check_room(const Account& account, const Resource& resource, std::uint64_t more);
  /// Adds roughly how many bytes each tenant's sessions hold here, apart from the records that unused_record_bytes()
  /// counts.
  void weigh_tenants(LoadShedder::Weights& weights) const;
  /// The memory of the records in a log's table that are held to a share of the pool (see StoredBytes), and whose
  /// sessions are not open here. Shedding would free none of it.
  std::uint64_t unused_record_bytes(LogId log, const SessionTable& table) const;

  /// Counts a new change against its tenant's limit on pending bytes, and marks it as refused if it does not fit.
  /// Returns an error if there is no room even for a refusal, in which case the session must be ended.
  Error reserve(const Session& session, Change& change);
  /// Whether the filter would take more room than the one it replaces, on a disk that has none to give.
  bool lacks_disk_room(const Session& session, const CompiledFilter& compiled, FilterVersion replaces) const;
  /// Charges for a change's compiled filter, or returns why it is refused. A new subscription replaces kNoVersion.
  /// `unavailable` is no refusal: the change must wait for its tenant's QuotaReservation.
  Error charge(const Session& session, Change& change, const CompiledFilter& compiled, FilterVersion replaces);
  /// The change waits for a reservation, or behind one that does. It pays its tenant's rate now if it can, because
  /// changes that overtake it would use up the time in which it came.
  void note_held_up(const Session& session, Change& change);
  /// Returns false if a bookmark of that size would make the record larger, and its tenant has no room in the pool.
  bool charge_for_bookmark(const Session& session, std::size_t bytes);
  void refund_subscription(const Session& session);
  /// A version counts against its tenant until it is retired, since until then it takes memory.
  void refund_version(const Session& session, FilterVersion version);

  /// Charges for the time taken to compile and index a filter. Returns how much of a turn's budget that uses.
  /// `measured` is the time that it really took, which counts if it is more than the estimate.
  int charge_for_loading(const Session& session, Cost cost, Work measured);
  /// The estimated size of all the filters that have been compiled here so far.
  std::uint64_t bytes_loaded() const { return bytes_loaded_; }
  /// The session's stored filters are all loaded, so they count from now on in place of the cost in its record.
  void on_loaded(const Session& session);
  /// These two take its place for a session that borrows. `charged` is as in LeftToLoad.
  void on_borrowed_loaded(const Session& session, Cost cost, Cost& charged);
  void on_borrowing_ended(const Session& session, Cost charged);

 private:
  Error check_room(Account& account, const Change& change, const Resource& resource, std::uint64_t more);
  bool pay_for(Account& account, Change& change);
  bool has_room_to_store(const Account* account);
  bool takes_more_bytes(const Account* account, const CompiledFilter& compiled, FilterVersion replaces) const;
  /// Sets `to_reserve` to the bytes that must be reserved before the change may go on.
  Error check_bytes(Account& account, Change& change, const CompiledFilter& compiled, FilterVersion replaces,
                    std::uint64_t& to_reserve);
  std::uint32_t growth_of_record(Bytes selector, FilterVersion replaces) const;

  Context& context_;
  const SessionRegistry& sessions_;
  const FilterTable& filters_;
  LoadPacer& load_pacer_;
  StoredBytes stored_;
  Instant counted_at_;
  std::uint64_t turnover_at_count_ = 0;
  std::uint64_t bytes_loaded_ = 0;
};

}  // namespace weir
