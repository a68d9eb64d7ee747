// A load for each entry under "Indexed, and then checked" and "Only checked" in src/matching/filter/README.md.

#include "bench/generator/workload/template_load.h"

namespace weir::bench::templates {
namespace {

// clang-format off
std::vector<Load> text_and_integer_forms() {
  return {
      {"long-strings", 1,
       {text("resource", 130'000, "urn:storage:eu-west:production:bucket/{x*10}/objects/current").tuned()},
       {"resource = '{~resource}'"}},
      {"large-integers", 1,
       {identifier("order_id", 130'000, "7205759403792{d*6}").tuned()},
       {"order_id = {~order_id}"}},
      {"large-ranges", 1,
       {identifier("nanos", 100'000, "180000000000{1000000..9000000}")},
       {"nanos BETWEEN 180000000000{n=1000000..9000000} AND 180000000000{n+80?}"}},
      {"string-ranges", 1,
       {text("lot", 100'000, "LOT-2026-{10000000..90000000}")},
       {"lot BETWEEN 'LOT-2026-{n=10000000..90000000}' AND 'LOT-2026-{n+800?}'"}},
      {"pattern-pieces", 1,
       {text("word", 1'600, "{a*6}").hidden(), text("topic", 1'600, "{a*7}").tuned().hidden(),
        text("title", 100'000, "[4..6| |{word}] [4..6| |{topic}]")},
       {"title LIKE '%{word}%{~topic}%'"}},
      {"pattern-wildcards", 1,
       {text("plant", 100, "{A*3}").tuned().hidden(), text("part", 100'000, "{A*2}-{plant}-{d*6}")},
       {"part LIKE '__-{plant}-{d*1}_{d*1}_{~d*1}_'"}},
  };
}

std::vector<Load> compound_forms() {
  return {
      {"many-alternatives", 1,
       {identifier("store", 2'500, "{#}").tuned(), identifier("item", 2'800, "{#}")},
       {"[33..48| OR |(store = {store} AND item = {item})] OR (store = {~store} AND item = {~item})"}},
      {"nested-alternatives", 0.55,
       {identifier("tag", 30, "{#}").repeated(9), identifier("owner", 300, "{#}").tuned().repeated(3)},
       {"(tag0 = {tag} OR tag1 = {tag} OR tag2 = {tag}) AND (tag3 = {tag} OR tag4 = {tag} OR tag5 = {tag}) AND "
        "(tag6 = {tag} OR tag7 = {tag} OR tag8 = {~tag}) AND ([3..3| OR |owner{#} = {owner}])"}},
      {"hundreds-of-alternatives", 1,
       {identifier("left", 12, "{#}").repeated(6), identifier("middle", 12, "{#}").repeated(6),
        identifier("right", 12, "{#}").repeated(6), identifier("owner", 100, "{#}").tuned().repeated(3)},
       {"[6..6| AND |(left{#} = {left} OR middle{#} = {middle} OR right{#} = {right})] AND "
        "([3..3| OR |owner{#} = {~owner}])"}},
      {"alternatives-beside-list", 0.75,
       {identifier("branch", 100, "{#}"), identifier("buyer", 1'000, "{#}").tuned(), identifier("item", 700, "{#}")},
       {"branch IN ([80..120|, |{branch}]) AND ([6..10| OR |(buyer = {buyer} AND item = {~item})])"}},
      {"several-lists", 1,
       {text("origin", 300, "{A*3}").tuned(), text("target", 200, "{A*3}"), identifier("carrier", 200, "{#}"),
        identifier("goods", 200, "{#}")},
       {"origin IN ([8..12|, |'{origin}']) AND target IN ([8..12|, |'{target}']) AND "
        "carrier IN ([8..12|, |{carrier}]) AND goods IN ([8..12|, |{goods}], {~goods})"}},
      {"many-bounds", 1,
       {real("axis", 0, 100).repeated(7), real("depth", 0, 100)},
       {"[7..7| AND |axis{#} BETWEEN {n=0.0..75.0} AND {n+25}] AND depth BETWEEN {n=0.00..95.00} AND {n+3?}"}},
      {"rare-tests", 1,
       {real("sensor", 0, 100).repeated(150).in_share(0.15)},
       {"[2..2| AND |sensor{0..149} BETWEEN {n=0.0..80.0} AND {n+20}] AND "
        "sensor{0..149} BETWEEN {n=0.00..95.00} AND {n+5?}"}},
  };
}

// A negation rejects few events, so a filter that is to accept one in 100,000 needs many of them.
std::vector<Load> negated_forms() {
  return {
      {"not-equal", 1,
       {identifier("state", 2, "{#}").repeated(12), text("cause", 24, "C{#}").tuned()},
       {"[12..12| AND |state{#} <> [?0|1]] AND [cause| AND |cause <> '{@}']"}},
      {"not-in", 1,
       {text("country", 16, "K{#}"), identifier("port", 16, "80{#}"), text("agent", 16, "agent-{#}"),
        text("cause", 24, "C{#}").tuned()},
       {"country NOT IN ([country|, |'{@}']) AND port NOT IN ([port|, |{@}]) AND "
        "agent NOT IN ([agent|, |'{@}']) AND cause NOT IN ([cause|, |'{@}'])"}},
      {"not-like", 1,
       {text("cause", 24, "{a*6}").tuned().hidden(), text("line", 100'000, "[12..12| |s{#}=[?up|down]] {cause}")},
       {"[12..12| AND |line NOT LIKE '%s{#}=[?up|down]%'] AND [cause| AND |line NOT LIKE '%{@}%']"}},
  };
}

// These are bands. With a single bound as selective as this, nearly all the matches would come from a few events.
std::vector<Load> arithmetic_forms() {
  const std::vector quote{real("mid", 50, 150), real("price", 0.9, 1.1).times("mid")};
  const std::vector pair{real("a", 0, 100), real("b", 50, 150)};
  const std::string ratio = "price BETWEEN mid * {k=0.90000000..1.1} AND mid * {k+0.000002?}";
  return {
      {"own-ratio", 1, quote, {ratio}},
      {"negative-reference", 1,
       {real("mid", -50, 150), real("price", 0.9, 1.1).times("mid")}, {ratio}},
      {"own-offset", 1,
       {real("mid", 50, 150), real("price", 0, 10).plus("mid")},
       {"price BETWEEN mid + {k=0.000000..10} AND mid + {k+0.0001?}"}},
      {"own-deviations", 1,
       {real("mean", 50, 150), real("deviation", 1, 3), real("price", 0, 5).times("deviation").plus("mean")},
       {"price > mean + {k=0.0000000..5} * deviation AND price < mean + {k+0.00005?} * deviation"}},
      {"own-conversion", 1,
       {real("reading", 0, 100)},
       {"reading * {1.700..1.900} + {30.0..34.0} BETWEEN {n=30.00000..220} AND {n+0.0019?}"}},
      {"own-product", 1,
       {whole("size", 1, 1'000), real("price", 50, 150)},
       {"size * {10..100} * price BETWEEN {n=100000..8000000} AND {n+80?}"}},
      {"own-circle", 1,
       {real("east", 0, 1'000), real("north", 0, 1'000)},
       {"(east - {x=0.00..1000}) * (east - {x}) + (north - {y=0.00..1000}) * (north - {y}) < {3.20?}"}},
      {"common-expressions", 1,
       {real("a", 0, 100), real("b", 50, 150), text("formula", 60, "{0.50..1.50} * a - {0.20..0.40} * b").hidden()},
       {"{formula} BETWEEN {n=-40.00000..100} AND {n+0.0014?}"}},
      {"many-expressions", 1,
       {real("leg", 0, 100).repeated(30)},
       {"leg{0..14} - leg{15..29} BETWEEN {n=-80.00000..80} AND {n+0.0016?}"}},
      {"own-weights", 1, pair,
       {"{0.100..0.900} * a + {0.100..0.900} * b BETWEEN {n=10.00000..160} AND {n+0.0015?}"}},
      {"mixed-weights", 1, pair,
       {"{0.100..0.900} * a - {0.100..0.900} * b BETWEEN {n=-100.00000..50} AND {n+0.0015?}"}},
      {"ratio-and-offset", 1, quote,
       {"price > mid * {k=0.950..1.050} + {n=-10.000000..10} AND price < mid * {k} + {n+0.0002?}"}},
      {"shifted-ratio", 1, pair,
       {"(a - {1.0..30.0}) / b BETWEEN {n=-0.2000000..1} AND {n+0.000012?}"}},
  };
}

// A single bound is selective only for rare events, so these have a weak key too. Bounds lie near the usual values.
std::vector<Load> formula_forms() {
  const Attribute site = identifier("site", 40, "{#}").tuned();
  const std::vector place{real("east", 0, 1'000), real("north", 0, 1'000)};
  return {
      {"own-threshold", 1,
       {site, real("heat", 900, 1'000), real("load", 0, 1), real("speed", 2'000, 6'000)},
       {"site = {site} AND {0.80..1.20} * (heat - 950) + {80..120} * (load - 0.5) + (speed - 4000) / {35.0..50} > {103.0..125}"}},
      {"own-signals", 1,
       {site, real("signal", 40, 60).repeated(12)},
       {"site = {site} AND [3..5| + |{0.70..1.30} * (signal{0..11} - 50)] > {31.0..37}"}},
      {"own-outside", 0.43,
       {site, real("mid", 50, 150), real("price", 0.9, 1.1).times("mid")},
       {"site = {site} AND price NOT BETWEEN mid * {0.900..0.920} - {0.50..3} AND mid * {1.080..1.100} + {0.50..3}"}},
      {"own-among-others", 0.57,
       {site, text("grade", 8, "G{#}"), real("years", 0, 30), real("size", 0, 1'000), real("base", 2, 5),
        real("yield", 0, 4).plus("base")},
       {"site = {site} AND grade = '{grade}' AND years BETWEEN {n=0.0..24} AND {n+6} AND size > {100..700} AND "
        "yield - {0.90..1.10} * base - {0.010..0.030} * years > {2.90..3.9}"}},
      {"own-basket", 1,
       {real("market", 3'000, 5'000), real("sector", 0.095, 0.105).times("market"), real("price", 0.49, 0.51).times("sector")},
       {"price - {0.0100..0.0200} * market - {0.3000..0.4000} * sector BETWEEN {n=-20.00000..20} AND {n+0.0005?}"}},
      {"own-quotient", 1,
       {real("gain", 0, 100), real("stake", 50, 150)},
       {"(gain + {1.00..30}) / (stake + {1.00..30}) BETWEEN {n=0.0000000..1.5} AND {n+0.000015?}"}},
      {"own-deadline", 1,
       {real("sent", 1.8e12, 1.8001e12), real("received", 0, 2'000).plus("sent"), whole("size", 1, 1'000)},
       {"received > sent + {k=0.10..1.00} * size + {n=0.0000..1500} AND received <= sent + {k} * size + {n+0.017?}"}},
      {"own-margin", 1,
       {whole("cents", 5'000, 15'000), whole("units", 1, 200)},
       {"(cents - {5000..9000}) * units / 100 - {0..500} BETWEEN {n=0.00..9000} AND {n+0.1?}"}},
      {"own-ellipse", 1, place,
       {"{0.5..2.0} * (east - {x=0.00..1000}) * (east - {x}) + (north - {y=0.00..1000}) * (north - {y}) / {0.5..2.0} < {3.20?}"}},
      {"own-tilted-ellipse", 1, place,
       {"(east - {x=0.00..1000}) * (east - {x}) + {-0.90..0.90} * (east - {x}) * (north - {y=0.00..1000}) + "
        "(north - {y}) * (north - {y}) < {3.10?}"}},
      {"own-corridor", 1, place,
       {"north - {y=0.00..1000} - {k=-1.00..1} * (east - {x=0.00..1000}) BETWEEN 0 AND {0.20?} AND "
        "east - {x} + {k} * (north - {y}) BETWEEN 0 AND 67"}},
  };
}
// clang-format on

/// Half of the events and half of the filters have one value of the key, which so passes a quarter of all pairs.
Load with_busy_key(Load load) {
  load.name += "-busy";
  load.looseness *= 4;
  load.attributes.push_back(text("channel", 2'000, "[?MAIN|{A*4}]"));
  for (std::string& selector : load.selectors) selector = "channel = '{channel}' AND (" + selector + ")";
  return load;
}

}  // namespace

std::vector<Load> form_loads() {
  std::vector<Load> all;
  for (const auto forms : {text_and_integer_forms, compound_forms, negated_forms, arithmetic_forms, formula_forms}) {
    for (Load& load : forms()) {
      load.name = "form-" + load.name;
      all.push_back(load);
      all.push_back(with_busy_key(load));
    }
  }
  return all;
}

}  // namespace weir::bench::templates
