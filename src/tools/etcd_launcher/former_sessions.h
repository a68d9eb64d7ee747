#pragma once

// The name bindings of sessions that a member's former database has, and whether the present etcd needs them. There is
// no I/O here.
//
// If both copies of a session group are lost, a session's binding is the only evidence that the session existed. A
// process that finds it is told `data_lost`, and one that does not starts afresh. A binding holds no session, so
// putting one back revives nothing.

#include "core/directory/keys.h"
#include "tools/etcd_launcher/database.h"

namespace weir::launcher {

/// The bindings of one generation of one cluster.
class FormerSessions {
 public:
  /// What the present etcd says.
  struct Present {
    std::string root;             ///< Empty if it has none.
    bool has_generation = false;  ///< It has generation_key(), so it has not lost the bindings.
    bool has_receipt = false;     ///< It has receipt_key().
  };
  enum class Step {
    await_root,     ///< The brokers have neither begun a rebuild nor founded a new cluster.
    restore,        ///< Write those of bindings_for() that etcd lacks, and then call note_restored().
    write_receipt,  ///< So that a member which starts much later does not bring back what has been deleted since.
    await_rebuild,  ///< Until it ends, the new database is no substitute for the former one.
    discard,
  };

  /// Whether of() needs that key. `prefix` is what all the keys of the cluster begin with.
  static bool needs(std::string_view prefix, std::string_view key);
  /// Nothing if those keys include no bindings.
  static std::optional<FormerSessions> of(const std::string& prefix, const KeyValues& keys);

  std::string root_key() const { return prefix_ + directory::Root::kKey; }
  std::string generation_key() const;
  std::string receipt_key() const;
  /// Its value is the highest recency() of the databases that bindings have been restored from.
  std::string recency_key() const { return prefix_ + "sessions-restored-from"; }
  /// Text that sorts later for a later database.
  std::string recency(std::uint64_t last_revision) const;
  /// Whether the latest database's bindings may displace those that others have restored. After the rebuild they may
  /// not, since scripts/etcd-names may have restored later ones, which nothing would then carry over again.
  static bool may_displace(const Present& present);

  Step consider(const Present& present) const;
  /// The keys and values for the newest generation of that etcd. They have a revision that is below every real one, so
  /// whatever a broker knows of a name displaces them.
  KeyValues bindings_for(const Present& present) const;
  void note_restored(const Present& present);

 private:
  std::string prefix_;
  std::uint64_t cluster_ = 0, generation_ = 0;
  KeyValues bindings_;  ///< As the directory's users see them.
  std::uint64_t restored_in_ = 0;
};

}  // namespace weir::launcher
