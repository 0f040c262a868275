#pragma once

#include <memory>

#include "base/errors.h"
#include "gateway/spool/spool.h"

namespace grove::gateway {

// A restore takes the collector's version back, and edits from an old directory count up from there.
bool follows_restore(const Campus& next, const Campus& own);
// Whether the collector's campus is sure to be newer than a host's own.
bool supersedes(const Campus& next, const Campus& own);

// The same slice, with the segments that only `other` has. The collector tells a machine nothing of a segment
// whose key it lacks.
std::shared_ptr<const Campus> with_segments_of(const Campus& campus, const Campus& other);

// After a restore, `grove apply` may pass through versions that have yet to bring a sensor back.
class CampusLacksSensor : public UserError {
 public:
  using UserError::UserError;
};

// What the journal is to have of this version: the segments of its leases too. It is the journal's own if
// that is the same. Throws CampusLacksSensor, or UserError if it numbers their sensors differently.
std::shared_ptr<const Campus> campus_for(const Spool& spool, std::shared_ptr<const Campus> next);
// Throws UserError if the two share neither their ids nor any sensor's name.
void refuse_foreign_spool(const Spool& spool, const Campus& campus);

}  // namespace grove::gateway
