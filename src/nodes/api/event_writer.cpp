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
    if (is_in_doubt() && first_in_doubt() < query_.rounds.first) {
      add_event("hint",
                fmt::format("A restore took the results back to round {}. This stream will end if its rows "
                            "from there come out differently.",
                            first_in_doubt()));
    }
    write_rows();
    if (!rows_.hint().empty()) add_event("hint", rows_.hint());
    add_event("end", "");
  } catch (const Cancelled&) {
    return;
  } catch (const store::DamagedBlock& error) {
    add_failure(error, /*is_lasting=*/false);
  } catch (const store::RoundsDropped& error) {
    add_failure(error, /*is_lasting=*/false);
  } catch (const UserError& error) {
    add_failure(error, /*is_lasting=*/true);
  } catch (const std::exception& error) {
    add_failure(error, /*is_lasting=*/false);
  }
  flush();
}

// It is not called `error`, which browsers keep for the connection.
void EventWriter::add_failure(const std::exception& error, bool is_lasting) {
  if (is_inside_item_) throw std::runtime_error(error.what());
  end_event();
  out_ += fmt::format("event: failure\n{}data: {}\n\n", is_lasting ? "lasting: true\n" : "",
                      printable(error.what()));
}

void EventWriter::begin_record() {
  record_ = query_.record.empty() ? StreamRecord(view_.timeline->history, query_.rounds.first)
                                  : StreamRecord(query_.record);
  set_borders();
}

// Rows from before a tag's first value would be listed otherwise than they were sent.
void EventWriter::set_borders() {
  std::vector<Round> rounds = rows_.selection().regroupings(query_.filter);
  for (Round& round : rounds) round = listing_.window_of(view_, round, {0, no_round}).first;
  record_->set_borders(std::move(rounds));
}

Round EventWriter::first_in_doubt() const {
  return std::max(record_->check_start(0),
                  fork_from(record_->history(), view_.timeline->forks).value_or(Fork()).final_below);
}

void EventWriter::check_sent(std::span<const CompleteCursor::Batch> sent) {
  Round end = 0;
  for (const CompleteCursor::Batch& batch : sent) {
    if (batch.rounds.end <= first_in_doubt()) continue;
    if (batch.places.empty() && view_.final_below < batch.rounds.end) return;
    for (const std::uint32_t place : batch.places) {
      if (rows_.selection().groups()[place].complete_end(view_) < batch.rounds.end) return;
    }
    end = std::max(end, batch.rounds.end);
  }
  if (end == 0) return record_->enter(view_.timeline->history);
  const auto failure = [&](const char* verb) {
    return UserError(
        fmt::format("a restore {} rows that this stream has sent: drop those from round {} on, and start "
                    "again there",
                    verb, listing_.window_of(view_, first_in_doubt(), {record_->check_start(0), end}).first));
  };
  const Round first = record_->check_start(first_in_doubt());
  if (listing_.kept_start(view_, first) != first) throw failure("may have changed");
  rows_.selection().require_exact_from(first, end);
  StreamRecord rest = *record_;
  for (const CompleteCursor::Batch& batch : sent) {
    if (batch.places.empty()) continue;
    listing_.choose(rows_.selection(), batch.places);
    rows_.narrow_to(batch.places);
    listing_.list_complete(view_, intersection(batch.rounds, {first, end}), [&](const Item& item) {
      view_.step();
      rest.take_out(item.rounds.first, rows_.digest_of(item));
      return true;
    });
  }
  if (!rest.is_empty_from(first)) throw failure("has changed");
  record_->enter(view_.timeline->history);
}

void EventWriter::add_rows(std::string_view opening, const Item& item) {
  // A peak may need every round of thousands of series.
  if (rows_.has_meters()) view_.reuse.spare = &backend_.store.turns();
  rows_.prepare(view_, item);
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

void EventWriter::end_event() {
  if (!std::exchange(is_event_open_, false)) return;
  if (query_.as_array) out_.replace(out_.size() - 1, 1, "]\n");
  out_.append(position()) += '\n';
}

void EventWriter::add_event(std::string_view name, std::string_view data) {
  end_event();
  out_ += fmt::format("event: {}\ndata: {}\n\n", name, data);
}

void EventWriter::add_progress() {
  end_event();
  out_ += fmt::format("event: progress\n{}data: {{\"final_below\": {}}}\n\n", position(), view_.final_below);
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
  if (view_.timeline.get() == &rows_.timeline()) {
    rows_.selection().require_whole(view_, query_.rounds);
    return false;
  }
  view_.step();
  const bool is_edited = view_.timeline->campus != rows_.timeline().campus;
  keep_to_limit(view_, query_.filter.limit.get());
  rows_ = query_.writer(query_.selection(view_));
  if (is_edited && record_) set_borders();
  if (is_edited && !rows_.header().empty()) add_event("header", rows_.header());
  return true;
}

}  // namespace grove
