#pragma once

#include <future>

#include "gateway/journal/copy.h"
#include "gateway/journal_files/journal_files.h"
#include "gateway/spool/spool.h"
#include "lab/load/offerer.h"

namespace grove::load {

// A real spool for the segments of one worker, with one copy of its journal in a folder that goes with it.
class LoadSpool {
 public:
  LoadSpool(Workbench& bench, std::span<const Lane> lanes, const std::filesystem::path& folder);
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
  journal::JournalFiles disk_;
  journal::Copy copy_{disk_};
  gateway::Spool spool_;
  std::map<SegmentId, Offerer*> offerers_;
  Timer timer_{loop_, [this] { write(); }};
  bool is_busy_ = false;  // A write is due or under way.
  std::future<void> writing_;
};

}  // namespace grove::load
