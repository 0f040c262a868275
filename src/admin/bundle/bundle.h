#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "io/deploy/deployment.h"
#include "io/deploy/files.h"

namespace grove::admin {

// One of the package's systemd units, such as grove-relay@f1.
struct Unit {
  std::string program;  // "collector", "relay" or "gateway".
  std::string instance;
  // What a reload cannot change, or may fail to without a word.
  std::string address;                 // A replica's, a relay's port, or a gateway's --copy-address.
  std::vector<std::string> arguments;  // A gateway's.

  std::string name() const { return "grove-" + program + "@" + instance; }
  bool operator==(const Unit&) const = default;
};

// All that one machine needs.
struct Bundle {
  std::string host;
  std::uint32_t campus_version =
      0;  // At least that of the campus, and higher than in any bundle with older secrets.
  std::vector<Unit> units;
  std::map<std::string, std::string> files;  // By their paths below /var/lib/grove.

  bool has_site_token() const { return files.contains(site_token_path); }
};

// A bundle has this file if the replica is to back up each day. It names the folder.
inline std::string backup_folder_file(const std::string& replica) {
  return "replicas/" + replica + "/backup-folder";
}

// Adds the files that lie directly in the folder, below `place`.
void add_folder(Bundle& bundle, const std::filesystem::path& folder, const std::filesystem::path& place);

// A name as both systemd and a folder can hold it. Plain names stay as they are.
std::string instance_for(std::string_view name);

// Throws UserError if it is damaged.
Bundle read_bundle(const std::filesystem::path& file);
void write_bundle(const std::filesystem::path& file, const Bundle& bundle, Sync sync = Sync::no);

}  // namespace grove::admin
