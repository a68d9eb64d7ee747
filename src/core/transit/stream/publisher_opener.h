#pragma once

#include <array>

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

  // These three are as in StreamWriter.
  bool knows(std::string_view name) const {
    const PublisherTable::Publisher* known = publisher_table_.find(name);
    return known && !known->has_moved_away();
  }
  void open(ChannelKey key, const wire::Open& open, Account* account);
  void give_up(std::string_view name);
  /// When a loss is found late, this makes the publishers open their names again, so that each is judged by it.
  void work();

 private:
  bool is_before_a_break(Epoch epoch) const;
  /// Null unless the stream knows who holds the name.
  const PublisherTable::Publisher* record_of(std::string_view name) const {
    return knows(name) && !publisher_table_.find(name)->is_lost ? publisher_table_.find(name) : nullptr;
  }
  bool is_sequence_lost(const wire::Open& open) const;
  /// Whether that has happened since the name was last opened.
  bool was_recovered_since(const PublisherTable::Publisher& known) const;
  bool may_lose_sequence_in(const WholeRestore& restore, const wire::Open& open) const;
  std::array<std::uint64_t, 3> known_restores() const {
    return {context_.cluster.membership.last_restore.start, context_.cluster.membership.suspected_restore.start,
            context_.unjudged_break().restore.start};
  }
  void refuse_once_saved(ChannelKey key, Error why);
  void note_holder(const wire::Open& open, const NameHolder& holder, const Account* account);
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
  std::array<std::uint64_t, 3> judged_restores_ = known_restores();
};

}  // namespace weir
