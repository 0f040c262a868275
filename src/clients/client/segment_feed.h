#pragma once

#include <string>
#include <vector>

#include "clients/client/awaited_readings.h"
#include "grove/client.h"
#include "io/net/tls_transport.h"
#include "protocol/source/source.h"

namespace grove {

// The part of a feed that lies on one segment: a source and its connection.
class SegmentFeed {
 public:
  using Report = decltype(FeedOptions::on_verdict);

  // `places` has the feed's index of each of config.sensors. `report` must outlive this.
  SegmentFeed(EventLoop& loop, NetworkSettings network, SourceConfig config, std::vector<std::size_t> places,
              const Report& report);

  // Takes this segment's part of the feed's row. Returns false if all of it was refused.
  bool submit(Round round, std::span<const std::uint64_t> feed_row);
  void skip_to(Round round);
  void say_goodbye();

  const Source& source() const { return source_; }
  const std::string& last_problem() const { return last_problem_; }

 private:
  void report(const VerdictRun& run);

  std::vector<std::size_t> places_;
  std::vector<SourceSensor> sensors_;
  const Report& report_;
  std::vector<std::uint64_t> row_;
  AwaitedReadings awaited_;
  std::string last_problem_;
  TlsTransport transport_;
  Source source_;
};

}  // namespace grove
