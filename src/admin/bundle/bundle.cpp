#include "admin/bundle/bundle.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "io/deploy/json_file.h"

namespace grove::admin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Unit, program, instance, address, arguments)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Bundle, host, campus_version, units, files)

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

}  // namespace

std::string instance_for(std::string_view name) {
  return absl::StrReplaceAll(file_name_for(name), {{"%", "_"}, {"~", "_7E"}});
}

void add_folder(Bundle& bundle, const std::filesystem::path& folder, const std::filesystem::path& place) {
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.is_regular_file()) bundle.files[place / entry.path().filename()] = read_text_file(entry);
  }
}

Bundle read_bundle(const std::filesystem::path& file) {
  Bundle bundle = read_json_file(
      file, [](const nlohmann::json& stored) { return stored.get<Bundle>(); }, format_with_slice);
  bool is_sound = std::ranges::all_of(bundle.units, is_of_the_package);
  for (auto& [path, content] : bundle.files)
    is_sound = is_sound && stays_inside(path) && absl::Base64Unescape(std::exchange(content, {}), &content);
  if (!is_sound) throw UserError(fmt::format("{} is damaged: copy it again", file.string()));
  return bundle;
}

void write_bundle(const std::filesystem::path& file, const Bundle& bundle, Sync sync) {
  Bundle stored = bundle;
  for (auto& [path, content] : stored.files) content = absl::Base64Escape(content);
  nlohmann::json json = stored;
  if (bundle.has_site_token()) json["format"] = format_with_slice;
  write_json_file(file, std::move(json), sync);
}

}  // namespace grove::admin
