#include "admin/provision/campus_input.h"

#include <fmt/format.h>

#include <set>

#include "base/errors.h"
#include "model/campus/campus_file.h"
#include "model/campus/numbering.h"

namespace grove::admin {
namespace {

// The unknown fields of the file that the deployment runs, each with a warning. No stricter reading of that
// file may keep it from starting.
std::set<std::string, std::less<>> fields_already_ignored(std::string_view stored_text,
                                                          const std::filesystem::path& stored_file) {
  std::set<std::string, std::less<>> fields;
  const auto warn = [&](std::string_view message) {
    fmt::print(stderr, "grove: warning: {}: {}\n", stored_file.string(), message);
  };
  try {
    read_campus_file(stored_text, [&](std::string_view field, const std::string& message) {
      if (fields.emplace(field).second) warn(message);
    });
  } catch (const UserError& error) {
    warn(error.what());
  }
  return fields;
}

}  // namespace

CampusInput read_campus_input(const std::filesystem::path& file) {
  std::string text = read_campus_text(file);
  Campus campus = load_campus(file, text);
  require_storable(campus);
  return {std::move(text), std::move(campus)};
}

CampusInput campus_to_run(const Deployment& deployment, const std::filesystem::path& file) {
  if (!deployment.exists()) return read_campus_input(file);
  const std::string text = read_campus_text(file);
  CampusInput stored{deployment.campus_text(), deployment.campus()};
  const auto ignored = fields_already_ignored(stored.text, deployment.campus_text_file());
  const auto refuse_if_new = [&](std::string_view field, const std::string& message) {
    if (!ignored.contains(field)) refuse_unknown_field(field, message);
  };
  if (text == stored.text ||
      !differs_but_for_version(stored.campus,
                               apply_edit(stored.campus, load_campus(file, text, refuse_if_new))))
    return stored;
  throw UserError(
      fmt::format("{0} runs another campus. Start it with {1}, then change it with `grove apply`; or "
                  "use a new directory",
                  deployment.dir().string(), deployment.campus_text_file().string()));
}

bool differs_but_for_version(const Campus& current, const Campus& next) {
  if (next.sensors.size() != current.sensors.size()) return true;
  Campus same_version = next;
  same_version.version = current.version;
  return encode_numbered(same_version) != encode_numbered(current);
}

}  // namespace grove::admin
