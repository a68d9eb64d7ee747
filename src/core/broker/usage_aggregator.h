#pragma once

#include "core/cluster/peers.h"
#include "core/cluster/placements.h"
#include "core/tenant/usage_node.h"
#include "protocol/peer_type.h"

namespace weir {

/// Keeps `Account::elsewhere` up to date, and passes on what tenants have been charged by rate limiters, so that quotas
/// hold across the cluster. Usage is added up over the tree of relays that carries the first stream, so no extra links
/// are needed. Roles owns it. The totals may be slightly out of date, so it also grants each QuotaReservation.
///
/// The counts say which logs they cover. A node keeps the room of a child that has gone until its counts cover the same
/// logs again, and a root grants nothing until its own have had each log once. So no failure frees room that is still
/// in use.
///
/// A change is refused for the usage at other brokers only after a *census*, for which the root has every broker
/// report.
class UsageAggregator {
 public:
  struct UsageReport {
    static constexpr auto kType = wire::PeerType::usage;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 7};
    enum class Kind : std::uint8_t { joining, readings, leaving, census, report_now, reported };
    Kind kind;
    std::uint32_t from_tier, to_tier;
    std::uint64_t attachment;  ///< Numbers the attachment, so that late messages from an earlier one are ignored.
    std::vector<Reading> readings;
    /// If it is not empty, the message is a question on its way to the root, or the answer on its way back. This has
    /// the question's number, and then the side by which it entered each node. Every node first sends its updates.
    /// In `report_now` and `reported` it has only the number of the root's census.
    std::vector<std::uint64_t> route = {};
  };

  UsageAggregator(Context& context, Peers& peers, Placements& placements);

  void receive(Link from, const UsageReport& message);
  /// Call it in every turn. It reports this broker's own usage at housekeeping.
  void work();

 private:
  /// Tiers are numbered as relays are, from the stream's primary at 0. Every broker is also a leaf, below them all.
  static constexpr std::uint32_t kLeaf = 3;
  static constexpr UsageNode::SideId kOwnAccounts = ~0ull, kParent = ~1ull;

  /// The connection between a node and its parent or one of its children. The child numbers it when it joins.
  struct Attachment {
    Link link;
    std::uint32_t tier = 0;
    std::uint64_t number = 0;
  };
  struct Node {
    UsageNode usage_node;
    std::map<UsageNode::SideId, Attachment> attachments;
    Instant next_update;
    std::uint64_t census = 0;                ///< The one that it has yet to answer, or zero.
    std::set<UsageNode::SideId> unreported;  ///< The children for which that waits.
  };

  /// One for which this broker's requests are waiting.
  struct Question {
    std::uint64_t number = 0;
    Instant asked_at, repeat_at;
  };
  using Kind = UsageReport::Kind;
  using Route = std::vector<std::uint64_t>;

  void send(std::uint32_t tier, UsageNode::SideId side, Kind kind, Route route);
  void ask(std::optional<Question>& question, Kind kind);
  void pass_up(std::uint32_t tier, Kind kind, Route route);
  void pass_down(std::uint32_t tier, Kind kind, Route route);
  void begin_census(std::uint32_t tier, std::uint64_t number);
  void advance_censuses();
  void review_reservations();
  void ask_for_reservations();
  void grant_reservations();
  std::size_t count_tenants(bool (*test)(const Usage&)) const;
  void report_own_usage();
  void apply_usage_elsewhere(const std::vector<Reading>& elsewhere);
  static void detach(Node& node, UsageNode::SideId side);
  void drop_dead_attachments(Node& node);
  void review_logs();
  Attachment choose_parent(std::uint32_t tier);
  void set_parent(std::uint32_t tier, Attachment parent);
  void send_updates(std::uint32_t tier);

  Context& context_;
  Peers& peers_;
  Placements& placements_;
  std::array<Node, kLeaf + 1> nodes_;
  std::map<std::string, Reading> reported_, elsewhere_;
  std::optional<Question> question_, census_question_;
  std::vector<Route> in_census_, for_next_census_;  ///< The questions that the root has yet to answer.
  std::uint64_t censuses_begun_ = 0;
  Instant next_census_;
  std::uint64_t questions_asked_ = 0;
  std::uint64_t attachments_made_ = 0;
  std::uint32_t logs_summed_ = 0;  ///< How many Accounts::all_logs has.
  bool has_quotas_ = false;
  bool may_answer_ = false;  ///< It is the root, and has counted each log once since it became that.
};

}  // namespace weir
