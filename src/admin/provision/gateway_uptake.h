#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/campus/campus.h"
#include "nodes/api/api_client.h"

// What `grove apply` does about the gateways that have to take an edit up. `next` is an edit of `current`.
namespace grove::admin {

// Says which readings the edit would give up, because it replaces the id of a sensor that its gateway has yet
// to be granted. It first gives a running gateway a moment to get there.
std::optional<std::string> readings_given_up_by(ApiClient& api, const Campus& current, const Campus& next);

// Call it once the edit is committed. Waits until each running gateway whose sensors it changes uses it.
// Returns a sentence for the gateways that are away, and one for those that run and have not got it in time.
std::vector<std::string> await_gateways(ApiClient& api, const Campus& current, const Campus& next);

}  // namespace grove::admin
