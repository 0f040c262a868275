#pragma once

#include <CLI/CLI.hpp>

#include "io/http/url.h"

namespace grove::cli {

// Adds options whose values go to the API as they are. `query` must last as long as the command.
class QueryOptions {
 public:
  QueryOptions(CLI::App& command, QueryParameters& query) : command_(command), query_(query) {}

  CLI::Option* add(const char* option, const char* parameter, const char* type, const char* help) {
    const auto pass = [&query = query_, parameter](const std::vector<std::string>& values) {
      for (const std::string& value : values) query.emplace_back(parameter, value);
      return true;
    };
    return command_.add_option(option, CLI::callback_t(pass), help)->type_name(type);
  }

  void add_filters() {
    add("--metric", "metric", "NAME", "Only this metric; repeat it for each")->take_all();
    add("--tag", "tag", "NAME=VALUE", "Only series with this tag; repeat it for each")->take_all();
  }

 private:
  CLI::App& command_;
  QueryParameters& query_;
};

}  // namespace grove::cli
