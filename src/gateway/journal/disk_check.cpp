#include "gateway/journal/disk_check.h"

#include "gateway/journal/timing.h"

namespace grove::journal {

void DiskCheck::review(TimeSpent syncs, const OtherHosts& others, Micros now) {
  if (!syncs_.follow(syncs, now)) return;
  const std::optional<Delays> own = syncs_.figure();
  bool has_peer = false;
  bool seems_slow = false;
  for (const auto& [host, other] : others) {
    if (!own || !other.can_share_copy() || !other.status()->syncs) continue;
    has_peer = true;
    seems_slow |= is_far_slower(*own, *other.status()->syncs, harmless_sync, is_slow_);
  }
  // Its long syncs may be why the connection has closed.
  if (!has_peer) seems_slow = is_slow_ && own->high > harmless_sync;
  if (seems_slow && !is_slow_) probation_.on_failure(now);
  if (seems_slow) seemed_slow_at_ = now;
  is_slow_ = seems_slow || (is_slow_ && now - seemed_slow_at_ < probation_.wait());
}

}  // namespace grove::journal
