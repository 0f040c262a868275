#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace grove::promql {

inline constexpr std::string_view name_label = "__name__";

// A name and a value. Their text belongs to the query or to the source of its samples.
using Label = std::pair<std::string_view, std::string_view>;
// In order of name. No value is empty, since an empty label is the same as none.
using Labels = std::vector<Label>;

std::string_view value_of(const Labels& labels, std::string_view name);
void set_label(Labels& labels, std::string_view name, std::string_view value);
inline void drop_name(Labels& labels) { set_label(labels, name_label, ""); }
bool is_label_name(std::string_view text);

// The labels that a clause such as `by (floor)` or `ignoring (floor)` goes by.
struct LabelChoice {
  // Replaces `out`. Leaving labels out also leaves out the metric's name.
  void choose(const Labels& labels, Labels& out) const;
  bool lists(std::string_view name) const;

  std::vector<std::string> names;  // In order.
  bool leaves_out = false;
};

// As in a query: {floor="1"}.
std::string to_text(const Labels& labels);

}  // namespace grove::promql
