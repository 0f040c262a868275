#pragma once

#include "gateway/host/salvage.h"

namespace grove::gateway {

// The readings in the sound records that damage has cut off from this copy, unless those show them to be
// saved. No fold gets past a lost record, so it reads only what names a reading.
Salvage readings_behind_damage(const journal::Copy& copy, journal::JournalDisk& disk);

}  // namespace grove::gateway
