#include "io/tabular/title.h"

#include "io/tabular/cell_text.h"
#include "model/readings/named_unit.h"

namespace grove {
namespace {

constexpr std::size_t npos = std::string_view::npos;

constexpr std::size_t max_title_bytes = 1024;

bool is_remark(std::string_view bracketed) {
  const std::string word = folded(bracketed);
  return is_statistic(word) || word == "average" || word == "maximum" || word == "minimum";
}

}  // namespace

Title split_title(std::string_view title) {
  if (title.size() > max_title_bytes) return {title};
  Title bracketed;
  std::size_t close = 0;
  for (std::size_t open = title.find_first_of("(["); open != npos;
       open = title.find_first_of("([", open + 1)) {
    if (close <= open) close = title.find_first_of(")]", open);
    const std::string_view inside = trimmed(title.substr(open + 1, close - open - 1));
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
      const std::string_view unit = trimmed(head.substr(gap + 1));
      const bool is_doubtful = may_be_label_or_rating(name, unit);
      // The brackets may hold a unit that is unknown.
      if (is_doubtful && !bracketed.unit.empty() && !is_remark(bracketed.unit)) break;
      return {trimmed(name.substr(0, name.find_last_not_of("/ ") + 1)), unit, false, is_doubtful};
    }
  }
  return bracketed.unit.empty() ? Title{head} : bracketed;
}

}  // namespace grove
