#include "io/deploy/wide_paths_file.h"

#include "io/deploy/json_file.h"

namespace grove {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

fs::path file_beside(const fs::path& settings_file) {
  return settings_file.parent_path() / "wide-links.json";
}

}  // namespace

WidePaths read_wide_paths(const fs::path& settings_file) {
  if (!exists(file_beside(settings_file))) return {};
  return read_json_file(file_beside(settings_file), [](const json& stored) {
    WidePaths paths;
    for (const json& path : stored.at("paths")) {
      const Peer peer{path.at("is_replica") ? Peer::Role::replica : Peer::Role::relay, path.at("name")};
      paths[peer] = {path.at("round_trip_us"), path.at("loss")};
    }
    return paths;
  });
}

void write_wide_paths(const fs::path& settings_file, const WidePaths& paths) {
  json stored = json::array();
  for (const auto& [peer, path] : paths) {
    stored.push_back({{"is_replica", peer.role == Peer::Role::replica},
                      {"name", peer.name},
                      {"round_trip_us", path.round_trip},
                      {"loss", path.loss}});
  }
  write_json_file(file_beside(settings_file), {{"paths", std::move(stored)}});
}

}  // namespace grove
