#pragma once

#include <future>

#include "clients/gateway/spool/spool.h"
#include "clients/gateway/spool/spool_folder.h"
#include "lab/load/offerer.h"

namespace grove::load {

// A real spool for the segments of one worker, in a folder that goes with it.
class LoadSpool {
 public:
  LoadSpool(Workbench& bench, const std::filesystem::path& folder);
  LoadSpool(const LoadSpool&) = delete;
  LoadSpool& operator=(const LoadSpool&) = delete;
  ~LoadSpool();

  gateway::Spool& spool() { return spool_; }
  // It is woken whenever a change of the segment has become durable.
  void set_offerer(SegmentId segment, Offerer& offerer) { offerers_[segment] = &offerer; }
  void write_soon();

 private:
  void write();
  void end_write();

  EventLoop& loop_;
  std::filesystem::path folder_;
  gateway::SpoolFolder disk_;
  gateway::Spool spool_;
  std::map<SegmentId, Offerer*> offerers_;
  Timer timer_{loop_, [this] { write(); }};
  bool is_busy_ = false;  // A write is due or under way.
  std::future<void> writing_;
};

}  // namespace grove::load
