#pragma once

#include <list>

#include "client/links.h"

namespace weir::client {

/// Operators' questions that await replies. Some are about the broker that is asked, so they go only to the servers
/// given, never to learned ones. Some are commands that must not be carried out twice, so while several servers are
/// being dialled, only the first to say Welcome is asked.
class Questions {
 public:
  using Callback = std::function<void(Result<std::string>)>;

  Questions(Links& links, const AddressBook& book) : links_(links), book_(book) {}

  /// The `timeout` grows by a few round trips once a server has turned out to be far away.
  void add(std::string json, Duration timeout, Callback on_reply);
  void on_reply(const Link& link, const wire::Reply& reply);
  /// A `verdict` other than `unavailable` is final.
  void on_link_lost(const Link& link, const Error& verdict, bool timed_out);

  /// Sends new questions, and gives up on hopeless ones.
  void run(Instant now);
  Instant due(Instant now) const;

 private:
  struct Question {
    std::uint64_t id;
    std::string json;
    Duration timeout;
    Callback on_reply;
    std::optional<Instant> deadline;
    std::vector<Link*> links;  ///< Those that are being dialled for it, or the one on which it has been sent.
    bool is_sent = false;
    Duration round_trip{};  ///< The longest that its deadline allows for.
    std::size_t tries = 0, rebuffs = 0;
    Error trouble;
  };

  void allow_for_distance(Question& question) const;
  void dial(Question& question, Instant now);
  void send(Question& question);
  bool hopeless(const Question& question, Instant now) const;
  void finish(std::list<Question>::iterator question, Result<std::string> outcome);

  Links& links_;
  const AddressBook& book_;
  std::list<Question> questions_;
  std::uint64_t last_id_ = 0;
};

}  // namespace weir::client
