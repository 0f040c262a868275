#pragma once

#include "nodes/api/event_writer.h"
#include "results/complete_cursor.h"

namespace grove {

// Each row once, as soon as it is complete, whatever other series wait for.
class CompleteEvents : public EventWriter {
 public:
  CompleteEvents(const Backend& backend, Query query, View view);

 private:
  void write_rows() override;
  std::string position() override;

  CompleteCursor first_cursor();
  void watch_groups();
  // By group, the end of its last complete round or window.
  std::vector<Round> complete_below() const;
  void pass_rounds_before_series();
  void pass_dropped_rounds();
  void write_batch();

  CompleteCursor cursor_;
  CompleteCursor::Batch
      batch_;  // Its groups have had the rounds before its first, which the cursor may not know.
};

}  // namespace grove
