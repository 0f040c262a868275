#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "admin/provision/apply.h"

namespace grove::admin {

struct Rotation {
  std::vector<std::string> names;  // Of relays, replicas and segments.
  bool all_keys = false;
  bool authority = false;  // With all keys.
  std::vector<std::filesystem::path> token_files;
  bool is_forced = false;  // Even if that shuts out the former gateway of a segment that has moved.
};

// `grove rotate`. New keys are an edit of the campus, which shuts the old ones out, so they need the
// collector. A token that it replaces works until revoke_tokens().
std::vector<ChangedBundle> rotate(const Deployment& deployment, const Site& site, const Rotation& rotation);

// `grove revoke`. Throws UserError if no token has been replaced.
std::vector<ChangedBundle> revoke_tokens(const Deployment& deployment, const Site& site);

// Raises the generation of this peer's key above that of any key that it has been given.
void supersede_key(const Deployment& deployment, Campus& campus, const Peer& peer);

}  // namespace grove::admin
