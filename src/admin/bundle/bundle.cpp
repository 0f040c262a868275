#include "admin/bundle/bundle.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "io/deploy/json_file.h"

namespace grove::admin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Unit, program, instance, address, arguments)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Bundle, host, campus_version, units, files)

namespace {

bool stays_inside(const std::filesystem::path& path) {
  return path.is_relative() && std::ranges::find(path, "..") == path.end();
}

bool is_of_the_package(const Unit& unit) {
  return (unit.program == "collector" || unit.program == "relay" || unit.program == "gateway") &&
         !unit.instance.empty() && unit.instance == instance_for(unit.instance);
}

}  // namespace

std::string instance_for(std::string_view name) {
  return absl::StrReplaceAll(file_name_for(name), {{"%", "_"}, {"~", "_7E"}});
}

Bundle read_bundle(const std::filesystem::path& file) {
  Bundle bundle = read_json_file(file, [](const nlohmann::json& stored) { return stored.get<Bundle>(); });
  bool is_sound = std::ranges::all_of(bundle.units, is_of_the_package);
  for (auto& [path, content] : bundle.files)
    is_sound = is_sound && stays_inside(path) && absl::Base64Unescape(std::exchange(content, {}), &content);
  if (!is_sound) throw UserError(fmt::format("{} is damaged: copy it again", file.string()));
  return bundle;
}

void write_bundle(const std::filesystem::path& file, const Bundle& bundle, Sync sync) {
  Bundle stored = bundle;
  for (auto& [path, content] : stored.files) content = absl::Base64Escape(content);
  write_json_file(file, stored, sync);
}

}  // namespace grove::admin
