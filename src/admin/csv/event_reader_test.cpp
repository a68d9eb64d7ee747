#include "admin/csv/event_reader.h"

#include <gmock/gmock.h>

#include <sstream>

#include "base/buffer.h"

namespace weir::csv {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

/// Each event as "name=value ...", with strings in quotes, or the message of its refusal. A failure comes last.
std::vector<std::string> read_with(const EventReader::Options& options, const std::string& text,
                                   bool sees_ahead = true) {
  EventReader reader(options);
  std::vector<std::string> rows;
  std::istringstream lines(text);
  for (std::string line; !reader.failure() && std::getline(lines, line);) {
    const auto row = reader.read(line, sees_ahead && lines.good() ? Bytes(text).substr(lines.tellg()) : "");
    if (!row) continue;
    std::ostringstream out;
    if (!*row) out << row->error().message;
    for (const Attribute attribute : *row ? **row : EventView()) {
      const char* quote = type_of(attribute.value) == Type::string ? "'" : "";
      out << (out.tellp() ? " " : "") << attribute.name << '=' << quote << std::boolalpha;
      std::visit([&out](auto value) { out << value; }, attribute.value);
      out << quote;
    }
    rows.push_back(out.str());
  }
  if (reader.failure()) rows.push_back("failure: " + reader.failure()->message);
  return rows;
}

std::vector<std::string> read_all(const std::string& text, std::string_view types = "",
                                  bool has_decimal_comma = false) {
  return read_with({.types = *read_column_types(types), .has_decimal_comma = has_decimal_comma}, text);
}

std::vector<std::string> read_as_columns(std::string_view names, const std::string& text) {
  return read_with({.names = *read_column_names(names)}, text);
}

TEST(Csv, ReadsTheSameHoweverItWasSaved) {
  for (const char* text : {"sym,bid,open\nAAB,1.5,true\nAAC,,false\n", "sym;bid;open\nAAB;1.5;TRUE\nAAC;;False",
                           "\nsym\tbid\topen\t\nAAB\t1.5\ttrue\t\n\t\t\t\nAAC\t\tfalse\t\n\n",
                           "sep=;\n\"sym\"; bid ;open\n \"AAB\" ; \"1.5\";true\nAAC; ;false;\n"})
    EXPECT_THAT(read_all(text), ElementsAre("sym='AAB' bid=1.5 open=true", "sym='AAC' open=false")) << text;
}

TEST(Csv, QuotesHoldDelimitersQuotesAndLines) {
  EXPECT_THAT(read_all("a,b\n\"x, \"\"y\"\"\n\nz\",5\" disk\n\"x\"y,\"1\n2,3\"\nlast,1\n"),
              ElementsAre("a='x, \"y\"\n\nz' b='5\" disk'", HasSubstr("after the closing quote"), "a='last' b=1"));
}

TEST(Csv, AHeaderThatLeavesTheDelimiterInDoubtIsRefused) {
  for (const std::string header : {"Price, EUR;Symbol", "Price, EUR, net;Symbol", "a,b\tc", "a;b|c"})
    EXPECT_THAT(read_all(header + "\n1,5;A\n"), ElementsAre(HasSubstr("sep="))) << header;
  EXPECT_THAT(read_all("sep=;\na, b;c\n1,5;A\n", "", /*has_decimal_comma=*/true), ElementsAre("a, b=1.5 c='A'"));
  EXPECT_THAT(read_all("a, b;c;d\n1;2;3\n"), ElementsAre("a, b=1 c=2 d=3"));
}

TEST(Csv, QuotesDoNotMergeRowsThatAreSeparatedByTabs) {
  EXPECT_THAT(read_all("a\tb\n1\t\"\n2\tx\n3\t\"\n"), ElementsAre(HasSubstr("failure: a quote is not closed")));
}

TEST(Csv, AnUndeclaredCellIsAlsoItsText) {
  EventReader reader({});
  reader.read("account,size");
  const EventView event = **reader.read("007,300");
  EXPECT_EQ(event.find("account"), Value("007"));
  EXPECT_EQ(event.find("size"), Value(300));
  EXPECT_EQ(event.find_text("size"), "300");
}

TEST(Csv, DeclaredTypesAreKeptOrTheRowIsRefused) {
  const auto one = [](const std::string& type, const std::string& cell) {
    return read_all("x\n\"" + cell + "\"\n", "x:" + type).at(0);
  };
  EXPECT_EQ(one("string", "1,5"), "x='1,5'");
  EXPECT_EQ(one("integer", "007"), "x=7");
  EXPECT_EQ(one("boolean", "TRUE"), "x=true");
  EXPECT_EQ(one("boolean", "0"), "x=false");
  EXPECT_EQ(one("time", "1970-01-01T00:00:01.5Z"), "x=1500000000");
  EXPECT_EQ(one("time", "2027-01-08 10:30:00.000000001+01:00"), "x=1799400600000000001");
  EXPECT_EQ(one("time", "1970-01-01t00:00:01,5z"), "x=1500000000");
  EXPECT_EQ(one("time", "1970-01-01T01:01+01:00"), "x=60000000000");
  EXPECT_EQ(one("time", "2016-12-31T23:59:60Z"), one("time", "2017-01-01T00:00:00Z"));
  for (const auto& [type, cell] : {std::pair("integer", "1.5"),
                                   {"integer", "9223372036854775808"},
                                   {"float", "n/a"},
                                   {"float", "9007199254740993"},
                                   {"boolean", "2"},
                                   {"time", "2027-01-08T09:30:00"},
                                   {"time", "2027-02-30T09:30:00Z"},
                                   {"time", "2027-01-08T09:30:61Z"},
                                   {"time", "2027-01-08T09:30:60Z"},
                                   {"time", "2027-01-08T09:30:00+99:00"},
                                   {"time", "2027-01-08T09:3:00Z"},
                                   {"time", "2027-01-08T 9:30:00Z"},
                                   {"time", "2027- 1-08T09:30:00Z"},
                                   {"time", "2027-01-08T09:30: 0Z"},
                                   {"time", "2027-01-08T09:30:00+01:"},
                                   {"time", "01/02/2027"},
                                   {"time", "9999-01-01T00:00:00Z"}})
    EXPECT_THAT(one(type, cell), HasSubstr(std::string("the value of \"x\", \"") + cell + "\", is not"));
}

TEST(Csv, ANumberInAnotherSpellingIsNeverTakenForAString) {
  for (const std::string cell :
       {"1,5", "1,5E-03", "1.234.567", "1,234.50", "1 234", "$3", "3 €", "(12)", "5%", "12-", "\u22125"})
    EXPECT_THAT(read_all("x;y\n" + cell + ";1"), ElementsAre(HasSubstr("is not a plain number"))) << cell;
  for (const std::string cell : {"10.0.0.1", "2027-01-08", "09:30", "A1", "-"})
    EXPECT_THAT(read_all("x\n" + cell), ElementsAre("x='" + cell + "'"));
  EXPECT_THAT(read_all("x;y\n1,5;a,b\n1.234;1", "", /*has_decimal_comma=*/true),
              ElementsAre("x=1.5 y='a,b'", HasSubstr("is not a plain number")));
}

TEST(Csv, ARowThatDoesNotFitIsRefusedAlone) {
  EXPECT_THAT(read_all("a,b\n1\n1,2,3\na,b\n1,2\n"),
              ElementsAre(HasSubstr("column 2 has no cell"), HasSubstr("column 3 has a value but no name"),
                          "it repeats the header", "a=1 b=2"));
}

TEST(Csv, NothingIsReadUnderABadHeader) {
  for (const std::string& header : {std::string("AAB,1.5"),
                                    {"a,a"},
                                    {"a,b\u200b"},
                                    {"\xff\xfe"
                                     "a\0,\0b\0",
                                     8}})
    EXPECT_THAT(read_all(header + "\n1,2\n"), ElementsAre(testing::StartsWith("failure: the first row")));
  EXPECT_THAT(read_all("a,b\n1,2\n", "c:float"), ElementsAre(HasSubstr("it lacks \"c\"")));
  EXPECT_FALSE(read_column_types("a:decimal"));
}

TEST(Csv, TheSpacesAroundTextAreKeptOrTheRowIsRefused) {
  EXPECT_THAT(read_all("x\n AAB  \n", "x:string"), ElementsAre(HasSubstr("has spaces around it")));
  EXPECT_THAT(read_all("a,b\nx, 007\nx, \nx,\" 007\"\n", "b:string"),
              ElementsAre(HasSubstr("has spaces around it"), HasSubstr("has spaces around it"), "a='x' b=' 007'"));
  EXPECT_THAT(read_all("x\n AAB  \n\" AAB\"\n 1.5 \n"),
              ElementsAre(HasSubstr("has spaces around it"), "x=' AAB'", "x=1.5"));
  EventReader reader({});
  reader.read("n,$payload");
  EXPECT_EQ((*reader.read("1,\tindented "))->payload(), "\tindented ");
}

TEST(Csv, SpacesAreOnlyLayoutIfTheHeaderHasThemToo) {
  EXPECT_THAT(read_all("a, b\nAAB , 007\n", "b:string"), ElementsAre("a='AAB' b='007'"));
  EXPECT_THAT(read_all("\"a\", \"b\"\nAAB, x\n"), ElementsAre("a='AAB' b='x'"));
}

TEST(Csv, QuotesKeepACarriageReturnUnlessItIsTheTablesOwnLineEnding) {
  EXPECT_THAT(read_all("x\n\"a\r\n\ufeffb\"\n"), ElementsAre("x='a\r\n\ufeffb'"));
  EXPECT_THAT(read_all("\ufeffx\r\n\"a\r\nb\nc\"\r\n", "x:string"), ElementsAre("x='a\r\nb\nc'"));
  EXPECT_THAT(read_all("x\r\n\"a\r\nb\"\r\n"), ElementsAre("x='a\nb'"));
}

TEST(Csv, ACarriageReturnThatMayEndARowStopsTheTable) {
  for (const char* text : {"a\n1\r2\r3\r", "a,b\r1,2\r", "\"a\"\r\"1\"\r", "$payload\nx\ry\n", "a\n1\r\"x\ny\"\n"})
    EXPECT_THAT(read_all(text), ElementsAre(HasSubstr("failure: it has a carriage return"))) << text;
  EXPECT_THAT(read_all("a\n\"1\r2\"\r\r\n"), ElementsAre("a='1\r2'"));
}

TEST(Csv, ANumberInOtherDigitsIsRefusedUnlessItsColumnIsText) {
  for (const std::string cell : {"１２３", "－１．５", "1．5", "￥１，０００", "٣٫٥", "१२", "๑๒"}) {
    EXPECT_THAT(read_all("a\n" + cell + "\n"), ElementsAre(HasSubstr("is not a plain number"))) << cell;
    EXPECT_THAT(read_all("a\n" + cell + "\n", "a:string"), ElementsAre("a='" + cell + "'"));
  }
  EXPECT_THAT(read_all("a\n第１２３号\n"), ElementsAre("a='第１２３号'"));
}

TEST(Csv, NothingIsReadUnderATitle) {
  for (const std::string title :
       {"# Closing prices", "Prices", "Closing prices\nMarch 2027\n", "Prices, March", "#a,b", "\"Closing prices\"",
        "Prices?", "Prices?\nMarch?", "?Prices", "Details?Values", "Source: a; b", "// Prices"}) {
    for (const char mark : RecordReader::kDelimiters) {
      for (std::string table :
           {"symbol?price\nAAB?101\nKQ?\n", "\"symbol\"?\"price\"?\"size\"\n\"AAB\"?101?\n\"KQ\"?7?1\n"}) {
        table = title + '\n' + table;
        std::ranges::replace(table, '?', mark);
        EXPECT_THAT(read_all(table), ElementsAre(AllOf(StartsWith("failure:"), HasSubstr("--skip")))) << table;
      }
    }
  }
}

TEST(Csv, ATitleStopsATableThatArrivesLineByLine) {
  for (const char* text : {"Prices\nsymbol;price\nAAB;1\n", "Prices, March\nsymbol;price\nAAB;101,25\n"})
    EXPECT_THAT(read_with({}, text, /*sees_ahead=*/false), ElementsAre(HasSubstr("may be a title"))) << text;
}

TEST(Csv, AHeaderIsNoTitleJustBecauseItsRowsAreText) {
  EXPECT_THAT(read_all("Company name\nAcme\n\"Bolt; Co\"\n3\n"),
              ElementsAre("Company name='Acme'", "Company name='Bolt; Co'", "Company name=3"));
  EXPECT_THAT(read_all("#id,note\n#ff,x; y|z\nb,c\n"), ElementsAre("#id='#ff' note='x; y|z'", "#id='b' note='c'"));
  for (const std::string cell : {"n/a", "NaN", "null", "AAB", "x1"})
    EXPECT_THAT(read_all("a,b\nx," + cell + "\ny,2\n"), ElementsAre("a='x' b='" + cell + "'", "a='y' b=2"));
  EXPECT_THAT(read_all("note\nx;y\n# z\n", "note:string"), ElementsAre("note='x;y'", "note='# z'"));
  EXPECT_THAT(read_all("$payload\nx\ty\n"), ElementsAre(""));
}

TEST(Csv, EachRowHasTheChecksOfTheHeader) {
  EXPECT_THAT(read_all("n\n1\nAAB;2\nAAB\t2\n"),
              ElementsAre("n=1", HasSubstr("several columns"), HasSubstr("several columns")));
  EXPECT_THAT(read_all("a,b\nx,1\n# so, on\n"), ElementsAre("a='x' b=1", HasSubstr("a comment")));
  for (const std::string cell : {"Z\xfcrich", "AAB\u200b", "\u00a0x", "x\x1a"}) {
    EXPECT_THAT(read_all("a,b\n1," + cell + "\n"), ElementsAre(HasSubstr("the type string"))) << cell;
    EXPECT_THAT(read_all("a,b\n1," + cell + "\n", "b:string"), ElementsAre("a=1 b='" + cell + "'"));
  }
  EXPECT_THAT(read_all("a\nZürich\u00a0HB \u2764\ufe0f\n"), ElementsAre("a='Zürich\u00a0HB \u2764\ufe0f'"));
}

TEST(Csv, AJoinedFileWithItsColumnsInAnotherOrderStopsTheTable) {
  EXPECT_THAT(read_all("bid,ask\n1,2\nask,bid\n4,3\n"), ElementsAre("bid=1 ask=2", HasSubstr("another order")));
}

TEST(Csv, AFirstColumnWithoutANameIsLeftOut) {
  for (const char* text : {",s,p\n0,AAB,1.5\n1,,\n", "\"\",\"s\",\"p\"\n\"1\",\"AAB\",1.5\n", "\ts\tp\nx\tAAB\t1.5\n"})
    EXPECT_THAT(read_all(text), ElementsAre("s='AAB' p=1.5")) << text;
  for (const char* text : {",s,p\n0,AAB,1,\n", "s,p\n0,AAB,1\n", ",,p\n0,AAB,1\n", "s,,p\nAAB,0,1\n", ",0,1\n0,1,2\n"})
    EXPECT_THAT(read_all(text), ElementsAre(HasSubstr("--columns"))) << text;
}

TEST(Csv, ColumnsMayBeNamedByAnOption) {
  for (const char* text : {"AAB,1.5\n", "\ufeffAAB;1.5;\r\n", "AAB\t1.5", "s|p\nAAB|1.5\n", "sep=:\nAAB:1.5\n"})
    EXPECT_THAT(read_as_columns("s,p", text), ElementsAre("s='AAB' p=1.5")) << text;
  EXPECT_THAT(read_as_columns("s,,p", "a,b,c;7;1\nx;y\n"), ElementsAre(HasSubstr("failure: no one mark")));
  EXPECT_THAT(read_as_columns("s,,p", "a,b;7;1\nx;y\n"), ElementsAre("s='a,b' p=1", HasSubstr("must fit --columns")));
  EXPECT_THAT(read_as_columns("s,p", "\"a\r\nb\",1\r\n"), ElementsAre("s='a\nb' p=1"));
  EXPECT_THAT(read_as_columns("s,p", "Prices\nAAB,1\n"), ElementsAre(HasSubstr("failure: no one mark")));
  EXPECT_THAT(read_as_columns("s", "AAB;1\n"), ElementsAre(HasSubstr("several columns")));
  EXPECT_THAT(read_as_columns("row,s,p", ",s,p\n0,AAB,1\n"), ElementsAre("row=0 s='AAB' p=1"));
  for (const char* text : {"symbol,price\nAAB,1\n", "s,other\nAAB,x\n"})
    EXPECT_THAT(read_as_columns("s,p", text), ElementsAre(HasSubstr("give --skip 1"))) << text;
  for (const char* names : {"a,a", ",", "1,b", "\"a"}) EXPECT_FALSE(read_column_names(names)) << names;
}

TEST(Csv, TheFirstRowUnderGivenColumnsMayBeShort) {
  const auto read_short = [](const std::string& text) {
    return read_with({.names = {"s", "p", "q"}, .has_short_rows = true}, text);
  };
  for (const char* text : {"AAB,1\nAAC,2,3\n", "AAB;1\nAAC;2;3\n", "AAB\t1\r\nAAC\t2\t3\r\n"})
    EXPECT_THAT(read_short(text), ElementsAre("s='AAB' p=1", "s='AAC' p=2 q=3")) << text;
  EXPECT_THAT(read_short("AAB\n\n\"a,b\"\nAAC;2\nx,y\n"), ElementsAre("s='AAB'", "s='a,b'", "s='AAC' p=2", "s='x,y'"));
  EXPECT_THAT(read_short("a,b;1\nAAC;2;3\n"), ElementsAre(HasSubstr("failure: no one mark")));
}

TEST(Csv, TypesThatCannotBeHonouredAreRefused) {
  for (const char* types : {"a:integer,a:float", "$payload:integer", ":integer"})
    EXPECT_FALSE(read_column_types(types)) << types;
}

TEST(Csv, ADeletionMayBeWrittenAsADatabaseDoes) {
  EXPECT_THAT(read_all("k,$delete\na,1\nb,0\nc,TRUE\n"),
              ElementsAre("k='a' $delete=true", "k='b' $delete=false", "k='c' $delete=true"));
}

}  // namespace
}  // namespace weir::csv
