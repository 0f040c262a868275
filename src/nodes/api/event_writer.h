#pragma once

#include <string>

#include "nodes/api/query.h"
#include "nodes/api/streams.h"
#include "results/complete_cursor.h"
#include "results/stream_record.h"

namespace grove {

// If so, the interval starts again.
bool has_passed(std::chrono::milliseconds interval, Stream::Clock::time_point& since);

// Writes the results of one query as server-sent events. A subclass says which rows come when.
class EventWriter {
 public:
  virtual ~EventWriter() = default;

  std::size_t series_count() const { return rows_.selection().series().size(); }
  void write(Stream& stream);

 protected:
  // Throws UserError if the query does not suit the campus.
  EventWriter(const Backend& backend, Query query, View view);

  // Returns at the query's end.
  virtual void write_rows() = 0;
  // An event's lines with which a reader goes on after what was written.
  virtual std::string position() = 0;

  // Adds the item's rows to the open event, or to a new one with these first lines. position() must be past
  // them.
  void add_rows(std::string_view opening, const Item& item);
  // Does nothing if none is open.
  void end_event();
  // Other events.
  void add_event(std::string_view name, std::string_view data);

  // These throw Cancelled once the stream must close.
  void flush_if_full();
  // Takes a newer view. Returns true if the selection is new.
  bool wait(std::chrono::milliseconds patience);

  // For a stream that follows, once its start is settled. Throws UserError.
  void begin_record();
  // Whether a restore may have changed rows that it has sent.
  bool is_in_doubt() const { return record_ && record_->history() != view_.timeline->history; }
  // Ends the doubt once those rows are complete again. Throws UserError if they differ. It leaves the listing
  // and the writer narrowed.
  void check_sent(std::span<const CompleteCursor::Batch> sent);

  const Backend& backend_;
  Query query_;
  View view_;
  Listing listing_;
  RowWriter rows_;
  std::optional<StreamRecord> record_;

 private:
  void flush();
  void add_progress();
  void add_failure(const std::exception& error, bool is_lasting);
  Round first_in_doubt() const;
  void set_borders();

  Stream* stream_ = nullptr;
  std::string out_;
  bool is_event_open_ = false;
  bool is_partly_sent_ = false;  // The last flush was in the middle of an item.
  bool is_inside_item_ = false;  // A heartbeat must then wait.
  Stream::Clock::time_point last_progress_;
};

}  // namespace grove
