#pragma once

#include "core/cluster/peers.h"
#include "core/cluster/placements.h"
#include "core/tenant/usage_node.h"
#include "protocol/peer_type.h"

namespace weir {

/// Keeps `Account::elsewhere` up to date, and passes on what tenants have been charged by rate limiters, so that quotas
/// hold across the cluster. Usage is added up over the tree of relays that carries the first stream, so no extra links
/// are needed. Roles owns it. The totals may be slightly out of date, so it also grants each QuotaReservation.
class UsageAggregator {
 public:
  struct UsageReport {
    static constexpr auto kType = wire::PeerType::usage;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7};
    enum class Kind : std::uint8_t { joining, readings, leaving };
    Kind kind;
    std::uint32_t from_tier, to_tier;
    std::uint64_t attachment;  ///< Numbers the attachment, so that late messages from an earlier one are ignored.
    std::vector<Reading> readings;
    bool is_unsettled = false;  ///< They may have fallen only because a link has broken or a log has moved.
    /// If it is not empty, the message is a question on its way to the root, or the answer on its way back. This has
    /// the question's number, and then the side by which it entered each node. Every node first sends its updates.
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
    bool is_unsettled = false;  ///< For its next update. See UsageReport.
  };

  /// The one for which this broker's reservations are waiting.
  struct Question {
    std::uint64_t number = 0;
    Instant repeat_at, give_up_at;
  };

  void pass_up(std::uint32_t tier, std::vector<std::uint64_t> route);
  void pass_down(std::uint32_t tier, std::vector<std::uint64_t> route);
  void review_reservations();
  void ask_for_reservations();
  void grant_reservations();
  std::size_t count_tenants_in_use() const;
  void report_own_usage();
  void apply_usage_elsewhere(const std::vector<Reading>& elsewhere);
  void drop_dead_attachments(Node& node);
  Attachment choose_parent(std::uint32_t tier);
  void set_parent(std::uint32_t tier, Attachment parent);
  void send_updates(std::uint32_t tier);

  Context& context_;
  Peers& peers_;
  Placements& placements_;
  std::array<Node, kLeaf + 1> nodes_;
  std::map<std::string, Reading> reported_, elsewhere_;
  std::optional<Question> question_;
  std::uint64_t questions_asked_ = 0;
  bool is_root_silent_ = false;  ///< A question has been given up, and no answer has come since.
  std::uint64_t attachments_made_ = 0;
  bool has_quotas_ = false;
};

}  // namespace weir
