#pragma once

#include <string>
#include <vector>

#include "nodes/api/query.h"
#include "nodes/api/streams.h"

namespace grove {

// Writes the results of one query as server-sent events.
class EventWriter {
 public:
  // Throws UserError if the query does not suit the campus.
  EventWriter(const Backend& backend, Query query, View view);

  void write(Stream& stream, bool follows);

 private:
  // These return false once the stream must close.
  bool write_all(Stream& stream, bool follows);
  bool write_what_exists(Stream& stream);
  bool write_final(Stream& stream);
  bool write_overdue(Stream& stream);
  // With `moves_on`, the item will not come again.
  bool write_item(Stream& stream, const Item& item, bool moves_on);
  bool flush(Stream& stream);

  // Calls list(), and again whenever retention has passed a start that may move.
  template <class List>
  void outrun_retention(List list);
  std::chrono::milliseconds ripening_time() const;
  void add_header();
  void add_progress();

  const Backend& backend_;
  Query query_;  // Its rounds start where the final results go on.
  View view_;
  Listing listing_;
  RowWriter rows_;
  std::string out_;
  bool is_open_ = true;
  bool is_inside_event_ = false;  // A heartbeat must then wait.

  Stream::Clock::time_point last_progress_;
  Stream::Clock::time_point last_tick_;
  LogIndex seen_index_ = 0;
  std::vector<RoundRange> ripening_;  // Changed before the last tick, and to be sent at the next if open.
};

}  // namespace grove
