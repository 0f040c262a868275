#pragma once

#include "nodes/api/event_writer.h"

namespace grove {

// An event for each round or window: a final one once and in order, and a provisional one as it changes.
class RoundEvents : public EventWriter {
 public:
  RoundEvents(const Backend& backend, Query query, View view, bool follows)
      : EventWriter(backend, std::move(query), std::move(view)), follows_(follows) {}

 private:
  void write_rows() override;
  // The query's rounds start where the final results go on.
  std::string position() override { return std::to_string(query_.rounds.first); }

  void follow();
  void write_what_exists();
  void write_final();
  void write_overdue();
  // With `moves_on`, the item will not come again.
  Listing::Visit item_writer(bool moves_on);
  std::chrono::milliseconds ripening_time() const;

  bool follows_;
  LogIndex seen_index_ = 0;
  RoundSet ripening_;  // Changed before the last tick, and to be sent at the next if open.
};

}  // namespace grove
