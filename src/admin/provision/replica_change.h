#pragma once

#include <optional>

#include "io/deploy/deployment.h"

namespace grove {
class ApiClient;
}

// The steps of `grove apply --replicas`. Each is safe to repeat, and throws UserError.
namespace grove::admin {

// The count that the deployment is to have.
unsigned replica_count_after(const Deployment& deployment, std::optional<unsigned> asked);

// Logs the wish, and returns once no replica past `count` votes, so that those can be stopped. New ones join
// by themselves once they run.
void begin_replica_change(ApiClient& api, unsigned count);

// Waits while replicas that have been started copy the others.
void await_replica_change(ApiClient& api, unsigned count);

// Whether replicas have yet to join.
bool replicas_are_changing(ApiClient& api, unsigned count);

}  // namespace grove::admin
