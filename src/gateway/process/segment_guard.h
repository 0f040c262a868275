#pragma once

#include <mutex>

#include "gateway/hosts/host_network.h"
#include "gateway/process/spool_folder.h"
#include "io/deploy/deployment.h"
#include "protocol/wire/trouble.h"

namespace grove::gateway {

// Decides when a journal gains a segment: once every host that gets a copy has proved that segment's key.
// From then on the network lets no readings pass to a host without it. See docs/dev/journal.md#keys.
// All but troubles() is for the journal's thread.
class SegmentGuard {
 public:
  // Keeps the references.
  SegmentGuard(const Deployment& deployment, SpoolFolder& folder, HostNetwork& network);

  // Call it with the host locked, before and after each poll of the journal.
  void exchange(Host& host);
  // Call it whenever the folder has saved another record.
  void follow_record();
  // Gains what may be gained. It stores the gained segments, so call it before the journal writes.
  void review(const journal::Journal* journal);

  std::vector<Trouble> troubles() const;

 private:
  std::optional<std::string> hindrance(const std::string& segment, const journal::Journal& journal) const;
  std::string describe(const journal::HostName& host) const;

  SpoolFolder& folder_;
  HostNetwork& network_;
  SegmentKeys& keys_;
  JournalId journal_ = 0;
  bool has_all_inputs_ = true;
  // What the segments were last worked out from.
  std::shared_ptr<const Campus> campus_;
  std::size_t leased_count_ = 0;
  // Versions of the keys.
  std::uint64_t stored_version_ = 0;
  std::uint64_t told_version_ = 0;
  SegmentNames awaited_;  // They are chosen, and not yet gained.

  mutable std::mutex mutex_;
  std::vector<Trouble> troubles_;
};

}  // namespace grove::gateway
