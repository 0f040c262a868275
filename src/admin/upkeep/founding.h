#pragma once

#include <string>

#include "io/deploy/deployment.h"

// Empty replicas cannot tell whether they are the first or replace lost ones. A second log would acknowledge
// readings that the restore then discards, so they begin one only when the deployment's directory says so.
namespace grove::admin {

// `grove found`. Returns what was done. Throws UserError if the directory has known a log that is now gone.
std::string found_log(const Deployment& deployment);

enum class MayFound : bool { no, if_first };

// Replicas that have just been started for the first time need a moment to answer, which may be seconds on a
// slow disk. Returns at once unless the directory may found their log.
void await_new_replicas(const Deployment& deployment);

// Returns a line for the operator if the replicas may lack a log. They are the first if all are empty, and
// the directory has its founder's mark.
std::string review_founding(const Deployment& deployment, MayFound may_found);

// Records that the replicas have a log, if they do. Another copy of the directory may have founded it.
void note_log(const Deployment& deployment);

}  // namespace grove::admin
