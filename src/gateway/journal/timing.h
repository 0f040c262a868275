#pragma once

#include "base/units.h"

// These only start things: a wrong suspicion costs a failover, and never a record.
namespace grove::journal {

inline constexpr Micros tick = 250 * millisecond;
inline constexpr Micros status_interval = 500 * millisecond;
// A host is silent while it syncs, so this also bounds a hung disk.
inline constexpr Micros max_silence = 3 * second;
// For a member that does not follow. A restarted unit is back sooner, and then the roster stays.
inline constexpr Micros max_absence = 2 * second;
// For one that is connected, and has only a few syncs left to make.
inline constexpr Micros max_time_to_join = 6 * second;
// A reserve waits longer, so that a member which has only lost its way to the reserve asks the keeper first.
inline constexpr Micros reserves_patience = 3500 * millisecond;
inline constexpr Micros patience_without_inputs = 10 * second;
// A member that stops in order asks the keeper once, and signs the journal over if that is silent for so
// long.
inline constexpr Micros keepers_time_at_stop = second;
// It stays no longer than this for all of that.
inline constexpr Micros max_time_to_sign_over = 3 * second;
// A spare that is away for longer is struck off.
inline constexpr Micros spare_memory = 60 * second;
// After a patch that mended nothing. It may be large, and slow to try.
inline constexpr Micros patch_interval = 3 * second;
// A host whose syncs take no longer keeps its place however quick the other is, since it is the second copy.
inline constexpr Micros harmless_sync = 200 * millisecond;
// A slow host that takes no records syncs this often, to find out when it is well.
inline constexpr Micros trial_interval = 500 * millisecond;
inline constexpr Micros scrub_interval = 60 * second;
inline constexpr Micros urgent_request_interval = 500 * millisecond;
inline constexpr Micros calm_request_interval = 10 * second;

}  // namespace grove::journal
