#include "client/questions.h"

namespace weir::client {

/// One each for TCP, TLS, the Welcome and the question, and one to spare.
constexpr int kRoundTripsToAsk = 5;

void Questions::add(std::string json, Duration timeout, Callback on_reply) {
  questions_.push_back({++last_id_, std::move(json), timeout, std::move(on_reply)});
  questions_.back().trouble = {Code::unavailable, book_.given_count() ? "no reply in time" : "no server was given"};
}

void Questions::on_reply(const Link& link, const wire::Reply& reply) {
  const auto question = std::ranges::find(questions_, reply.id, &Question::id);
  if (question != questions_.end() && question->is_sent && question->links[0] == &link)
    finish(question, std::string(reply.json));
}

void Questions::on_link_lost(const Link& link, const Error& verdict, bool timed_out) {
  for (Question& question : questions_) {
    if (std::erase(question.links, &link) == 0) continue;
    question.is_sent = false;
    question.rebuffs += !timed_out;  // A broker that was only slow is worth another try.
    question.trouble = {verdict.code, link.address + ": " + verdict.message};
  }
}

void Questions::allow_for_distance(Question& question) const {
  for (const Link* link : question.links) {
    const Duration further = links_.round_trip(*link) - question.round_trip;
    if (further <= 0s) continue;
    question.round_trip += further;
    *question.deadline += kRoundTripsToAsk * further;
  }
}

/// Adds the next server for as long as all that are being dialled are overdue.
void Questions::dial(Question& question, Instant now) {
  while (question.links.size() + question.rebuffs < book_.given_count() &&
         std::ranges::all_of(question.links, &Link::is_overdue)) {
    Link& link = links_.to(book_.given(question.tries++ % book_.given_count()), now);
    if (std::ranges::count(question.links, &link)) continue;
    links_.insist_on(link.address, now);
    question.links.push_back(&link);
    ++link.questions;
  }
}

void Questions::send(Question& question) {
  const bool is_last_server = question.rebuffs + 1 == book_.given_count();
  const auto chosen = is_last_server ? question.links.begin() : std::ranges::find_if(question.links, &Link::welcomed);
  if (chosen == question.links.end()) return;
  Link* const link = *chosen;
  for (Link* other : question.links) other->questions -= other != link;
  question.links = {link};
  question.is_sent = true;
  links_.send(*link, wire::Ask{question.id, question.json});
}

bool Questions::hopeless(const Question& question, Instant now) const {
  return now >= *question.deadline || question.rebuffs >= book_.given_count() ||
         question.trouble.code != Code::unavailable;
}

void Questions::run(Instant now) {
  const std::uint64_t last = last_id_;  // Those that callbacks add wait for the next turn.
  for (auto next = questions_.begin(); next != questions_.end() && next->id <= last;) {
    const auto question = next++;
    if (!question->deadline) question->deadline = now + std::min(question->timeout, kNever - now);
    if (now >= *question->deadline) allow_for_distance(*question);
    if (hopeless(*question, now)) {
      finish(question, question->trouble);
    } else if (!question->is_sent) {
      dial(*question, now);
      send(*question);
    }
  }
}

Instant Questions::due(Instant now) const {
  Instant due = kNever;
  for (const Question& question : questions_) due = std::min(due, question.links.empty() ? now : *question.deadline);
  return due;
}

void Questions::finish(std::list<Question>::iterator question, Result<std::string> outcome) {
  for (Link* link : question->links) --link->questions;
  const Callback on_reply = std::move(question->on_reply);
  questions_.erase(question);
  on_reply(std::move(outcome));
}

}  // namespace weir::client
