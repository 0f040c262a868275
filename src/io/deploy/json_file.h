#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "io/deploy/files.h"

namespace grove {

inline constexpr int deployment_format = 1;

// Returns decode(the file's JSON). Any fault in the file becomes a UserError that names it.
template <class Decode>
auto read_json_file(const std::filesystem::path& file, Decode decode, int newest_format = deployment_format) {
  try {
    const auto json = nlohmann::json::parse(read_text_file(file));
    if (json.is_object() && json.at("format") != deployment_format && json.at("format") != newest_format) {
      throw UserError(fmt::format("{} has format {}, and this version of Grove reads format {}",
                                  file.string(), json.at("format").dump(), newest_format));
    }
    return decode(json);
  } catch (const nlohmann::json::exception& error) {
    throw UserError(fmt::format("{} is damaged or of another kind: {}", file.string(), error.what()));
  }
}

inline bool write_json_file(const std::filesystem::path& file, nlohmann::json json, Sync sync = Sync::no) {
  if (json.is_object()) json.emplace("format", deployment_format);
  return replace_file(file, json.dump(1) + '\n', sync);
}

}  // namespace grove
