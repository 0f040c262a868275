#include "nodes/promql/labels.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "model/campus/json_value.h"

namespace grove::promql {

std::string_view value_of(const Labels& labels, std::string_view name) {
  const auto found = std::ranges::find(labels, name, &Label::first);
  return found == labels.end() ? std::string_view() : found->second;
}

void set_label(Labels& labels, std::string_view name, std::string_view value) {
  const auto place = std::ranges::lower_bound(labels, name, {}, &Label::first);
  if (place == labels.end() || place->first != name) {
    if (!value.empty()) labels.emplace(place, name, value);
  } else if (value.empty()) {
    labels.erase(place);
  } else {
    place->second = value;
  }
}

bool is_label_name(std::string_view text) {
  return !text.empty() && !absl::ascii_isdigit(text.front()) &&
         std::ranges::all_of(text, [](char letter) { return absl::ascii_isalnum(letter) || letter == '_'; });
}

void LabelChoice::choose(const Labels& labels, Labels& out) const {
  out.clear();
  for (const Label& label : labels) {
    if (leaves_out ? label.first != name_label && !lists(label.first) : lists(label.first))
      out.push_back(label);
  }
}

bool LabelChoice::lists(std::string_view name) const {
  return std::binary_search(names.begin(), names.end(), name);
}

std::string to_text(const Labels& labels) {
  std::string text = "{";
  for (const auto& [name, value] : labels)
    text.append(text.size() > 1 ? ", " : "").append(name).append("=").append(shown(value));
  return text + "}";
}

}  // namespace grove::promql
