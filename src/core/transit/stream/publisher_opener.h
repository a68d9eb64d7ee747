#pragma once

#include "core/transit/stream/entry_builder.h"
#include "core/transit/stream/standby_service.h"

namespace weir {

/// Decides which process gets a publisher's name, logs that with its advertisement, and opens its channel once that is
/// saved. The StreamWriter owns it.
class PublisherOpener {
 public:
  PublisherOpener(Context& context, Replica& replica, const PublisherTable& publisher_table,
                  PublisherChannels& channels, EntryBuilder& entry, StandbyService& standby_service)
      : context_(context),
        replica_(replica),
        publisher_table_(publisher_table),
        channels_(channels),
        entry_(entry),
        standby_service_(standby_service) {}

  // These four are as in StreamWriter.
  bool knows(std::string_view name) const {
    const PublisherTable::Publisher* known = publisher_table_.find(name);
    return known && !known->has_moved_away();
  }
  void open(ChannelKey key, const wire::Open& open, Account* account, bool may_be_lost);
  void give_up(std::string_view name);
  void erase(std::string_view name, std::function<void()> saved);
  /// When a loss is found late, this makes the publishers open their names again, so that each is judged by it.
  void work();

 private:
  bool is_before_a_break(Epoch epoch) const;
  /// Null unless the stream knows who holds the name.
  const PublisherTable::Publisher* record_of(std::string_view name) const {
    return knows(name) && !publisher_table_.find(name)->is_lost ? publisher_table_.find(name) : nullptr;
  }
  /// Whether the name may have got further than the table says, whatever its `resume_after` is.
  bool is_sequence_in_doubt(const wire::Open& open, bool may_be_lost) const;
  /// Whether a stream that may have had any name was restarted from nothing, since lost names were last cleared.
  bool has_uncleared_reset() const;
  /// Whether the stream has been recovered since the name was last opened.
  bool was_recovered_since(const PublisherTable::Publisher& known) const;
  void follow_recoveries();
  void refuse_once_saved(ChannelKey key, Error why);
  void note_holder(const wire::Open& open, const NameHolder& holder, const Account* account, bool is_in_doubt);
  Instant active_until(std::string_view name) const;
  void charge_for_advertising(Account* account, Work work) const;
  void advertise(const std::optional<Filter>& advertisement);
  void finish_opening(ChannelKey key);

  Context& context_;
  Replica& replica_;
  const PublisherTable& publisher_table_;
  PublisherChannels& channels_;
  EntryBuilder& entry_;
  StandbyService& standby_service_;
  Offset judged_through_ = replica_.local_log().head();
  std::uint64_t judged_timeline_ = context_.restores.timeline();
};

}  // namespace weir
