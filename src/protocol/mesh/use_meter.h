#pragma once

#include <map>
#include <optional>

#include "protocol/mesh/link_set.h"
#include "protocol/mesh/loss_gauge.h"

namespace grove {

// Counts what a node sends on its links and gets from its segments, and decides when that is worth telling
// the leader. A steady load is told once, and a restless one twice a minute, so that thin links lose nothing
// by it. Only a leap, or a link that fills, is told at once.
class UseMeter {
 public:
  static constexpr Micros shortest_sample = 3 * second;
  static constexpr Micros mean_report_gap = 30 * second;
  static constexpr Micros reports_in_burst = 4;
  // Senders leave a few percent idle even with a backlog.
  static constexpr double full_load = 0.9;

  // For each read from a source.
  void count_segment(SegmentId segment, double mbps, std::size_t bytes, CodedItems readings);
  // Likewise. It asks the kernel only now and then.
  void count_losses(SegmentId segment, Channel& channel, Micros now);
  // All that is in use, if something has moved by a step since the last report. It needs no timer: probes
  // wake even an idle node every few seconds.
  std::optional<UseNews> report(NodeId self, LinkSet& links, Micros now);
  // For when the last report may have been lost, or has gone to an earlier leader.
  void repeat() { owes_report_ = true; }

 private:
  struct Counts {
    std::uint64_t wire = 0;
    std::uint64_t data = 0;
  };
  struct Sample {
    Counts counts;
    CodedItems coded;

    void add(const Sample& more);
    LinkUse use(std::uint32_t id, Micros span) const;
  };
  struct Gauge {
    double mbps = 0;
    Sample latest;
    Sample earlier;  // Those that could not be reported yet.
    LinkUse sampled;
    LinkUse reported;
    LossGauge losses;
  };
  struct LinkGauge : Gauge {
    ConnectionId connection = 0;
    Counts of_connection;  // When the present sample began.
  };

  void count_link(MeshLink& link, Micros now);
  // Ends the gauge's sample, and adds it to `in_use` unless it is idle.
  void sample(Gauge& gauge, std::uint32_t id, Micros span, Micros now, std::vector<LinkUse>& in_use);
  template <class Visit>
  void for_each_gauge(Visit visit);

  std::map<LinkId, LinkGauge> links_;
  std::map<SegmentId, Gauge> segments_;
  std::optional<Micros> sampled_at_;
  Micros earlier_span_ = 0;
  Micros allowed_at_ = std::numeric_limits<Micros>::min();
  bool owes_report_ = false;
  bool was_urgent_ = false;  // The last sample.
};

}  // namespace grove
