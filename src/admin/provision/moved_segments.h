#pragma once

#include <map>
#include <set>

#include "io/deploy/deployment.h"
#include "nodes/api/api_client.h"

// A machine whose gateways have lost a segment gets no new key for it, and may still have its readings. So
// the directory remembers it until that key is replaced.
namespace grove::admin {

// Call it before the edit is committed.
void note_moved_segments(const Deployment& deployment, const Campus& current, const Campus& next);

// Throws UserError if new keys for these peers may shut out a gateway that has yet to hand over.
void require_moves_finished(const Deployment& deployment, const Campus& campus, const std::set<Peer>& peers);

// The names of those whose moves may be unfinished, by the machine that each has left.
std::map<std::string, std::vector<std::string>> moved_segments_by_host(const Deployment& deployment);

// Their former machines are shut out.
void forget_moved_segments(const Deployment& deployment, const std::set<Peer>& peers);

}  // namespace grove::admin
