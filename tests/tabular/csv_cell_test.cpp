#include <gtest/gtest.h>

#include <random>
#include <regex>

#include "io/tabular/cell_text.h"

namespace grove {
namespace {

TEST(CsvCell, GuardsOnlyWhereAFormulaCouldStart) {
  EXPECT_EQ(csv_cell(" =2+2"), " '=2+2");
  EXPECT_EQ(csv_cell("x;=3+3"), "x;'=3+3");
  EXPECT_EQ(csv_cell("\u00a0\uff1d1"), "\u00a0'\uff1d1");
  EXPECT_EQ(csv_cell("b1-f2 + annex; wing=3"), "b1-f2 + annex; wing=3");
}

TEST(CsvCell, AnyTextIsHarmlessAndIsReadBack) {
  constexpr std::string_view letters = "=+-@ ;\t\n\"'x";
  const std::regex formula("(^|[;\t\n])[ \"]*[-=+@]");
  std::mt19937 random(1);
  for (int run = 0; run < 5000; ++run) {
    std::string text(random() % 8, ' ');
    for (char& letter : text) letter = letters[random() % letters.size()];
    const std::string cell = csv_cell(text);
    ASSERT_FALSE(std::regex_search(cell, formula)) << cell;
    if (cell.starts_with('"')) continue;
    ASSERT_EQ(without_formula_guards(cell), text);
  }
}

}  // namespace
}  // namespace grove
