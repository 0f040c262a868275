#pragma once

#include <filesystem>

#include "io/deploy/settings.h"
#include "io/storage/log_repair.h"

namespace grove {

// Relays ignore a leader whose term is lower than one they have seen, and after a restore or an override
// nobody may know what that was. So this begins a history that is named by the Unix time, or follows that of
// a term that is known.
Term term_above_any_earlier(Term known = 0);

// Null if the replica has peers.
std::optional<storage::LoneReplica> as_lone_replica(const ReplicaSettings& replica);

// Tells a replica to go on although saved readings may be lost. One of several must be running and
// waiting for a peer. A lone replica must be stopped, and loses the damaged tail of its log.
// Returns what was done. Throws UserError.
std::string override_replica(const ReplicaSettings& replica);

// For the replica: whether override_replica has asked since the last call.
bool take_override_request(const std::filesystem::path& data_dir);

}  // namespace grove
