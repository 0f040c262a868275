#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace grove {

// A campus file in pieces that several threads can parse.
struct SegmentTexts {
  std::vector<std::string_view> segments;  // The items of the list "segments".
  std::string rest;                        // The file with that list empty.
  std::size_t most_values = 1;             // The file has no more.
};

// It follows only brackets, strings and comments. If all pieces are sound JSON, so is the file. It finds no
// segments if the list is missing or has no end.
SegmentTexts cut_out_segments(std::string_view json);

}  // namespace grove
