// Loads whose subscribers serve people: chat, social feeds, games, tickets and hotels.

#include "bench/traces/load.h"

namespace weir::bench::traces {
namespace {

/// An identifier of 19 digits, which has a time in its high bits.
std::int64_t snowflake(int id) {
  return (std::int64_t{1} << 60) + (static_cast<std::int64_t>(scramble(id) >> 28) << 22);
}

namespace chat {

constexpr int kChannels = 6'000'000, kAnnouncements = 20, kInAWorkspace = 300, kWords = 30'000;

int channel(Random& dice) { return kAnnouncements + skewed(dice, kChannels, 1, 40'000); }
int member(Random& dice, int workspace) { return workspace * 200 + skewed(dice, 200, 1, 5); }

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const int id = dice.chance(0.0004) ? dice.below(kAnnouncements) : channel(dice), workspace = id / kInAWorkspace;
  out("\tT{}\t{}\tU{}\t", hex(workspace, 8), snowflake(id), hex(member(dice, workspace), 10));
  if (dice.chance(0.15)) out("{}", one_of(dice, {"bot", "edit", "join", "leave", "file"}));
  out("\t");
  if (dice.chance(0.3)) out("{}.{:06}", 1'700'000'000 + id, dice.below(4));
  out("\t");
  if (dice.chance(0.2)) out("<@U{}> ", hex(member(dice, workspace), 10));
  out.join(long_tailed(dice, 8, 0.9, 400), " ", [&] { out("{}", word(skewed(dice, kWords, 1))); });
  return long_tailed(dice, 40, 1.3, 30'000);
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const int home = channel(who), workspace = home / kInAWorkspace;
  const std::string me = hex(member(who, workspace), 10);
  const double form = who.uniform();
  if (form < 0.6) {
    out("channel IN ({},", snowflake(who.chance(0.25) ? who.below(kAnnouncements) : home));
    out.join(long_tailed(who, 5, 1, 250), ",", [&] { out("{}", snowflake(channel(who))); });
    out(",{}) AND author <> 'U{}' AND (subtype IS NULL OR subtype NOT IN ('join','leave'))",
        snowflake(channel(draw.mood)), me);
  } else if (form < 0.9) {
    out("workspace = 'T{}' AND author <> 'U{}' AND (text LIKE '%<@U{}>%'", hex(workspace, 8), me, me);
    for (int i = draw.mood.below(4); i > 0; --i) out(" OR text LIKE '%{}%'", word(100 + skewed(who, kWords, 1, 100)));
    out(")");
  } else {
    out("channel = {} AND thread = '{}.{:06}'", snowflake(home), 1'700'000'000 + home, draw.mood.below(4));
  }
}

}  // namespace chat

namespace follows {

constexpr int kAccounts = 40'000'000, kStars = 200, kTags = 500'000;
constexpr const char* kLanguages[] = {"en", "ja", "es", "pt", "ar", "ko", "tr", "fr", "id", "de"};

int account(Random& dice) { return kStars + skewed(dice, kAccounts, 0.6, 20'000); }

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const int author = dice.chance(0.0006) ? dice.below(kStars) : account(dice);
  Random about = facts(author);
  out("\t{}\t{}\t{}\t", snowflake(author), one_of(dice, {"post", "repost", "reply", "quote"}),
      one_of(about, kLanguages));
  if (dice.chance(0.3)) {
    // A new tag trends every two seconds.
    const int trending = 5'000 + period(draw.seconds, 2);
    out.join(dice.between(1, 4), "",
             [&] { out("#{} ", word(dice.chance(0.2) ? trending : skewed(dice, kTags, 1, 5))); });
  }
  out("\t{}\t{}", long_tailed(about, 150, 2, 100'000'000), dice.chance(0.03) ? "1" : "");
  return long_tailed(dice, 180, 0.6, 4'000);
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  if (who.chance(0.85)) {
    out("author IN (");
    out.join(long_tailed(who, 12, 1.2, 5'000), ",",
             [&] { out("{}", snowflake(who.chance(0.1) ? skewed(who, kStars, 1, 20) : account(who))); });
    out(",{})", snowflake(account(draw.mood)));
    if (who.chance(0.5)) out(" AND kind <> 'reply'");
    if (who.chance(0.3)) out(" AND sensitive IS NULL");
  } else {
    out("(");
    out.join(who.between(1, 5), " OR ", [&] { out("tags LIKE '%#{} %'", word(300 + skewed(who, kTags, 1, 300))); });
    out(") AND lang = '{}' AND followers >= {} AND kind NOT IN ('repost','reply')", one_of(who, kLanguages),
        100 * draw.mood.between(1, 10));
  }
}

}  // namespace follows

namespace games {

constexpr int kRealms = 120, kPlayers = 2'000'000, kTowns = 40;

struct Place {
  int realm;
  double x, y;
};

/// Half of the players crowd in towns. Each walks in a straight line at up to 7 m/s.
Place place_of(int player, double seconds) {
  Random about = facts(player);
  Place place{skewed(about, kRealms, 1, 15), about.uniform(0, 8000), about.uniform(0, 8000)};
  if (about.chance(0.5)) {
    Random town = facts(kPlayers, skewed(about, kTowns, 1));
    place.x = town.uniform(0, 8000) + 150 * about.normal();
    place.y = town.uniform(0, 8000) + 150 * about.normal();
  }
  place.x += seconds * about.uniform(-5, 5);
  place.y += seconds * about.uniform(-5, 5);
  return place;
}

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const int player = dice.below(kPlayers);
  const Place place = place_of(player, draw.seconds);
  out("\t{}\t{}\t{}\t{:.2f}\t{:.2f}\t{}\t{}", place.realm, player, player / 5, place.x, place.y,
      one_of(dice, {"move", "cast", "hit", "emote", "loot", "shout"}, 2), dice.chance(0.05) ? "1" : "");
  return dice.between(16, 48);
}

void filter(FilterDraw draw, Text& out) {
  const int player = draw.who.below(kPlayers), sight = draw.who.between(25, 50);
  const Place at = place_of(player, draw.seconds);
  out("entity <> {0} AND (party = {1} OR (realm = {2} AND hidden IS NULL AND "
      "(x - {3:.1f}) * (x - {3:.1f}) + (y - {4:.1f}) * (y - {4:.1f}) < {5}))",
      player, player / 5, at.realm, std::abs(at.x), std::abs(at.y), sight * sight);
}

}  // namespace games

namespace tickets {

constexpr int kShows = 60'000, kSections = 120;

/// A new show goes on sale every three seconds. Nobody has asked for it before.
int on_sale(double seconds) { return kShows + period(seconds, 3); }

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const int show = dice.chance(0.35) ? on_sale(draw.seconds) : skewed(dice, kShows, 1, 10);
  const double price = 120 * std::exp(0.5 * dice.normal());
  out("\tE{}\t{}\t{}\t{}\t{:.2f}\t{:.2f}\t{}\t{}", hex(show, 12), 100 + dice.below(kSections),
      static_cast<char>('A' + dice.below(26)), 1 + skewed(dice, 8, 1), price, price * dice.uniform(0.1, 0.3),
      one_of(dice, {"listed", "held", "released", "sold", "repriced"}),
      dice.chance(0.1) ? one_of(dice, {"obstructed view", "aisle, standing only", "wheelchair access"}) : "");
  return 48;
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const bool is_rushing = draw.born >= 0 && who.chance(0.3);
  const int show = is_rushing ? on_sale(draw.born) : skewed(who, kShows, 1, 10), seats = who.between(2, 4);
  out("show = 'E{}' AND status IN ('listed','released','repriced') AND seats >= {} AND section IN (", hex(show, 12),
      seats);
  out.join(long_tailed(who, is_rushing ? 2 : 10, 0.7, 60), ",", [&] { out("{}", 100 + who.below(kSections)); });
  out(") AND (price + fee) * {} <= {}", seats, seats * (who.between(60, 150) + draw.mood.below(20)));
  if (is_rushing || who.chance(0.4)) out(" AND row BETWEEN 'A' AND '{}'", static_cast<char>('B' + who.below(12)));
  if (who.chance(0.5)) out(" AND (notes IS NULL OR notes NOT LIKE '%obstructed%')");
}

}  // namespace tickets

namespace hotels {

constexpr int kHotels = 700'000, kInATown = 200, kDays = 336;
constexpr const char* kChannels[] = {"direct", "agency", "wholesale", "corporate", "mobile", "member"};

int hotel(Random& dice) { return skewed(dice, kHotels, 1, 800); }
std::string date(int day) {
  return fmt::format("{}-{:02}-{:02}", 2027 + day / kDays, 1 + day % kDays / 28, 1 + day % 28);
}
double usual_rate(int town) { return facts(town).log_uniform(60, 400); }

/// A publisher sends one hotel's whole calendar, some hundreds of rates, before it turns to the next.
int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  Random run = facts(draw.publisher, period(draw.seconds, 0.02));
  const int id = hotel(run), town = id / kInATown;
  Random about = facts(id, 1);
  const double before = usual_rate(town) * about.log_uniform(0.6, 1.7), rate = before * std::exp(0.1 * dice.normal());
  out("\t{}\t{}\t{}\t{}\t{}\t{:.2f}\t{:.2f}\t{:.2f}\t{}\t{:.1f}\t{}\t{}", 100'000 + id, word(2'000 + town),
      date(skewed(dice, kDays, 1, 30)), 1 + skewed(dice, 7, 1), one_of(dice, kChannels), rate, before, rate * 0.12,
      about.between(1, 5), about.uniform(6, 10), one_of(dice, {"RO", "BB", "HB", "AI"}),
      one_of(dice, {"standard double", "deluxe king, sea view", "twin, shared bath", "junior suite", "dormitory bed"}));
  return 64;
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const int own = hotel(who), town = own / kInATown, day = skewed(who, kDays, 1, 30);
  const double form = who.uniform();
  if (form < 0.5) {
    out("hotel IN (");
    out.join(who.between(5, 15), ",", [&] { out("{}", 100'000 + town * kInATown + who.below(kInATown)); });
    out(") AND checkin BETWEEN '{}' AND '{}' AND (rate < before * {:.2f} OR rate > before * {:.2f})", date(day),
        date(day + who.between(7, 60)), draw.mood.uniform(0.85, 0.97), draw.mood.uniform(1.03, 1.15));
  } else if (form < 0.9) {
    const int nights = 1 + skewed(who, 7, 1);
    out("town = '{}' AND checkin = '{}' AND nights = {} AND (rate + tax) * nights <= {:.0f} AND stars >= {} AND "
        "score >= {:.1f} AND room NOT LIKE '%shared%' AND room NOT LIKE 'dorm%'",
        word(2'000 + town), date(day), nights, usual_rate(town) * nights * draw.mood.uniform(0.8, 1.5),
        who.between(1, 4), who.uniform(6, 8.5));
  } else {
    out("hotel = {} AND channel NOT IN ('direct','member') AND rate + tax < {:.2f}", 100'000 + own,
        usual_rate(town) * draw.mood.uniform(0.7, 1.2));
  }
}

}  // namespace hotels

namespace papers {

constexpr int kAuthors = 5'000'000, kPapers = 20'000'000, kTopics = 30'000;

template <class Element>
void write_array(Text& out, int count, Element element) {
  out("\t[");
  out.join(count, ",", [&] { out("\"{}\"", element()); });
  out("]");
}
std::string author(Random& dice) { return "A" + hex(skewed(dice, kAuthors, 1, 80'000), 7); }
std::string paper(Random& dice) { return "W" + hex(skewed(dice, kPapers, 1, 120'000), 8); }

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  write_array(out, long_tailed(dice, 3, 0.8, 1'000), [&] { return author(dice); });
  write_array(out, dice.between(2, 6), [&] { return word(skewed(dice, kTopics, 1, 10)); });
  write_array(out, long_tailed(dice, 7, 0.9, 500), [&] { return paper(dice); });
  out("\t{}\t{}", one_of(dice, {"article", "preprint", "review", "erratum"}), skewed(dice, 40'000, 1, 20));
  return 64;
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const double form = who.uniform();
  if (form < 0.35) {
    out("(");
    out.join(long_tailed(who, 2, 0.9, 100), " OR ", [&] { out("'{}' IN authors", author(who)); });
    out(") AND kind <> '{}'", one_of(draw.mood, {"erratum", "preprint"}));
  } else if (form < 0.6) {
    out("(");
    out.join(long_tailed(who, 3, 1, 200), " OR ", [&] { out("'{}' IN cites", paper(who)); });
    out(") AND '{}' NOT IN authors", author(draw.mood));
  } else {
    out("'{}' IN topics AND (", word(skewed(who, kTopics, 1, 150)));
    out.join(who.between(1, 3), " OR ", [&] { out("'{}' IN topics", word(skewed(who, kTopics, 1, 150))); });
    out(") AND '{}' NOT IN topics", word(skewed(draw.mood, kTopics, 1, 10)));
  }
}

}  // namespace papers

}  // namespace

std::vector<Load> consumer_loads() {
  return {
      {"chat",
       "Team chat: lists of channels, mentions and keywords. A few announcements reach 15,000 filters each.",
       "workspace:string channel:int author:string subtype:string thread:string text:string",
       {.session_skew = 0.4, .firm_skew = 0.6, .modifies = 0.4, .in_storms = 0.3, .storm_filters = 5'000},
       chat::event,
       chat::filter},
      {"follows",
       "A social feed: lists of up to 5,000 followed accounts, stars with 50,000 followers, and trending tags.",
       "author:int kind:string lang:string tags:string followers:int sensitive:int",
       {.publishers = 24, .session_skew = 0.3, .modifies = 0.5},
       follows::event,
       follows::filter},
      {"games",
       "An online game: each player sees its party and a circle that moves with it. A twentieth make all changes.",
       "realm:int entity:int party:int x:float y:float action:string hidden:int",
       {.publishers = 120, .publisher_skew = 0.4, .modifies = 0.98, .changing = 0.05},
       games::event,
       games::filter},
      {"tickets",
       "Ticket sales: sections, rows and budgets. Every three seconds a new show takes a third of the events.",
       "show:string section:int row:string seats:int price:float fee:float status:string notes:string",
       {.publishers = 12, .publisher_skew = 1, .firm_skew = 0.8, .modifies = 0.4},
       tickets::event,
       tickets::filter},
      {"hotels",
       "Hotel rates, which come in runs of one hotel: rivals' price moves, ranges of dates as text, and budgets.",
       "hotel:int town:string checkin:string nights:int channel:string rate:float before:float tax:float stars:int "
       "score:float board:string room:string",
       {.publisher_skew = 0.7, .session_skew = 0.7, .modifies = 0.7, .in_storms = 0.2, .storm_filters = 10'000},
       hotels::event,
       hotels::filter},
      {"papers",
       "Alerts on research, whose events have arrays of authors, topics and citations.",
       "authors:strings topics:strings cites:strings kind:string journal:int",
       {.publisher_skew = 0.5, .session_skew = 0.4, .modifies = 0.5},
       papers::event,
       papers::filter},
  };
}

}  // namespace weir::bench::traces
