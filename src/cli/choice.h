#pragma once

#include <map>
#include <optional>
#include <string>

#include "cli/command.h"

namespace grove::cli {

// An option that takes one of a few words, and sets `target` to that word's value.
template <class Value, class Target>
void add_choice(CLI::App& app, const std::string& flag, Target& target,
                const std::map<std::string, Value>& choices, const std::string& description) {
  const auto set = [&target, choices](const std::string& word) { target = choices.at(word); };
  app.add_option_function<std::string>(flag, set, description)->check(CLI::IsMember(choices));
}

inline void add_decimal_mark(CLI::App& app, std::optional<char>& mark) {
  add_choice<char>(app, "--decimal", mark, {{"point", '.'}, {"comma", ','}},
                   "The decimal mark, if the file leaves it in doubt");
}

}  // namespace grove::cli
