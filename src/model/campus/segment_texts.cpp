#include "model/campus/segment_texts.h"

#include <algorithm>

namespace grove {
namespace {

// These two take the place of its first byte, and return that of its last.
std::size_t end_of_string(std::string_view json, std::size_t at) {
  for (++at; at < json.size() && json[at] != '"'; ++at) {
    if (json[at] == '\\') ++at;
  }
  return at;
}

std::size_t end_of_comment(std::string_view json, std::size_t at) {
  if (json.substr(at, 2) == "/*") return std::min(json.find("*/", at + 2), json.size()) + 1;
  return std::min(json.find_first_of("\r\n", at), json.size());
}

}  // namespace

SegmentTexts cut_out_segments(std::string_view json) {
  SegmentTexts texts;
  std::vector<std::string_view> items;
  std::string_view last_string;
  std::size_t item_start = 0;  // It is 0 outside the list.
  int depth = 0;
  for (std::size_t at = 0; at < json.size(); ++at) {
    const char byte = json[at];
    if (byte == '"') {
      const std::size_t start = at;
      at = end_of_string(json, at);
      last_string = json.substr(start + 1, at - start - 1);
    } else if (byte == '/') {
      at = end_of_comment(json, at);
    } else if (byte == '[' || byte == '{') {
      ++texts.most_values;
      if (++depth != 2 || byte != '[' || last_string != "segments" || !texts.rest.empty()) continue;
      texts.rest = json.substr(0, item_start = at + 1);
    } else if (byte == ',' || byte == ']' || byte == '}') {
      const bool ends_item = depth == 2 && item_start != 0;
      texts.most_values += byte == ',' ? 1 : 0;
      depth -= byte == ',' ? 0 : 1;
      if (!ends_item) continue;
      items.push_back(json.substr(item_start, at - item_start));
      item_start = byte == ',' ? at + 1 : 0;
      if (item_start != 0) continue;
      texts.rest += json.substr(at);
      texts.segments.swap(items);
    }
  }
  return texts;
}

}  // namespace grove
