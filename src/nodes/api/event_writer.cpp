#include "nodes/api/event_writer.h"

#include <fmt/format.h>

#include <utility>

namespace grove {

bool has_passed(std::chrono::milliseconds interval, Stream::Clock::time_point& since) {
  const auto now = Stream::Clock::now();
  if (now - since < interval) return false;
  since = now;
  return true;
}

EventWriter::EventWriter(const Backend& backend, Query query, View view)
    : backend_(backend),
      query_(std::move(query)),
      view_(std::move(view)),
      listing_(query_.listing(&backend.room.spare_bytes)),
      rows_(query_.writer(query_.selection(view_))) {
  view_.pace = nullptr;  // The stream brings its own.
}

void EventWriter::write(Stream& stream) {
  stream_ = &stream;
  stream.attend(view_, [&] {
    if (is_inside_item_) return;
    add_progress();
    flush();
  });
  try {
    if (const std::string& hint = rows_.selection().hint(); !hint.empty()) add_event("hint", printable(hint));
    if (!rows_.header().empty()) add_event("header", rows_.header());
    write_rows();
    add_event("end", "");
  } catch (const Cancelled&) {
    return;
  } catch (const std::exception& error) {
    if (is_inside_item_) throw;
    add_event("failure", printable(error.what()));  // Not `error`, which browsers keep for the connection.
  }
  flush();
}

void EventWriter::add_rows(std::string_view opening, const Item& item) {
  is_inside_item_ = true;
  const std::size_t start = out_.size();
  if (!is_event_open_) out_.append(opening).append(query_.as_array ? "data: [" : "");
  const auto send_part = [&] { flush(); };
  const std::size_t row_count = query_.as_array ? rows_.write(view_, item, "", ",", out_, send_part)
                                                : rows_.write(view_, item, "data: ", "\n", out_, send_part);
  if (row_count == 0) out_.resize(start);
  is_event_open_ |= row_count != 0;
  is_inside_item_ = false;
}

void EventWriter::end_event(bool with_id) {
  if (!std::exchange(is_event_open_, false)) return;
  if (query_.as_array) out_.replace(out_.size() - 1, 1, "]\n");
  if (with_id) out_.append("id: ").append(position()) += '\n';
  out_ += '\n';
}

void EventWriter::add_event(std::string_view name, std::string_view data) {
  end_event();
  out_ += fmt::format("event: {}\ndata: {}\n\n", name, data);
}

void EventWriter::add_progress() {
  end_event();
  out_ += fmt::format("event: progress\nid: {}\ndata: {{\"final_below\": {}}}\n\n", position(),
                      view_.final_below);
}

void EventWriter::flush_if_full() {
  if (out_.size() < Stream::flush_bytes && !is_partly_sent_) return;
  end_event();
  flush();
}

void EventWriter::flush() {
  if (!stream_->send(out_)) throw Cancelled();
  out_.clear();
  is_partly_sent_ = is_inside_item_;
}

bool EventWriter::wait(std::chrono::milliseconds patience) {
  end_event();
  if (has_passed(Stream::heartbeat, last_progress_)) add_progress();
  flush();
  if (!stream_->wait(view_, patience)) throw Cancelled();
  query_.move_start_to_kept(view_);
  if (view_.timeline.get() == &rows_.timeline()) return false;
  view_.step();
  const bool is_edited = view_.timeline->campus != rows_.timeline().campus;
  keep_to_limit(view_, query_.filter.limit.get());
  rows_ = query_.writer(query_.selection(view_));
  if (is_edited && !rows_.header().empty()) add_event("header", rows_.header());
  return true;
}

}  // namespace grove
