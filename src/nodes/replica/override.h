#pragma once

#include <filesystem>

#include "io/deploy/settings.h"
#include "protocol/consensus/log_storage.h"

namespace grove {

// Relays ignore a leader whose term is lower than one they have seen, and after a restore or an override
// nobody may know what that was. Terms grow by far less than one a second, so this is the Unix time.
Term term_above_any_earlier();

// Tells a replica to go on although saved readings may be lost. One of several must be running and
// waiting for a peer. A lone replica must be stopped, and loses the damaged tail of its log.
// Returns what was done. Throws UserError.
std::string override_replica(const ReplicaSettings& replica);

// For the replica: whether override_replica has asked since the last call.
bool take_override_request(const std::filesystem::path& data_dir);

}  // namespace grove
