#pragma once

#include <cmath>
#include <map>
#include <string>

#include "base/check.h"
#include "matching/constants/constant_trees.h"
#include "matching/filter/parser.h"

namespace weir::match {

/// Appends the tests that the steps require all of.
inline void list_tests(Bytes steps, std::vector<Step>& tests) {
  while (!steps.empty()) {
    const Step step = Step::take(steps);
    Bytes rest = step.operand;
    if (step.op == Op::all || (step.op == Op::any && !rest.empty() && (Step::take(rest), rest.empty())))
      list_tests(step.operand, tests);
    else
      tests.push_back(step);
  }
}

struct ParsedTests {
  explicit ParsedTests(const std::string& selector) : text(selector) {
    const Code code = parse_selector(selector, program).code;
    WEIR_CHECK(code == Code::ok);
    list_tests(program.view(), tests);
  }
  bool accepts(const Event& event) const { return run_program(program.view(), event.view()); }

  std::string text;
  Buffer program;
  std::vector<Step> tests;
};

/// Trees, and the filters that are in them by link.
struct HeldTrees {
  explicit HeldTrees(constants::Vectors vectors = constants::widest_vectors()) : trees(vectors) {}

  bool add(const std::string& selector, std::uint32_t scope = 0, constants::Required required = {}) {
    ParsedTests parsed(selector);
    const std::optional<ConstantTrees::Entry> entry = trees.add(scope, parsed.tests, next_link, required);
    if (entry) held.emplace(next_link++, Held{std::move(parsed), scope, *entry});
    return entry.has_value();
  }
  void remove(std::uint32_t link) {
    trees.remove(held.at(link).entry);
    held.erase(link);
  }

  std::vector<ConstantTrees::Hit> search(std::span<const Event> events, std::uint32_t scope = 0, int times = 1) {
    std::vector<EventView> views;
    std::vector<ConstantTrees::Query> queries;
    for (const Event& event : events) {
      queries.push_back({scope, std::uint16_t(views.size())});
      views.push_back(event.view());
    }
    std::map<Bytes, std::vector<double>> columns;
    const auto numbers = [&](Bytes name) {
      std::vector<double>& column = columns[name];
      for (const EventView& event : std::span(views).subspan(column.size())) {
        const std::optional<Value> value = event.find(name);
        column.push_back(value && Literal::of(*value).type == Facet::number ? Literal::of(*value).nearest : NAN);
      }
      return column.data();
    };
    std::vector<ConstantTrees::Hit> hits;
    for (; times > 0; --times)
      is_complete = trees.find(
          queries, {views, numbers, on_work, bitmaps.empty() ? nullptr : bitmaps.data(), (views.size() + 63) / 64},
          scratch, hits);
    return hits;
  }

  struct Held {
    ParsedTests parsed;
    std::uint32_t scope;
    ConstantTrees::Entry entry;
  };
  ConstantTrees trees;
  ConstantTrees::Scratch scratch;
  std::map<std::uint32_t, Held> held;
  std::uint32_t next_link = 0;
  std::function<bool(std::uint32_t, Work)> on_work;
  std::vector<std::uint64_t> bitmaps;
  bool is_complete = false;
};

}  // namespace weir::match
