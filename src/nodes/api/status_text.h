#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "nodes/api/api_client.h"

namespace grove {

struct ReplicaReport {
  std::string url;
  nlohmann::json status;  // Null if it did not answer.
};

// Asks them all at once. Throws ApiUnavailable if none answers.
std::vector<ReplicaReport> ask_each_replica(const ApiAddresses& addresses, bool with_map);

// The status of the leader of the highest term, or else of the replica that knows most.
const nlohmann::json& best_status(const std::vector<ReplicaReport>& reports);

// For a terminal.
std::string status_text(const std::vector<ReplicaReport>& reports,
                        const std::vector<std::string>& tied_gateways = {});

// A line for each site that is away.
std::string away_text(const std::vector<ReplicaReport>& reports);

}  // namespace grove
