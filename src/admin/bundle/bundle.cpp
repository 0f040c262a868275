#include "admin/bundle/bundle.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <simdjson.h>

#include "io/deploy/json_file.h"
#include "model/campus/json_value.h"

namespace grove::admin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Unit, program, instance, address, arguments)

namespace {

// Programs that cannot read a slice must refuse its bundle, before it replaces their campus.
constexpr int format_with_slice = 7;

bool stays_inside(const std::filesystem::path& path) {
  return path.is_relative() && std::ranges::find(path, "..") == path.end();
}

bool is_of_the_package(const Unit& unit) {
  return (unit.program == "collector" || unit.program == "relay" || unit.program == "gateway") &&
         !unit.instance.empty() && unit.instance == instance_for(unit.instance);
}

std::string text_of(std::string_view stored) { return std::string(stored); }

Unit unit_of(simdjson::dom::element stored) {
  Unit unit{text_of(stored["program"]), text_of(stored["instance"]), text_of(stored["address"])};
  for (const std::string_view argument : stored["arguments"]) unit.arguments.emplace_back(argument);
  return unit;
}

}  // namespace

std::string instance_for(std::string_view name) {
  return absl::StrReplaceAll(file_name_for(name), {{"%", "_"}, {"~", "_7E"}});
}

void add_folder(Bundle& bundle, const std::filesystem::path& folder, const std::filesystem::path& place) {
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.is_regular_file()) bundle.files[place / entry.path().filename()] = read_text_file(entry);
  }
}

Bundle read_bundle(const std::filesystem::path& file) try {
  simdjson::dom::parser parser;
  const simdjson::dom::element stored = parser.parse(read_text_file(file));
  if (const std::int64_t format = stored["format"];
      format != deployment_format && format != format_with_slice) {
    throw UserError(fmt::format("{} has format {}, and this version of Grove reads format {}", file.string(),
                                format, format_with_slice));
  }
  Bundle bundle{text_of(stored["host"]),
                static_cast<std::uint32_t>(stored["campus_version"].get_uint64().value())};
  for (const simdjson::dom::element unit : stored["units"]) bundle.units.push_back(unit_of(unit));
  bool is_sound = std::ranges::all_of(bundle.units, is_of_the_package);
  for (const auto [path, content] : stored["files"].get_object()) {
    const std::string_view code = content;
    is_sound = is_sound && stays_inside(path) &&
               absl::Base64Unescape({code.data(), code.size()}, &bundle.files[std::string(path)]);
  }
  if (!is_sound) throw UserError(fmt::format("{} is damaged: copy it again", file.string()));
  return bundle;
} catch (const simdjson::simdjson_error& error) {
  throw UserError(fmt::format("{} is damaged or of another kind: {}", file.string(), error.what()));
}

void write_bundle(const std::filesystem::path& file, const Bundle& bundle, Sync sync) {
  std::string text = fmt::format(
      "{{\n \"format\": {},\n \"host\": {},\n \"campus_version\": {},\n \"units\": {},\n \"files\": {{",
      bundle.has_site_token() ? format_with_slice : deployment_format, json_string(bundle.host),
      bundle.campus_version, nlohmann::json(bundle.units).dump());
  // Base64 needs no escapes, and a replica's campus may have a hundred megabytes of it.
  for (const char* separator = ""; const auto& [path, content] : bundle.files) {
    absl::StrAppend(&text, std::exchange(separator, ","), "\n  ", json_string(path), ": \"",
                    absl::Base64Escape(content), "\"");
  }
  replace_file(file, text += "\n }\n}\n", sync);
}

}  // namespace grove::admin
