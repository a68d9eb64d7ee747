#include "tools/etcd_launcher/etcd_api.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <future>
#include <sstream>

#include "runtime/http/base64.h"

namespace weir::launcher {
namespace {

namespace json = boost::json;
using http::from_base64;
using http::to_base64;

constexpr Duration kMaxTimeout = 8s, kNoticeTimeout = 3s;

json::value parse(std::string_view text) {
  json::error_code failure;
  return json::parse(text, failure);
}

/// etcd leaves out whatever is zero, false or empty, so what is missing reads as null.
const json::value& at(const json::value& value, std::string_view pointer) {
  static const json::value kMissing;
  json::error_code failure;
  const json::value* found = value.find_pointer(pointer, failure);
  return found ? *found : kMissing;
}

std::string text(const json::value& value) { return value.is_string() ? std::string(value.get_string()) : ""; }

/// The client port writes numbers as strings, and the peer port does not.
std::uint64_t number(const json::value& value) {
  if (value.is_uint64()) return value.get_uint64();
  if (value.is_int64()) return value.get_int64();
  return std::strtoull(text(value).c_str(), nullptr, 10);
}

std::optional<std::vector<ListedMember>> members_in(std::string_view body) {
  const json::value list = parse(body);
  if (!list.is_array()) return std::nullopt;
  std::vector<ListedMember> members;
  for (const json::value& member : list.get_array()) {
    members.push_back({.id = number(at(member, "/id")),
                       .name = text(at(member, "/name")),
                       .peer_url = text(at(member, "/peerURLs/0")),
                       .has_served = at(member, "/clientURLs/0").is_string(),
                       .is_learner = at(member, "/isLearner") == true});
  }
  return members;
}

Presence presence_in(int status, std::string_view body) {
  if (status == 0) return Presence::unreachable;
  if (body == kSaysEmpty) return Presence::empty;
  if (body == kSaysDamaged) return Presence::damaged;
  if (body.starts_with(kSaysComparing)) return Presence::comparing;
  const auto members = members_in(body);
  return members && has_never_served(*members) ? Presence::empty : Presence::has_data;
}

/// Notes what a member without data has answered.
void note_empty(Survey& survey, const std::string& name, std::string_view body, const std::string& own_url) {
  if (survey.first_empty.empty() || name < survey.first_empty) survey.first_empty = name;
  for (const ListedMember& listed : members_in(body).value_or(std::vector<ListedMember>{})) {
    if (listed.peer_url != own_url || (survey.proposal && survey.proposal->from < name)) continue;
    survey.proposal = {name, listed.name.substr(std::min(listed.name.find(kTokenMark), listed.name.size())), listed.id};
  }
}

/// Parses /debug/vars, which has one variable on each line. Returns null if Raft's status is not there.
json::value raft_status_in(std::string_view body) {
  constexpr std::string_view kName = "\"raft.status\": ";
  const std::size_t start = body.find(kName);
  if (start == body.npos) return nullptr;
  body.remove_prefix(start + kName.size());
  body = body.substr(0, body.find('\n'));
  if (body.ends_with(',')) body.remove_suffix(1);
  return parse(body);
}

/// Returns null unless the member believes that it leads.
json::value leaders_status_in(std::string_view body) {
  const json::value status = raft_status_in(body);
  return at(status, "/raftState") == "StateLeader" ? status : json::value();
}

/// Parses /debug/vars too.
std::uint32_t moves_in(const std::string& body) {
  const std::size_t start = body.find(kMovesOption);
  return start == body.npos ? 0 : std::strtoul(body.c_str() + start + kMovesOption.size(), nullptr, 10);
}

/// It lies outside the brokers' keys, which a rebuild replaces.
std::string home_key(const Member& member) { return to_base64("/weir-etcd/homes/" + member.name); }

/// It names the member whose turn it is to restart.
constexpr std::string_view kTurnKey = "/weir-etcd/restarting";

}  // namespace

std::vector<EtcdApi::Reply> EtcdApi::ask_all(const std::vector<http::Client::Request>& requests) {
  std::vector<std::future<Reply>> awaited;
  for (const http::Client::Request& request : requests) {
    const auto reply = std::make_shared<std::promise<Reply>>();
    awaited.push_back(reply->get_future());
    http_.run([&http = http_, request, reply] {
      const auto finish = [reply](int status, std::string_view body) { reply->set_value({status, std::string(body)}); };
      const Instant times_out_at = Instant::clock::now() + request.timeout;
      http.send(request, [=, &http](int status, std::string_view body) {
        // etcd closes a connection that has been idle for five seconds. That must not make it seem unreachable.
        if (status != 0 || Instant::clock::now() >= times_out_at) return finish(status, body);
        http.send(request, finish);
      });
    });
  }
  std::vector<Reply> replies;
  for (std::future<Reply>& reply : awaited) replies.push_back(reply.get());
  return replies;
}

Survey EtcdApi::survey() {
  const Instant began = Instant::clock::now();
  Survey survey;
  std::vector<http::Client::Request> questions;
  for (const Member& other : config_.others) questions.push_back({other.peer(), "/members", "", timeout_});
  for (const Reply& reply : ask_all(questions)) {
    const std::string& name = config_.others[survey.others.size()].name;
    survey.others.push_back(presence_in(reply.status, reply.body));
    if (survey.others.back() == Presence::comparing) survey.notices[survey.others.size() - 1] = reply.body;
    if (survey.others.back() == Presence::empty)
      note_empty(survey, name, reply.body, config_.url_of(config_.self.peer()));
  }

  std::vector<std::size_t> running;
  questions.clear();
  for (std::size_t index = 0; index < config_.others.size(); ++index) {
    if (survey.others[index] != Presence::has_data) continue;
    running.push_back(index);
    questions.push_back({config_.others[index].client, "/debug/vars", "", timeout_});
  }
  const std::vector<Reply> replies = ask_all(questions);
  survey.is_anyone_serving = std::ranges::any_of(replies, [](const Reply& reply) { return reply.status == 200; });
  for (std::size_t n = 0; n < replies.size() && !survey.leader; ++n)
    if (!leaders_status_in(replies[n].body).is_null()) survey.leader = confirm_leader(running[n]);

  if (!survey.leader && Instant::clock::now() - began >= timeout_) timeout_ = std::min(timeout_ + 1s, kMaxTimeout);
  return survey;
}

/// A linearizable read succeeds only with a majority, and once the member has applied all that was committed before it.
/// So what the member says afterwards is current.
std::optional<Leader> EtcdApi::confirm_leader(std::size_t index) {
  const Member& member = config_.others[index];
  const Reply read = ask({member.client, "/v3/kv/range", R"({"key": "AA=="})", timeout_});
  if (read.status != 200) return std::nullopt;
  const json::value header = at(parse(read.body), "/header");
  const std::string variables = ask({member.client, "/debug/vars", "", timeout_}).body;
  const json::value status = leaders_status_in(variables);
  auto members = members_at(member);
  if (!members || number(at(status, "/term")) != number(at(header, "/raft_term"))) return std::nullopt;

  const auto match_of = [&](const std::string& id) { return number(at(status, "/progress/" + id + "/match")); };
  for (ListedMember& listed : *members) {
    const std::string id = fmt::format("{:x}", listed.id);
    listed.match = match_of(id);
    listed.awaits_snapshot = at(status, "/progress/" + id + "/state") == "StateSnapshot";
  }
  return Leader{.other = index,
                .term = number(at(status, "/term")),
                .commit = number(at(status, "/commit")),
                .last_index = match_of(text(at(status, "/id"))),
                .revision = number(at(header, "/revision")),
                .members = std::move(*members),
                .moves = moves_in(variables)};
}

std::optional<std::vector<ListedMember>> EtcdApi::members_at(const Member& member) {
  auto members = members_in(ask({member.peer(), "/members", "", timeout_}).body);
  if (!members || !config_.plain_peers) return members;
  for (ListedMember& listed : *members) {
    listed.has_closed_peer_port = listed.peer_url.starts_with("https:");
    if (listed.has_closed_peer_port) listed.peer_url.replace(0, listed.peer_url.find(':'), "http");
  }
  return members;
}

bool EtcdApi::is_serving_with_tls(const Member& member) {
  const std::optional<Standing> standing = standing_of(member);
  const auto has_tls = std::make_shared<std::promise<bool>>();
  std::future<bool> answer = has_tls->get_future();
  http_.run([this, has_tls, &member] { has_tls->set_value(http_.validity_left_at(member.client).has_value()); });
  return answer.get() && standing && standing->knows_leader;
}

std::optional<Standing> EtcdApi::standing_of(const Member& member) {
  const json::value status = raft_status_in(ask({member.client, "/debug/vars", "", timeout_}).body);
  if (status.is_null()) return std::nullopt;
  return Standing{.term = number(at(status, "/term")),
                  .commit = number(at(status, "/commit")),
                  .hears_leader = at(status, "/raftState") == "StateFollower" && at(status, "/lead") != "0",
                  .knows_leader = at(status, "/lead") != "0"};
}

std::map<std::size_t, std::string> EtcdApi::notices() {
  std::vector<http::Client::Request> questions;
  for (const Member& other : config_.others) questions.push_back({other.peer(), "/members", "", kNoticeTimeout});
  const std::vector<Reply> replies = ask_all(questions);
  std::map<std::size_t, std::string> notices;
  for (std::size_t other = 0; other < replies.size(); ++other)
    if (replies[other].body.starts_with(kSaysComparing)) notices[other] = replies[other].body;
  return notices;
}

void EtcdApi::answer_notices(const std::map<std::size_t, std::string>& notices, LogComparison& comparison) {
  const std::string answer = comparison.answer(notices);
  for (const auto& [other, notice] : notices) ask({config_.others[other].peer(), "/notice", answer, kNoticeTimeout});
}

bool EtcdApi::answers_at(const std::string& peer_url) {
  const auto address = os::Address::parse(peer_url.substr(peer_url.rfind('/') + 1));
  return address && members_in(ask({*address, "/members", "", timeout_}).body);
}

std::optional<KeysHash> EtcdApi::hash_at(const Member& member, std::uint64_t revision) {
  const Reply reply = ask({.server = member.peer(),
                           .target = "/members/hashkv",
                           .body = fmt::format(R"({{"revision": {}}})", revision),
                           .timeout = kMaxTimeout,
                           .is_get = true});
  if (reply.status != 200) return std::nullopt;
  const json::value body = parse(reply.body);
  return KeysHash{.revision = revision ? revision : number(at(body, "/header/revision")),
                  .compacted = static_cast<std::int64_t>(number(at(body, "/compact_revision"))),
                  .hash = number(at(body, "/hash"))};
}

std::optional<Home> EtcdApi::read_home(const Member& asked, const Member& member) {
  const Reply reply =
      ask({asked.client, "/v3/kv/range", fmt::format(R"({{"key": "{}"}})", home_key(member)), kMaxTimeout});
  const json::value body = parse(reply.body);
  if (reply.status != 200 || !body.is_object()) return std::nullopt;
  Home home{.revision = number(at(body, "/kvs/0/mod_revision"))};
  std::istringstream(from_base64(text(at(body, "/kvs/0/value")))) >> home.moves >> home.peer_url;
  return home;
}

void EtcdApi::record_home(const Member& asked, const Member& member, const Home& read) {
  const std::string value = fmt::format("{} {}", config_.moves, config_.url_of(member.peer()));
  const std::string swap = fmt::format(R"({{"compare": [{{"key": "{0}", "target": "MOD", "mod_revision": "{1}"}}],
                                            "success": [{{"request_put": {{"key": "{0}", "value": "{2}"}}}}]}})",
                                       home_key(member), read.revision, to_base64(value));
  ask({asked.client, "/v3/kv/txn", swap, kMaxTimeout});
}

bool EtcdApi::take_turn_to_restart() {
  const std::string swap = fmt::format(R"({{"compare": [{{"key": "{0}", "target": "MOD", "mod_revision": "0"}}],
                                            "success": [{{"request_put": {{"key": "{0}", "value": "{1}"}}}}],
                                            "failure": [{{"request_range": {{"key": "{0}"}}}}]}})",
                                       to_base64(kTurnKey), to_base64(config_.self.name));
  const json::value body = parse(ask({config_.self.client, "/v3/kv/txn", swap, kMaxTimeout}).body);
  return at(body, "/succeeded") == true ||
         from_base64(text(at(body, "/responses/0/response_range/kvs/0/value"))) == config_.self.name;
}

bool EtcdApi::end_turn_to_restart() {
  const std::string erase = fmt::format(R"({{"compare": [{{"key": "{0}", "target": "VALUE", "value": "{1}"}}],
                                             "success": [{{"request_delete_range": {{"key": "{0}"}}}}]}})",
                                        to_base64(kTurnKey), to_base64(config_.self.name));
  return ask({config_.self.client, "/v3/kv/txn", erase, timeout_}).status == 200;
}

std::optional<std::string> EtcdApi::change_members(const Leader& leader, const std::string& verb,
                                                   const std::string& body) {
  const Member& member = config_.others[leader.other];
  const Reply reply = ask({member.client, "/v3/cluster/member/" + verb, body, kMaxTimeout});
  if (reply.status == 200) return std::nullopt;
  return reply.status == 0 ? member.name + " did not answer" : text(at(parse(reply.body), "/message"));
}

std::optional<Space> EtcdApi::own_space() {
  const Reply reply = ask({config_.self.client, "/v3/maintenance/status", "{}", kMaxTimeout});
  if (reply.status != 200) return std::nullopt;
  const json::value status = parse(reply.body);
  return Space{.member = number(at(status, "/header/member_id")),
               .bytes = number(at(status, "/dbSize")),
               .bytes_in_use = number(at(status, "/dbSizeInUse")),
               .has_alarm = json::serialize(at(status, "/errors")).find("NOSPACE") != std::string::npos};
}

bool EtcdApi::defragment() {
  return ask({config_.self.client, "/v3/maintenance/defragment", "{}", 10min}).status == 200;
}

std::vector<std::uint64_t> EtcdApi::members_with_space_alarms() {
  const json::value body =
      parse(ask({config_.self.client, "/v3/maintenance/alarm", R"({"alarm": "NOSPACE"})", kMaxTimeout}).body);
  std::vector<std::uint64_t> members;
  if (const json::value alarms = at(body, "/alarms"); alarms.is_array())
    for (const json::value& alarm : alarms.get_array()) members.push_back(number(at(alarm, "/memberID")));
  return members;
}

void EtcdApi::withdraw_space_alarm(std::uint64_t member) {
  ask({config_.self.client, "/v3/maintenance/alarm",
       fmt::format(R"({{"action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": "{}"}})", member), kMaxTimeout});
}

std::optional<std::string> EtcdApi::remove(const Leader& leader, std::uint64_t member) {
  return change_members(leader, "remove", fmt::format(R"({{"ID": "{}"}})", member));
}

std::optional<std::string> EtcdApi::add_self_as_learner(const Leader& leader) {
  const json::object request{{"peerURLs", json::array{config_.url_of(config_.self.peer())}}, {"isLearner", true}};
  return change_members(leader, "add", json::serialize(request));
}

bool EtcdApi::flush_commit_index() {
  // It makes an entry, though there is no such key.
  const std::string request = fmt::format(R"({{"key": "{}"}})", to_base64("/weir-etcd/nothing"));
  return ask({config_.self.client, "/v3/kv/deleterange", request, kMaxTimeout}).status == 200;
}

void EtcdApi::list_self_as_closed(std::uint64_t member) {
  const json::object request{{"ID", std::to_string(member)},
                             {"peerURLs", json::array{secured(config_.url_of(config_.self.peer()))}}};
  ask({config_.self.client, "/v3/cluster/member/update", json::serialize(request), kMaxTimeout});
}

std::optional<std::string> EtcdApi::promote(const Leader& leader, std::uint64_t member) {
  return change_members(leader, "promote", fmt::format(R"({{"ID": "{}"}})", member));
}

}  // namespace weir::launcher
