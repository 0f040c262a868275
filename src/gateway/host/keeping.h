#pragma once

#include "gateway/host/host.h"
#include "gateway/host/snapshots.h"

namespace grove::gateway {

// A restore needs all that was delivered after its backup, so a journal keeps that beyond its usual limits.
// The collector's answers tell how old the backups are: journal/keeping-for-a-restore.md.
class BackupWatch {
 public:
  // What to keep. `is_crowded` if a host's disk has little room left beside its copy. The times are the
  // host's steady clock.
  Unbacked review(const Host& host, bool is_crowded, std::uint64_t kept_bytes, Micros now);
  // Old records are kept only for want of a later backup, so it asks now and then whether there is one.
  void ask_for_news(Host& host, Micros now);

 private:
  Micros asked_at_ = -never;
  Micros shrunk_at_ = -never;
  std::uint64_t max_bytes_ = UINT64_MAX;
};

// Whether the present log has said what it has of every lease. Until then it may need any record.
bool has_compared_all_leases(const Admission& admission);

}  // namespace grove::gateway
