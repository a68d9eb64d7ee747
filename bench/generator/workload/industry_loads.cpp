#include "bench/generator/workload/template_load.h"

namespace weir::bench::templates {

// clang-format off
std::vector<Load> industry_loads() {
  return {
      {"industry-bonds", 1,
       {text("issuer", 20'000, "549300{A*12}{d*2}").tuned(), text("isin", 300'000, "[?US912|XS2{d*2}|DE000]{d*7}").tuned(),
        text("sector", 40, "{a*12}"), one_of("rating", "BBB A BBB+ A- BBB- AA BB+ BB AAA B"),
        one_of("currency", "USD EUR GBP JPY"), text("dealer", 60, "{A*4}US33XXX"),
        text("maturity", 5'000, "20{27..56}-0{1..9}-{10..28}"), real("benchmark", 2, 5),
        real("yield", 0, 4).plus("benchmark"), real("duration", 0, 20), amount("size", 1e4, 5e7), flag("callable")},
       {"isin IN ([5..30|, |'{isin}']) AND size >= {log 1000000..40000000} AND dealer NOT IN ([1..4|, |'{dealer}'])",
        "issuer IN ([1..6|, |'{issuer}']) AND maturity BETWEEN '20{y=27..50}-01-01' AND '20{y+4}-12-31' AND "
        "(yield - benchmark) * 100 > {150..350} AND NOT callable",
        "sector = '{sector}' AND currency = '{currency}' AND rating IN ([2..3|, |'{rating}']) AND "
        "yield - benchmark - {0.020..0.100} * duration BETWEEN {n=0.0000..3} AND {n+0.02?}"}},
      {"industry-currencies", 0.75,
       {text("pair", 60, "{A*3}/{A*3}"), one_of("tenor", "SPOT 1M 1W 3M TOM 6M 1Y"), text("provider", 40, "LP-{A*8}"),
        real("fixing", 1, 1.2), real("bid", 0.99, 1.01).times("fixing"), real("ask", 0, 0.0006).plus("bid"),
        real("points", 0, 200), amount("notional", 1e5, 1e8)},
       {"pair = '{pair}' AND tenor = 'SPOT' AND provider NOT IN ([1..5|, |'{provider}']) AND "
        "ask + {0.00001..0.00020} BETWEEN {n=1.000000..1.2} AND {n+0.0003?}",
        "pair = '{pair}' AND tenor = '{tenor}' AND "
        "(bid + points / 10000) * {0.9990..0.9999} - fixing BETWEEN {n=0.000000..0.025} AND {n+0.0001?}",
        "pair IN ([2..5|, |'{pair}']) AND provider IN ([2..6|, |'{provider}']) AND notional >= {log 1000000..50000000} AND "
        "(ask - bid) * 10000 < {1.0..3.0} AND bid BETWEEN fixing * {k=0.990000..1.01} AND fixing * {k+0.0004?}"}},
      {"industry-sanctions", 0.8,
       {text("given", 300, "{A*6}").hidden(), text("family", 60'000, "{A*8}").tuned().hidden(),
        text("party", 200'000, "[?MR|MS|DR] {given} {given} {family}"),
        text("iban", 400'000, "[?DE|FR|GB]{d*2}3704004405{d*8}").tuned(), text("bank", 3'000, "{A*6}2LXXX").tuned(),
        text("country", 150, "{A*2}"), text("vessel", 100'000, "IMO {d*7}").tuned().hidden(),
        text("reference", 100'000, "INVOICE {d*8} [?GOODS|SERVICES|FREIGHT {vessel}]"), amount("value", 10, 1e7)},
       {"party LIKE '%{given}%{f=family}%' OR party LIKE '%{f}, {given}%' OR party LIKE '% {family:0:3}_{A*4}'",
        "(party LIKE '%{family}%' OR reference LIKE '%{vessel}%') AND value > {log 100..10000} AND "
        "country NOT IN ([3..10|, |'{country}'])",
        "iban IN ([2..8|, |'{iban}'], '{~iban}') AND reference NOT LIKE '%SERVICES%'",
        "bank LIKE '{bank:0:6}%' AND country IN ([5..20|, |'{country}']) AND value >= {log 1000..1000000}"}},
      {"industry-fraud", 1,
       {identifier("card", 200'000, "6212345678901{d*6}").tuned(), text("merchant", 50'000, "acct_1N{x*14}").tuned(),
        identifier("category", 300, "{3000..8999}"), text("country", 80, "{A*2}"), text("home", 80, "{A*2}"),
        text("domain", 500, "{a*7}.example").hidden(), text("email", 50'000, "{a*8}@{domain}"),
        amount("usual", 10, 500), real("value", 0, 6).times("usual"), whole("attempts", 0, 10), real("risk", 0, 100),
        flag("present")},
       {"card = {card} AND (value > usual * {2.0..5.0} + {10..100} OR country NOT IN ([1..4|, |'{country}']))",
        "merchant = '{merchant}' AND (risk > {60..90} OR (attempts >= {5..9} AND NOT present) OR "
        "[1..5| OR |email LIKE '%@{domain}'])",
        "category IN ([2..6|, |{category}]) AND country = '{country}' AND country <> home AND "
        "{0.20..0.80} * risk + {2.0..6.0} * attempts - {0.010..0.050} * usual BETWEEN {n=20.00..90} AND {n+3?}"}},
      {"industry-security", 1,
       {text("tool", 5'000, "{a*7}").tuned().hidden(), text("option", 300, "{a*5}").hidden(),
        text("image", 50'000, R"(C:\Windows\System32\{tool}.exe)"), text("parent", 100, R"(C:\Program Files\{a*8}.exe)"),
        text("command", 100'000, "{tool}.exe [2..5| |-{option} {x*6}]"), text("digest", 400'000, "{x*64}").tuned(),
        text("network", 20'000, "10.{0..255}.{0..255}").tuned().hidden(), text("address", 100'000, "{network}.{1..254}"),
        identifier("port", 50, "{20..9000}"), text("user", 2'000, R"(CORP\[?svc_|adm_|usr_]{a*6})")},
       {R"(image LIKE '%\{tool}.exe' AND ([2..5| OR |command LIKE '%-{option} %']) AND parent <> '{parent}')",
        R"(command LIKE '%{tool}%-{option}%' AND NOT (user LIKE 'CORP\svc!_%' ESCAPE '!' OR parent = '{parent}'))",
        "digest IN ([1..4|, |'{digest}'], '{~digest}')",
        "([1..3| OR |address LIKE '{network}.%']) AND port IN ([2..8|, |{port}]) AND user NOT LIKE '%adm%'"}},
      {"industry-fleets", 1,
       {text("fleet", 12, "fleet-{x*12}"), text("vehicle", 200'000, "WDB9634031L{d*6}").tuned(), real("lat", 48, 54),
        real("lon", 2, 14), real("speed", 0, 130), real("limit", 30, 130), real("fuel", 0, 100), flag("ignition")},
       {"(lat - {y=48.0000..54}) * (lat - {y}) + (lon - {x=2.0000..14}) * (lon - {x}) * {0.35..0.45} < {0.000150?}",
        "fleet = '{fleet}' AND lat BETWEEN {y=48.0000..54} AND {y+0.05} AND lon BETWEEN {x=2.0000..14} AND {x+0.2?} AND "
        "(NOT ignition OR speed > {40..90})",
        "fleet = '{fleet}' AND lat - {0.050..0.150} * lon BETWEEN {n=47.00000..53.5} AND {n+0.005?} AND "
        "lon BETWEEN {x=2.00..12} AND {x+2}",
        "vehicle IN ([1..8|, |'{vehicle}']) AND (speed > limit * {1.05..1.20} + {2..10} OR fuel < {5..20})"}},
      {"industry-betting", 1,
       {identifier("fixture", 3'000, "9100000000000{d*6}").tuned(), text("league", 100, "soccer/{a*7}/{a*9}"),
        text("team", 4'000, "{a*8} [?United|City|Rovers]").tuned().hidden(), text("title", 20'000, "{team} v {team}"),
        text("market", 30, "[?OVER_UNDER|ASIAN_HANDICAP|CORRECT_SCORE]_{#}"), text("book", 30, "{a*9}"),
        amount("fair", 1.1, 20), real("odds", 0.85, 1.1).times("fair"), whole("minute", 0, 90), flag("suspended")},
       {"fixture = {fixture} AND market IN ([1..3|, |'{market}']) AND odds >= {log 1.50..10} AND NOT suspended",
        "title LIKE '%{team}%' AND market = '{market}' AND minute > {10..70} AND book <> '{book}'",
        "league IN ([1..4|, |'{league}']) AND book IN ([2..6|, |'{book}']) AND market LIKE 'OVER_UNDER%' AND "
        "(odds - 1) * {0.930..0.990} + 1 > fair * {1.010..1.050} AND odds BETWEEN {n=1.50..8} AND {n+1?}"}},
      {"industry-grid", 1,
       {text("station", 8'000, "{A*6}").tuned().hidden(), text("region", 12, "{A*5}"),
        text("point", 200'000, "grid/{station}/bay{1..8}/[?MMXU|XCBR|YPTR]{1..4}"), real("nominal", 100, 400),
        real("volts", 0.9, 1.1).times("nominal"), real("hertz", 49.8, 50.2), real("active", 0, 100),
        real("reactive", -50, 50), real("ambient", 0, 40), real("oil", 0, 60).plus("ambient"),
        one_of("quality", "GOOD SUBSTITUTED QUESTIONABLE INVALID")},
       {"point LIKE 'grid/{station}/%/MMXU_' AND volts NOT BETWEEN nominal * {0.930..0.970} AND nominal * {1.030..1.070}",
        "point LIKE 'grid/{station}/bay_/YPTR%' AND oil - {0.50..1.00} * ambient > {35..55} AND quality <> 'INVALID'",
        "point LIKE '%/{station}/%' AND active * active + reactive * reactive > {r=65..100} * {r}",
        "region = '{region}' AND (50 - hertz) * {100..400} + active BETWEEN {n=0.0000..100} AND {n+0.015?} AND "
        "quality NOT IN ('INVALID', 'QUESTIONABLE')"}},
      {"industry-news", 0.75,
       {text("word", 2'000, "{a*6}").hidden(), text("company", 20'000, "{A*1}{a*7}").tuned().hidden(),
        text("ticker", 30'000, "{A*4}.[?N|O|L]").tuned().hidden(), text("topic", 300, "{A*4}").hidden(),
        text("headline", 100'000, "{company} [6..12| |{word}]"), text("tickers", 100'000, ",[1..3|,|{ticker}],"),
        text("topics", 20'000, ",[2..5|,|{topic}],"), text("source", 80, "{a*10}"), one_of("language", "en de ja fr es"),
        whole("urgency", 1, 5)},
       {"([1..4| OR |headline LIKE '%{company}%']) AND ([3..8| OR |headline LIKE '%{word}%'] OR urgency <= 2) AND "
        "language IN ('en', '{language}')",
        "([2..10| OR |tickers LIKE '%,{ticker},%']) AND ([1..3| OR |topics LIKE '%,{topic},%']) AND "
        "source NOT IN ([1..6|, |'{source}'])",
        "headline LIKE '%{company}%' AND [1..4| AND |headline NOT LIKE '%{~word}%'] AND language = '{language}'"}},
      {"industry-jobs", 1,
       {text("skill", 1'500, "{a*6}").tuned().hidden(), text("role", 300, "{a*9}").hidden(),
        text("title", 50'000, "[?Senior|Junior|Lead|Staff] {role} [?Engineer|Analyst|Manager]"),
        text("skills", 100'000, "[3..8|;|{skill}]"), text("city", 300, "{A*1}{a*9}"), text("employer", 5'000, "{a*9} Ltd"),
        amount("salary", 2e4, 2e5).in_share(0.6), real("bonus", 0, 3e4), flag("remote")},
       {"title LIKE '%{role}%' AND title NOT LIKE 'Junior%' AND skills LIKE '%{skill}%' AND "
        "(remote OR city IN ([1..4|, |'{city}'])) AND (salary IS NULL OR salary >= {log 30000..150000})",
        "([2..4| OR |skills LIKE '%{skill}%']) AND city = '{city}' AND employer NOT IN ([1..8|, |'{employer}']) AND "
        "salary + {0.30..0.90} * bonus > {log 40000..150000}"}},
      {"industry-flights", 0.6,
       {text("origin", 300, "{A*3}"), text("target", 500, "{A*3}").tuned(), text("airline", 60, "{A*2}"),
        text("departs", 20'000, "2027-0{1..9}-{10..28}T{10..23}:{10..59}"), one_of("cabin", "economy business premium"),
        amount("fare", 40, 2'000), real("bag", 0, 80), whole("stops", 0, 2), real("hours", 1, 24)},
       {"origin IN ([1..3|, |'{origin}']) AND target IN ([2..12|, |'{target}']) AND "
        "departs BETWEEN '2027-0{m=1..7}-{10..28}' AND '2027-0{m+2}-{10..28}' AND fare + {1..3} * bag < {log 150..1200} AND "
        "airline NOT IN ([1..4|, |'{airline}'])",
        "([2..6| OR |(origin = '{origin}' AND target = '{target}')]) AND (stops = 0 OR hours < {6..16}) AND "
        "(cabin <> 'economy' OR fare + {10..50} * hours < {log 300..1500})"}},
      {"industry-portfolios", 0.75,
       {text("security", 400'000, "BBG00{A*2}{d*2}{A*2}{d*1}").tuned(), one_of("kind", "trade quote halt auction dividend split rating news"),
        text("venue", 50, "X{A*3}"), real("move", -12, 12), amount("size", 1, 1e6), identifier("account", 1'000'000, "{d*9}")},
       {"security IN ([50..400|, |'{security}']) AND kind IN ('halt', 'split', 'rating') AND (move > {6.0..9} OR move < -{6.0..9})",
        "security IN ([5..40|, |'{security}']) AND NOT (kind = 'quote' OR venue IN ([1..6|, |'{venue}'])) AND size * move > {log 100000..5000000}",
        "account % 100003 = {0..100002} AND kind <> 'quote'"}},
      {"industry-weather", 8,
       {text("cell", 300'000, "u{x*7}").tuned(), real("heat", -20, 45), real("damp", 0, 100), real("wind", 0, 40), real("gust", 1, 2).times("wind"),
        real("rain", 0, 60).in_share(0.3), real("dew", -15, 0).plus("heat"), whole("hour", 0, 23), one_of("source", "model radar station buoy")},
       {"([1..9| OR |cell LIKE '{cell:0:6}%']) AND (heat - {0.40..0.70} * wind < {-15.0..0} OR gust > {25..60}) AND (hour < {5..9} OR hour > {17..22})",
        "cell LIKE '{cell:0:5}%' AND heat + {0.20..0.40} * damp - {0.50..0.90} * wind > {40.0..60} AND (rain IS NULL OR rain < {1..10})",
        "cell >= '{c=cell:0:5}' AND cell < '{c}8' AND heat - dew < {0.5..4} AND source <> 'model'"}},
      {"industry-shopping", 9,
       {text("brand", 8'000, "{a*7}").tuned(), text("word", 4'000, "{a*6}").hidden(), text("title", 200'000, "{brand} [3..9| |{word}] {d*3}"),
        text("aisle", 3'000, "{a*5}/{a*6}/{a*7}"), amount("list", 5, 2'000), real("price", 0.3, 1.1).times("list"), real("postage", 0, 30),
        real("stars", 1, 5).in_share(0.8), one_of("state", "new used refurbished parts"), text("seller", 50'000, "{a*9}"), text("size", 40, "{20..60}").in_share(0.3)},
       {"[2..3| AND |title LIKE '%{word}%'] AND [1..5| AND |title NOT LIKE '%{word}%'] AND price + postage < {log 20..900}",
        "(title LIKE '%{word} %' OR title LIKE '% {word}%') AND brand IN ([1..12|, |'{brand}']) AND seller NOT IN ([1..40|, |'{seller}'])",
        "aisle LIKE '{aisle:0:12}%' AND price < list * {0.35..0.5} AND (stars IS NULL OR stars >= {3.5..4.8}) AND size IN ([1..3|, |'{size}']) AND state <> 'parts'"}},
      {"industry-wards", 1,
       {real("pulse", 30, 180), real("upper", 60, 220), real("lower", 0.5, 0.8).times("upper"), real("oxygen", 70, 100), real("breath", 5, 40), real("heat", 34, 42),
        whole("age", 0, 100), text("ward", 20'000, "{A*3}-{d*2}").tuned(), text("code", 2'000, "{A*1}{d*2}.{d*1}"), real("lab", 0, 100).repeated(40).in_share(0.1)},
       {"ward IN ([1..4|, |'{ward}']) AND ((pulse > {110..150} AND upper < {80..110}) OR (oxygen < {78..88} AND breath > {24..32}) OR pulse / upper > {1.10..1.6})",
        "ward LIKE '{ward:0:3}%' AND (upper + 2 * lower) / 3 < {60..85} AND age BETWEEN {a=0..80} AND {a+20} AND code LIKE '{code:0:1}%'",
        "lab{0..39} > {85..99} AND lab{0..39} < {1..15} AND code LIKE '{code:0:2}%' AND age > {40..80}"}},
      {"industry-freight", 2.5,
       {real("x", 0, 4'000), real("y", 0, 2'500), real("tox", 0, 4'000), real("toy", 0, 2'500), real("miles", 50, 2'500), real("pay", 1, 4).times("miles"),
        real("tons", 1, 24), one_of("trailer", "van reefer flatbed tanker"), text("broker", 5'000, "MC{d*6}"), whole("day", 0, 13)},
       {"(x - {a=0.0..4000}) * (x - {a}) + (y - {b=0.0..2500}) * (y - {b}) < {900?} AND (tox - {c=0.0..4000}) * (tox - {c}) + (toy - {d=0.0..2500}) * (toy - {d}) < 250000 AND "
        "trailer = '{trailer}' AND pay - {1.20..2.00} * miles > {100..900}",
        "([2..5| OR |(x BETWEEN {a=0..4000} AND {a+20?} AND y BETWEEN {b=0..2500} AND {b+20})]) AND pay / miles > {2.50..3.50} AND tons < {8..22} AND "
        "broker NOT IN ([1..30|, |'{broker}']) AND day IN ([1..5|, |{0..13}])"}},
      {"industry-traces", 1,
       {text("service", 400, "{a*6}-{a*4}"), text("route", 20'000, "/api/v{1..3}/{a*7}/{a*5}").tuned(), text("path", 300'000, "{route}/{d*6}?{a*4}={x*8}"),
        identifier("status", 20, "[?200|200|200|201|204|301|400|401|403|404|429|500|502|503]"), amount("millis", 1, 30'000), text("region", 20, "{a*2}-{a*5}-{1..3}"),
        text("peer", 20, "{region}"), text("label", 40, "l{#}").hidden(), text("tag", 40, "l{#}").repeated(30).in_share(0.2), text("customer", 100'000, "{x*8}-{x*4}-{x*4}").tuned()},
       {"path LIKE '{route}/%' AND (status >= 500 OR millis > {log 2000..20000}) AND region <> peer",
        "service = '{service}' AND [1..2| AND |tag{0..29} = '{label}'] AND NOT (status BETWEEN 200 AND 299)",
        "path LIKE '/api/v_/{route:8:7}/%/%' AND status IN (429, 503) AND service <> '{service}' AND millis / 100 % 2 = 1",
        "(customer = '{customer}' OR tag{0..29} = '{customer}') AND (tag{0..29} IS NULL OR status <> 200)"}},
  };
}
// clang-format on

}  // namespace weir::bench::templates
