// The selector grammar in PEGTL, only recognising, beside the hand-written parser, which also builds its program.
//   g++ -O2 -std=c++20 -DFMT_HEADER_ONLY -DXXH_INLINE_ALL -Isrc -Iinclude experiments/pegtl_selector.cpp \
//       build/src/filter/libweir_filter.a

#include <chrono>
#include <cstdio>
#include <tao/pegtl.hpp>

#include "base/check.h"
#include "matching/filter/filter.h"
#include "matching/filter/parser.h"

namespace grammar {
using namespace tao::pegtl;
// clang-format off
template <class Rule> using token = seq<Rule, star<space>>;
template <char... Letters> using word = token<seq<istring<Letters...>, not_at<identifier_other>>>;
template <char Mark> using mark = token<one<Mark>>;
using not_ = word<'n', 'o', 't'>;
using and_ = word<'a', 'n', 'd'>;
struct text : token<seq<one<'\''>, star<sor<not_one<'\''>, two<'\''>>>, one<'\''>>> {};
struct number : token<seq<opt<one<'+', '-'>>, plus<digit>, opt<one<'.'>, star<digit>>, opt<one<'e', 'E'>, opt<one<'+', '-'>>, plus<digit>>>> {};
struct literal : sor<text, number, word<'t', 'r', 'u', 'e'>, word<'f', 'a', 'l', 's', 'e'>> {};
struct comparison : token<sor<string<'<', '>'>, string<'<', '='>, string<'>', '='>, one<'<', '>', '='>>> {};
struct test : sor<seq<comparison, literal>, seq<word<'i', 's'>, opt<not_>, word<'n', 'u', 'l', 'l'>>,
                  seq<opt<not_>, sor<seq<word<'b', 'e', 't', 'w', 'e', 'e', 'n'>, literal, and_, literal>,
                                     seq<word<'i', 'n'>, mark<'('>, list<literal, mark<','>>, mark<')'>>,
                                     seq<word<'l', 'i', 'k', 'e'>, text, opt<word<'e', 's', 'c', 'a', 'p', 'e'>, text>>>>> {};
struct disjunction;
struct factor : seq<star<not_>, sor<seq<mark<'('>, disjunction, mark<')'>>, seq<token<identifier>, test>, seq<literal, comparison, token<identifier>>>> {};
struct disjunction : list<list<factor, and_>, word<'o', 'r'>> {};
struct selector : seq<star<space>, disjunction, eof> {};
// clang-format on
}  // namespace grammar

void report(const char* name, auto parse) {
  double best = 1e9;
  for (int round = 0; round < 50; ++round) {
    const auto start = std::chrono::steady_clock::now();
    for (int i = 0; i < 10'000; ++i) WEIR_CHECK(parse());
    best = std::min(best, (std::chrono::steady_clock::now() - start).count() / 1e4);
  }
  std::printf("%-32s %.0f ns\n", name, best);
}

int main(int argc, char** argv) {
  const std::string text =
      argc > 1 ? argv[1] : "symbol IN ('AAB','KQZ') AND price BETWEEN 99.51 AND 101.52 AND volume > 5000";
  report("PEGTL, recognising only", [&] {
    asm volatile("" ::: "memory");
    tao::pegtl::memory_input<tao::pegtl::tracking_mode::lazy> in(text, "");
    return tao::pegtl::parse<grammar::selector>(in);
  });
  report("by hand, to a program", [&] {
    weir::Buffer program;
    return weir::parse_selector(text, program).code == weir::Code::ok;
  });
  report("by hand, to a whole Filter", [&] { return bool(weir::Filter::parse(text)); });
}
