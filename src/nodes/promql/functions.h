#pragma once

#include <array>

#include "nodes/promql/sample_source.h"

namespace grove::promql {

enum class Type : std::uint8_t { scalar, vector, range, text };

// A call's scalar arguments at one step, in their order.
using Scalars = std::array<double, 2>;

// The samples of one series in one range. There is at least one.
struct Window {
  std::span<const Sample> samples;
  Millis start = 0;
  Millis end = 0;
  Millis now = 0;  // The step's own time, which an offset sets apart from the end.
  Scalars scalars{};
};

struct Function {
  // How the evaluator gives its result.
  enum class Way : std::uint8_t {
    of_value,
    of_window,
    absent,
    label_join,
    label_replace,
    pi,
    scalar,
    sort,
    sort_desc,
    time,
    timestamp,
    vector,
  };

  std::string_view name;
  // A letter for the type of each argument: s, v, r or t. Those after a | may be left out, and a * repeats
  // the last.
  std::string_view arguments;
  Way way = Way::of_value;
  // These may give no_value, and throw Unanswerable.
  double (*of_value)(double, const Scalars&) = nullptr;
  double (*of_window)(const Window&) = nullptr;
  Need need = Need::all;
  bool reads_clock = false;  // Its result may differ between steps whose arguments are the same.
  bool keeps_name = false;
  Type result = Type::vector;
};

// Null if there is none.
const Function* find_function(std::string_view name);
std::span<const Function> window_functions();

// These give an instant selector's value, and its timestamp.
double latest_value(const Window& window);
double latest_time(const Window& window);

}  // namespace grove::promql
