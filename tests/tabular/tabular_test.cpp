#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "campus/user_error.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/csv_reader.h"
#include "io/tabular/number_style.h"
#include "io/tabular/time_parser.h"
#include "io/tabular/time_zone.h"
#include "io/tabular/title.h"
#include "model/campus/decimal.h"
#include "model/readings/named_unit.h"
#include "tabular/scratch_file.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> rows_of(std::string_view content, bool with_lines = false) {
  const ScratchFile file(content);
  InputFile input(file.path());
  CsvReader reader(input, [](Cells row) {
    return missing_columns({{"a", find_column(row, {"a"})}, {"b", find_column(row, {"b"})}});
  });
  std::vector<std::string> rows;
  while (reader.fill()) {
    while (reader.next_row()) {
      require_no_surplus_cells(reader, 2);
      rows.push_back(fmt::format("{}{}", with_lines ? fmt::format("{}:", reader.line()) : "",
                                 fmt::join(reader.cells().first(2), "/")));
    }
  }
  return rows;
}

TEST(CsvReader, EveryWayOfSavingGivesTheSameRows) {
  for (const char* content :
       {"a,b\n1,x y\n", "a,b\r\n1,x y", "a;b\r1;x y\r", "a\tb\n1\tx y\n", "a|b\n1|x y\n",
        "\xef\xbb\xbf\"a\",\"b\"\n\" 1\", \"x y\" \n", "a , b,\n\n  \n,,\n1 ,x y\u00a0,\n,\n",
        "Export, of 5\" disks; May\n\nsep=;\na;b\n1;x y\n", "```csv\na,b\n1,x y\n```\n",
        "a,b\n1,x y\n*** End ***\n", "\"a\" \"b\"\n\"7\" 1 \"x y\"\n"}) {
    EXPECT_THAT(rows_of(content), ElementsAre("a/b", "1/x y")) << content;
  }
}

TEST(CsvReader, QuotedCellsHoldAnythingAndLinesAreStillCounted) {
  EXPECT_THAT(rows_of("title\r\na,b\r\n\"x,\"\"y\"\"\",\"p\nq\"\r\n\r\n5\",\"A\" wing\n", true),
              ElementsAre("2:a/b", "3:x,\"y\"/p\nq", "6:5\"/\"A\" wing"));
}

TEST(CsvReader, RowsAreTheSameWhereverABlockEnds) {
  for (std::size_t shift = 0; shift < 16; ++shift) {
    std::string content = std::string(shift, ' ') + "a,b\r\n";
    for (int row = 0; row < 20'000; ++row) content += "\"x\"\"y\",\"1,5\"  \r\n";
    const std::vector<std::string> rows = rows_of(content, true);
    ASSERT_EQ(rows.size(), 20'001U);
    for (std::size_t row = 1; row < rows.size(); ++row)
      ASSERT_EQ(rows[row], fmt::format("{}:x\"y/1,5", row + 1));
  }
}

TEST(CsvReader, WhatCannotBeReadGetsItsLineAndCause) {
  const auto error_of = [](std::string_view content) { return user_error_of([&] { rows_of(content); }); };
  EXPECT_THAT(error_of(""), HasSubstr("it is empty"));
  EXPECT_THAT(error_of("Title\na,y\n1,2\n"),
              HasSubstr(R"(no header with the column "b"; line 2 reads "a,y")"));
  EXPECT_THAT(error_of("a,b\n1,2\n3,\"4\n5,6\n"), HasSubstr("line 3: a quote opens here"));
  EXPECT_THAT(error_of("a,b\n1,2,5\n"), HasSubstr("line 2: the row has 3 cells"));
  EXPECT_THAT(error_of({"\xff\xfe"
                        "a\0,\0b\0",
                        8}),
              HasSubstr("UTF-16"));
}

TEST(CellText, OutputStaysText) {
  EXPECT_EQ(csv_cell("t.1"), "t.1");
  EXPECT_EQ(csv_cell("a,\"b\""), "\"a,\"\"b\"\"\"");
  EXPECT_EQ(csv_cell("=1+1"), "'=1+1");
}

std::string read_numbers(char separator, std::initializer_list<std::string_view> cells,
                         std::optional<char> told = {}) {
  NumberStyle style(separator, told);
  std::vector<std::string> read;
  for (const std::string_view cell : cells) {
    const NumberStyle::Plain plain = style.read(cell);
    const auto number = parse_decimal(plain.text, plain.decimal_mark);
    read.push_back(plain.in_doubt ? "?" : number ? to_string(*number) : "text");
  }
  return fmt::format("{}", fmt::join(read, " "));
}

TEST(NumberStyle, LearnsTheMarkAndNeverGuesses) {
  EXPECT_EQ(read_numbers(',', {"1.234", "1,234", "2.5", "1,234", "-1,234,567.5", "1,234"}),
            "1.234 ? 2.5 ? -1234567.5 1234");
  EXPECT_EQ(read_numbers(';', {"1,234", "1.234", "2,5", "1.234", "1 234,5", "1,5e2", "1.234,5", "1.234"}),
            "1.234 ? 2.5 ? 1234.5 150 1234.5 1234");
  for (const char separator : {';', '\t', ','})
    EXPECT_EQ(read_numbers(separator, {"1.5", "21,125"}), "1.5 ?");
  EXPECT_EQ(read_numbers(';', {"0.125", "1.234", "1'234.5"}), "0.125 1.234 1234.5");
  EXPECT_EQ(read_numbers(',', {"2.5", "2,5", "1,234"}), "2.5 2.5 ?");
  EXPECT_EQ(read_numbers(',', {"1,5", "21.125", "2.5", "21.125"}), "1.5 ? 2.5 ?");
  EXPECT_EQ(read_numbers(',', {"1.234", "2.5"}, ','), "1234 text");
  EXPECT_EQ(read_numbers(',', {"1,2,3", "12 5", "n/a", "1.2.3"}), "text text text text");
}

std::string read_time(TimeParser& parser, std::string_view text) {
  const auto time = parser.parse(text);
  return !time                                        ? "none"
         : time->in_doubt                             ? "?"
         : time->flaw != TimeParser::Time::Flaw::none ? "flawed"
                                                      : format_time(time->unix_time);
}

TEST(TimeParser, ReadsTheUsualForms) {
  for (const char* text : {"2024-01-31 17:30:00",
                           "2024-01-31T17:30Z",
                           "2024-01-31T18:30:00.000+01:00",
                           "2024-01-31 12:30:00 -0500",
                           "2024-01-31 17:30:00 UTC",
                           "2024/01/31 17:30",
                           "2024-01-31_17:30:00,000",
                           "2024-01-31 5:30 p.m.",
                           "2024-01-30 24:00 -17:30",
                           "31.01.2024 17:30:00",
                           "31/01/2024 17:30",
                           "31/01/24 17:30",
                           "1/31/2024 5:30:00 PM",
                           "31 Jan 2024 17:30:00",
                           "31-Jan-2024 17:30",
                           "Jan 31, 2024, 5:30 PM",
                           "1706722200",
                           "1706722200.0",
                           "1706722200000",
                           "1706722200000000",
                           "1706722200000000000",
                           "202401311730",
                           "20240131173000",
                           "20240131T173000Z",
                           "20240131 17:30",
                           "31-Jan-24 12:30:00 PM EST",
                           "2024-01-31 18:30 CET",
                           "01/31/24 12:30 PM GMT-05:00",
                           "2024-01-31 18:30:00 Europe/Paris",
                           "2024-01-31T18:30+01:00[Europe/Paris]",
                           "Wed, 31 Jan 2024 17:30:00 GMT",
                           "1/31/2024 5:30\u202fPM",
                           "2024-01-31 18:30:00+01"}) {
    TimeParser parser("UTC", std::nullopt);
    EXPECT_EQ(read_time(parser, text), "2024-01-31T17:30:00Z") << text;
  }
  TimeParser parser("UTC", std::nullopt);
  for (const char* text : {"", "Total", "17:30", "2024-02-30 00:00", "infinite-future", "1-", "17067222000",
                           "170672220000", "1.70672E+12", "2024-01-31 17:30 CST", "2024-01-31 17:30 ../x"}) {
    EXPECT_EQ(read_time(parser, text), "none") << text;
  }
  for (const char* text :
       {"0", "45322.7", "1969-12-31 19:00", "1970-01-01 00:00:41", "0000-00-00 00:00:00"}) {
    EXPECT_EQ(read_time(parser, text), "flawed") << text;
  }
}

TEST(TimeParser, LearnsTheOrderOfDayAndMonth) {
  TimeParser parser("UTC", std::nullopt);
  EXPECT_EQ(read_time(parser, "02/02/2024"), "2024-02-02T00:00:00Z");
  EXPECT_EQ(read_time(parser, "01/02/2024"), "?");
  EXPECT_EQ(read_time(parser, "13/02/2024"), "2024-02-13T00:00:00Z");
  EXPECT_EQ(read_time(parser, "01/02/2024"), "2024-02-01T00:00:00Z");
  EXPECT_EQ(read_time(parser, "02/13/2024"), "none");
}

TEST(Title, HasAUnitInAnyWordThatCanBeNothingElse) {
  const std::pair<const char*, const char*> cases[] = {{"tempF", "F"},
                                                       {"TemperatureFahrenheit", "Fahrenheit"},
                                                       {"Temp°F", "°F"},
                                                       {"kW", "kW"},
                                                       {"W", "W"},
                                                       {"kW Demand", "kW"},
                                                       {"power_kw_avg", "kw"},
                                                       {"TotalWattHours", "WattHours"},
                                                       {"Supply DEG F avg", "DEG F"},
                                                       {"Zone F supply", ""},
                                                       {"Bar temp", ""},
                                                       {"Phase A load", ""},
                                                       {"min reading", ""},
                                                       {"", ""}};
  for (const auto& [title, unit] : cases) EXPECT_EQ(unit_within(title), unit) << title;
}

TEST(ShortDates, LearnWhereTheYearIs) {
  using Year = ShortDates::Year;
  const std::pair<std::vector<std::string>, Year> cases[] = {
      {{"24/02/05"}, Year::unknown},
      {{"24/02/05", "24/02/06"}, Year::first},
      {{"24-02-26", "24-02-27", "24-02-28"}, Year::first},
      {{"24/2/5"}, Year::first},
      {{"70/01/01", "24/02/25"}, Year::first},
      {{"23/12/31", "24/01/01"}, Year::unknown},
      {{"01/01/22", "01/01/23", "01/01/24"}, Year::unknown},
      {{"15.03.24"}, Year::probably_last},
      {{"15.03.24", "01.01.31"}, Year::probably_last},
      {{"15.03.24", "16.03.24"}, Year::last},
      {{"28.02.24", "29.02.24", "31.02.24"}, Year::last},
      {{"31/01/24"}, Year::last},
      {{"03/15/24"}, Year::last},
      {{"3/5/02"}, Year::last}};
  for (const auto& [texts, year] : cases) {
    ShortDates dates(std::nullopt, absl::CivilDay(2027, 1, 1));
    for (const std::string& text : texts) EXPECT_TRUE(dates.with_full_year(text)) << text;
    EXPECT_EQ(dates.year(), year) << texts.back();
  }
}

TEST(TimeParser, TellsOfBothChangesOfTheClocks) {
  TimeParser parser("America/Chicago", std::nullopt);
  EXPECT_EQ(read_time(parser, "2024-03-10 02:30"), "flawed");
  const auto twice = parser.parse("2023-11-05 01:30").value();
  EXPECT_EQ(format_time(twice.nearest_to(0)), "2023-11-05T06:30:00Z");
  EXPECT_EQ(format_time(twice.nearest_to(twice.unix_time + 3500 * second)), "2023-11-05T07:30:00Z");
  EXPECT_EQ(read_time(parser, "2023-11-05 01:30 CDT"), "2023-11-05T06:30:00Z");
  EXPECT_EQ(read_time(parser, "2023-11-05 01:30 CST"), "2023-11-05T07:30:00Z");
}

TEST(TimeParser, ReadsATimeAlikeWhetherOrNotItFollowsOneOfTheSameDay) {
  const auto described = [](TimeParser& parser, const std::string& text) {
    const auto time = parser.parse(text);
    if (!time) return std::string(parser.problem());
    return fmt::format("{} {} {} {} {} {} {} {}", time->unix_time, time->in_doubt,
                       static_cast<int>(time->flaw), time->repeats_after, time->zone_is_assumed,
                       time->is_date_alone, time->may_be_interval, time->time_of_day.value_or(-1));
  };
  std::mt19937 random(::testing::UnitTest::GetInstance()->random_seed());
  const auto filled = [&](std::string form) {
    for (char& letter : form) {
      if (const std::size_t kind = std::string_view("#h?").find(letter); kind != std::string_view::npos)
        letter = static_cast<char>('0' + random() % std::array{10, 3, 7}.at(kind));
    }
    return form;
  };
  // The clocks change at 02:00, at midnight and by half an hour on some of these days.
  for (const char* zone : {"UTC", "Europe/Brussels", "America/Havana", "Australia/Lord_Howe"}) {
    TimeParser remembering(zone, std::nullopt);
    TimeParser forgetting(zone, std::nullopt);
    for (const char* date :
         {"2024-03-31T", "2024-10-27 ", "2024-03-10 ", "2024-11-03T", "2024-04-07 ", "01/02/2024 ",
          "13/02/2024 ", "24.02.05 ", "20240701T", "Jul 1, 2024 ", "1970-12-31 ", "2024-07-0# "}) {
      for (const char* clock :
           {"h#:?#", "h#:?#:?#", "24:00:0h", "h#:?#:?#.###", "h#:?#:?#,#", "0#:00:00.#########"}) {
        for (const char* ending : {"", "Z", "-05:00", " +0h:00", " PM", " AM", " CET"}) {
          for (int count = 0; count < 12; ++count) {
            const std::string text = filled(fmt::format("{}{}{}", date, clock, ending));
            forgetting.parse("");
            ASSERT_EQ(described(remembering, text), described(forgetting, text)) << text << " in " << zone;
          }
        }
      }
    }
  }
}

TEST(TimeParser, TheMachinesOwnZoneNeedsNoFile) {
  const auto find_without_files = [] {
    setenv("TZDIR", "/nonexistent", 1);
    std::_Exit(find_zone("localtime") ? 0 : 1);
  };
  EXPECT_EXIT(find_without_files(), testing::ExitedWithCode(0), "");
}

TEST(TimeParser, TheZoneIsOnlyForTimesThatNameNone) {
  TimeParser parser("Europe/Brussels", std::nullopt);
  EXPECT_EQ(read_time(parser, "2024-07-01 12:00"), "2024-07-01T10:00:00Z");
  EXPECT_EQ(read_time(parser, "2024-07-01 12:00 UTC"), "2024-07-01T12:00:00Z");
  EXPECT_THAT(user_error_of([] { TimeParser("Mars/Olympus", std::nullopt); }),
              HasSubstr("unknown time zone"));
}

}  // namespace
}  // namespace grove
