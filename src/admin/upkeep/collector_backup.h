#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "io/deploy/settings.h"

// Backups of a collector, given the replicas that are on this machine. Both return what was done, and
// throw UserError.
namespace grove {

// Copies the most advanced replica, into a new folder or an earlier backup. Of two replicas or more, that one
// holds every saved reading. If the only one here cannot show that it has caught up, the copy is made and an
// error says so.
std::string back_up_collector(std::span<const ReplicaSettings> replicas, const std::filesystem::path& backup);

// The replicas must be stopped. What they held is moved aside, not deleted. Unless forced, it refuses to
// close rounds that a gateway has been given. Unless it accepts the loss, it refuses a backup that is too old
// in its format for gateways to make it whole.
std::string restore_collector(std::span<const ReplicaSettings> replicas, const std::filesystem::path& backup,
                              bool is_forced, bool accepts_loss);

}  // namespace grove
