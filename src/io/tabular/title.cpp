#include "io/tabular/title.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <vector>

#include "io/tabular/cell_text.h"
#include "model/campus/unit.h"

namespace grove {
namespace {

constexpr std::size_t npos = std::string_view::npos;

// Names such as t_in and t_min end in what could be a unit, but is not.
bool may_end_a_name(const Unit* unit) {
  return unit != nullptr && unit->quantity != "length" && unit->quantity != "duration";
}

bool is_gap(char letter) { return std::string_view(" _.,;:\t\"()[]{}<>").find(letter) != npos; }

bool starts_word(std::string_view text, std::size_t at) {
  if (is_gap(text[at])) return false;
  if (at == 0 || is_gap(text[at - 1]) || text.substr(at).starts_with("°")) return true;
  // The W of kW starts none.
  return absl::ascii_isupper(text[at]) && absl::ascii_islower(text[at - 1]) && at > 1 &&
         !is_gap(text[at - 2]);
}

// A letter or a common word is a unit only where it is alone, or follows a temperature.
bool is_surely_a_unit(std::string_view word, std::string_view before) {
  const Unit* const unit = find_unit(word);
  if (!may_end_a_name(unit) || unit->quantity == "mass") return false;
  if (word.size() == 1 && word != "%")
    return unit->quantity == "temperature" && folded(before).find("temp") != npos;
  constexpr std::array common_words{"bar", "bars", "var", "amp", "cel", "pa", "ma", "ka", "kn", "kt", "ws"};
  return std::count(common_words.begin(), common_words.end(), folded(word)) == 0;
}

}  // namespace

std::string_view unit_within(std::string_view text) {
  constexpr std::size_t max_bytes = 1024;
  if (text.size() > max_bytes) return {};
  if (may_end_a_name(find_unit(text))) return text;
  std::vector<std::string_view> words;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (starts_word(text, at)) words.emplace_back(text.data() + at, 0);
    if (!is_gap(text[at])) words.back() = {words.back().data(), words.back().size() + 1};
  }
  for (std::size_t first = 0; first < words.size(); ++first) {
    const std::string_view before(text.begin(), words[first].begin());
    // Two words first, as in "DEG F" and "Watt Hours".
    for (const std::string_view last : {words[std::min(first + 1, words.size() - 1)], words[first]}) {
      const std::string_view phrase(words[first].begin(), last.end());
      if (is_surely_a_unit(phrase, before)) return phrase;
    }
  }
  return {};
}

Title split_title(std::string_view title) {
  Title bracketed;
  for (std::size_t open = title.find_first_of("(["); open != npos;
       open = title.find_first_of("([", open + 1)) {
    const std::string_view inside =
        trimmed(title.substr(open + 1, title.find_first_of(")]", open) - open - 1));
    const Title found{trimmed(title.substr(0, open)), inside, true};
    if (find_unit(inside) != nullptr) bracketed = found;
    // A colon marks a remark, such as a serial number.
    if (bracketed.unit.empty() && inside.find(':') == npos) bracketed = found;
  }
  if (find_unit(bracketed.unit) != nullptr) return bracketed;
  const std::string_view head = without_unit(title);
  if (const std::size_t comma = head.rfind(','); comma != npos)
    return {trimmed(head.substr(0, comma)), trimmed(head.substr(comma + 1))};
  for (std::size_t gap = head.find_first_of(" _/"); gap != npos; gap = head.find_first_of(" _/", gap + 1)) {
    if (may_end_a_name(find_unit(head.substr(gap + 1)))) {
      const std::string_view name = head.substr(0, gap);
      return {trimmed(name.substr(0, name.find_last_not_of("/ ") + 1)), trimmed(head.substr(gap + 1))};
    }
  }
  return bracketed.unit.empty() ? Title{head} : bracketed;
}

}  // namespace grove
