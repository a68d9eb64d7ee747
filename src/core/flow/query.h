#pragma once

#include <deque>
#include <variant>

#include "core/flow/flow_table.h"

namespace weir {

/// Asks a stream's primary one question, and yields the pages of its answer. If the primary fails before the first
/// page, it asks the next. Its owner must call front() in every turn, since that also starts it.
class Query final : public ChildEnd {
 public:
  using Request = std::variant<flow::ReadValues, flow::FindStart, flow::HoldStart, flow::ReadTimes>;
  struct Page {
    flow::QueryAnswer answer;  ///< Without its rows.
    Buffer rows;
  };

  /// The bytes that the request points to must outlive the query.
  Query(FlowTable& flows, const Request& request) : ChildEnd(flows), request_(request) {}

  /// The oldest page that has not been popped, or null.
  Page* front() {
    if (!has_begun_ && !is_attached()) std::visit([this](const auto& request) { ask(request); }, request_);
    return pages_.empty() ? nullptr : &pages_.front();
  }
  void pop() {
    pages_.pop_front();
    if (!has_ended_ && is_attached()) send(flow::ReplayCredit{id()});
  }
  bool is_done() const { return has_ended_ && pages_.empty(); }
  /// Whether the rest of the answer will never come.
  bool has_failed() const { return has_begun_ && !has_ended_ && !is_attached(); }

  void on(const flow::Batch&) override {}
  void on(const flow::QueryAnswer& answer) override {
    if (has_ended_ || pages_.size() > flow::kQueryWindow)
      return flows_.peers.disconnect(link(), "it answered a query out of turn");
    has_begun_ = true;
    has_ended_ = answer.is_last;
    Page& page = pages_.emplace_back(Page{answer});
    page.rows.append(std::exchange(page.answer.rows, {}));
  }

 private:
  void ask(const auto& request) {
    if (const Link primary = find_primary(request.stream)) attach(primary, request);
  }

  const Request request_;
  std::deque<Page> pages_;
  bool has_begun_ = false, has_ended_ = false;
};

}  // namespace weir
