#pragma once

#include "io/deploy/deployment.h"

// A machine that replaces a lost replica cannot tell that it is not the first. If it began a log, the restore
// would discard all that this had saved. So the marks of founders leave a deployment's directory and its
// bundles once they have been used.
namespace grove::admin {

bool is_founded(const Deployment& deployment);

// Call it with the directory's lock, once the deployment is known to have run. No bundle becomes due by it.
void note_founded(const Deployment& deployment);
// The same for a command that only reads. It waits for no lock, and only warns of a failure.
void try_to_note_founded(const Deployment& deployment);

// Whether `grove install --dir` has installed every bundle that has a mark, and there is one.
bool has_installed_founders(const Deployment& deployment);

}  // namespace grove::admin
