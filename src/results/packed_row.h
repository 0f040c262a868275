#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "base/units.h"

namespace grove {

// A row of format=packed, which an array library takes without parsing. A missing statistic is NaN.
struct [[gnu::packed]] PackedRow {
  // In the notation of NumPy.
  static constexpr std::string_view fields =
      R"(["round", "<i8"], ["end_round", "<i8"], ["time", "<M8[us]"], ["count", "<i8"], ["expected", "<i8"], )"
      R"(["sum", "<f8"], ["sum_squares", "<f8"], ["mean", "<f8"], ["variance", "<f8"], )"
      R"(["sample_variance", "<f8"], ["label", "<u4"], ["final", "?"], ["complete", "?"])";

  Round round = 0;
  Round end_round = 0;
  Micros time = 0;
  std::uint64_t count = 0;
  std::uint64_t expected = 0;
  double sum = 0;
  double sum_squares = 0;
  double mean = 0;
  double variance = 0;
  double sample_variance = 0;
  std::uint32_t label = 0;  // An index into the page's labels.
  bool final = false;
  bool complete = false;
};

static_assert(std::endian::native == std::endian::little && sizeof(PackedRow) == 86);

}  // namespace grove
