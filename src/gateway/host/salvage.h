#pragma once

#include "gateway/admission/sealer.h"
#include "gateway/spool/spool.h"

namespace grove::gateway {

// The acknowledged readings that this spool does not know to be saved, for a copy that will never lead.
UndeliveredReadings unsaved_readings(Spool spool, Instant now);

}  // namespace grove::gateway
