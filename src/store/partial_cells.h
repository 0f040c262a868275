#pragma once

#include "model/moments/partial.h"
#include "store/store.h"

namespace grove::store {

// Adds the records and extremes of a partial. Its waves are partials of their own.
void add_partial(Batch& batch, const Partial& partial);

}  // namespace grove::store
