#include "client/questions.h"

namespace weir::client {

void Questions::add(std::string json, Duration timeout, Callback on_reply) {
  questions_.push_back({++last_id_, std::move(json), timeout, std::move(on_reply)});
  questions_.back().trouble = {Code::unavailable, book_.given_count() ? "no reply in time" : "no server was given"};
}

void Questions::on_reply(const Link& link, const wire::Reply& reply) {
  const auto question = std::ranges::find(questions_, reply.id, &Question::id);
  if (question != questions_.end() && question->link == &link) finish(question, std::string(reply.json));
}

void Questions::on_link_lost(const Link& link, const Error& verdict, bool timed_out) {
  for (Question& question : questions_) {
    if (question.link != &link) continue;
    question.link = nullptr;
    question.rebuffs += !timed_out;  // A broker that was only slow is worth another try.
    question.trouble = {verdict.code, link.address + ": " + verdict.message};
  }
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
    if (hopeless(*question, now)) {
      finish(question, question->trouble);
    } else if (!question->link) {
      question->link = &links_.to(book_.given(question->tries++ % book_.given_count()), now);
      ++question->link->questions;
      links_.send(*question->link, wire::Ask{question->id, question->json});
    }
  }
}

Instant Questions::due(Instant now) const {
  Instant due = kNever;
  for (const Question& question : questions_) due = std::min(due, question.link ? *question.deadline : now);
  return due;
}

void Questions::finish(std::list<Question>::iterator question, Result<std::string> outcome) {
  if (question->link) --question->link->questions;
  const Callback on_reply = std::move(question->on_reply);
  questions_.erase(question);
  on_reply(std::move(outcome));
}

}  // namespace weir::client
