#include "lab/forked_relays/own_code.h"

#include <gtest/gtest.h>

#include <fstream>
#include <regex>

namespace grove::lab {
namespace {

bool shares_pages_of_a_file() {
  const std::regex read_only_file(R"(\S+ r-[-x]p .* /.*)");
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (std::regex_match(line, read_only_file)) return true;
  }
  return false;
}

// Throwing needs the tables of the program and of its libraries as well as their code.
[[noreturn]] void copy_and_throw() try {
  run_from_own_copy_of_code();
  throw std::runtime_error(shares_pages_of_a_file() ? "it shares pages" : "it has its own");
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  std::_Exit(0);
}

TEST(OwnCode, AProcessGoesOnWithNoCodeOfAnyFile) {
  ASSERT_TRUE(shares_pages_of_a_file());
  EXPECT_EXIT(copy_and_throw(), testing::ExitedWithCode(0), "it has its own");
}

}  // namespace
}  // namespace grove::lab
