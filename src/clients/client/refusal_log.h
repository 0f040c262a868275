#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "base/units.h"
#include "io/net/descriptor.h"

namespace grove {

// Makes refusals outlast a power cut, since a refused row must never count. It is a write-ahead log for the
// SentRows of all segments with one feed token, so that a round costs one sync however many refuse it.
class RefusalLog {
 public:
  RefusalLog(const std::filesystem::path& folder, std::uint64_t feed_token);
  const std::filesystem::path& file() const { return file_; }

  // Those of earlier runs.
  std::vector<Round> take_rounds_of(std::uint64_t segment_token);
  void note(std::uint64_t segment_token, Round round) { unwritten_.push_back({segment_token, round}); }
  // Before a program hears of what was noted.
  void sync();

 private:
  struct Entry {
    std::uint64_t segment_token = 0;
    Round round = 0;
  };
  using RoundsByToken = std::map<std::uint64_t, std::vector<Round>>;

  RoundsByToken read() const;
  bool sync_sent_rows() const;

  std::filesystem::path file_;
  RoundsByToken earlier_ = read();
  std::vector<Entry> unwritten_;
  Descriptor out_;
};

}  // namespace grove
