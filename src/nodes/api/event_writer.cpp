#include "nodes/api/event_writer.h"

#include <fmt/compile.h>

#include <utility>

namespace grove {
namespace {

// A round is sent as provisional only if it is still open after one to two of these, so that a healthy campus
// does not send each twice. A replay at full speed takes longer to be final, and a window is in no hurry.
constexpr std::chrono::milliseconds live_ripening_time{30};
constexpr std::chrono::milliseconds slow_ripening_time{500};

// If so, the interval starts again.
bool has_passed(std::chrono::milliseconds interval, Stream::Clock::time_point& since) {
  const auto now = Stream::Clock::now();
  if (now - since < interval) return false;
  since = now;
  return true;
}

}  // namespace

EventWriter::EventWriter(const Backend& backend, Query query, View view)
    : backend_(backend),
      query_(std::move(query)),
      view_(std::move(view)),
      listing_(query_.listing(backend.store)),
      rows_(query_.writer(view_)) {
  listing_.narrow_to(rows_.selection());
  view_.pace = nullptr;  // The stream brings its own.
}

void EventWriter::write(Stream& stream, bool follows) {
  stream.attend(view_, [&] {
    if (is_inside_event_) return;
    add_progress();
    if (!flush(stream)) throw Cancelled();
  });
  try {
    if (write_all(stream, follows)) out_ += "event: end\ndata: \n\n";
  } catch (const Cancelled&) {
    throw;
  } catch (const std::exception& error) {
    // Not `error`, which browsers keep for the connection.
    out_ += fmt::format("event: failure\ndata: {}\n\n", printable(error.what()));
  }
  flush(stream);
}

template <class List>
void EventWriter::outrun_retention(List list) {
  while (true) {
    try {
      return list();
    } catch (const RoundsGone&) {
      view_.first_round = backend_.catalog().view().first_round;
      if (!query_.move_start_to_kept(view_)) throw;
    }
  }
}

bool EventWriter::write_all(Stream& stream, bool follows) {
  if (const std::string& hint = rows_.selection().hint(); !hint.empty())
    out_ += fmt::format("event: hint\ndata: {}\n\n", printable(hint));
  add_header();
  if (!follows) return write_what_exists(stream);
  query_.prepare_to_follow(listing_, view_);
  // All that is open now, without a look through the entries that brought it.
  seen_index_ = view_.applied;
  unite(ripening_, view_.open_rounds());
  last_tick_ = Stream::Clock::now();
  while (write_final(stream)) {
    if (query_.rounds.empty()) return true;
    if (!query_.only_final && has_passed(ripening_time(), last_tick_) && !write_overdue(stream)) return false;
    if (has_passed(Stream::heartbeat, last_progress_)) add_progress();
    const auto patience =
        query_.only_final ? Stream::heartbeat : std::min(Stream::heartbeat, ripening_time());
    if (!flush(stream) || !stream.wait(view_, patience)) return false;
    if (view_.timeline.get() != &rows_.timeline()) {
      view_.step();
      const bool is_edited = view_.timeline->campus != rows_.timeline().campus;
      rows_ = query_.writer(view_);
      listing_.narrow_to(rows_.selection());
      if (is_edited) add_header();
    }
  }
  return false;
}

bool EventWriter::write_what_exists(Stream& stream) {
  if (query_.horizon != no_round)
    out_ += fmt::format("event: to\ndata: {}\n\n", query_.pinned_end(listing_, view_));
  if (!write_final(stream) || query_.only_final) return is_open_;
  // Nothing comes twice here, so a reader can resume among the provisional results too.
  const auto write_once = [&](const Item& item) { return write_item(stream, item, true); };
  outrun_retention([&] { listing_.list_provisional(view_, query_.rounds, write_once, query_.horizon); });
  return is_open_;
}

bool EventWriter::write_final(Stream& stream) {
  const auto write_once = [&](const Item& item) { return write_item(stream, item, true); };
  outrun_retention([&] { query_.rounds.first = listing_.list_final(view_, query_.rounds, write_once); });
  return is_open_;
}

std::chrono::milliseconds EventWriter::ripening_time() const {
  const bool is_replay =
      backend_.store.rounds_per_s() * static_cast<double>(view_.timeline->period) > 2 * second;
  return is_replay || query_.window != 0 ? slow_ripening_time : live_ripening_time;
}

bool EventWriter::write_overdue(Stream& stream) {
  const RoundReader& reader = backend_.store.reader();
  const LogIndex seen_before = std::exchange(seen_index_, view_.applied);
  const std::vector<RoundRange> changed = std::exchange(ripening_, reader.changed_since(view_, seen_before));
  // A window waits until its last round has come.
  Round ended_below = no_round;
  if (query_.window != 0 && !changed.empty()) {
    const Round newest_end = reader.newest_end(view_);
    if (newest_end < query_.rounds.end)
      ended_below = listing_.window_of(view_, newest_end, query_.rounds).first;
  }
  std::vector<RoundRange> ripe;
  for (const RoundRange rounds : changed) {
    unite(ripening_, overlap(rounds, {ended_below, no_round}));
    const RoundRange ended = overlap(overlap(rounds, query_.rounds), {view_.final_below, ended_below});
    if (ended.empty()) continue;
    unite(ripe, {listing_.window_of(view_, ended.first, query_.rounds).first,
                 listing_.window_of(view_, ended.end - 1, query_.rounds).end});
  }
  const auto write_for_now = [&](const Item& item) { return write_item(stream, item, false); };
  for (const RoundRange rounds : ripe) {
    if (!is_open_) break;
    outrun_retention(
        [&] { listing_.list_provisional(view_, overlap(rounds, query_.rounds), write_for_now); });
  }
  return is_open_;
}

bool EventWriter::write_item(Stream& stream, const Item& item, bool moves_on) {
  view_.step();
  is_inside_event_ = true;
  const std::size_t start = out_.size();
  out_ += item.final ? "event: final\n" : "event: provisional\n";
  if (moves_on) {
    query_.rounds.first = item.closes_at;
    out_ += fmt::format(FMT_COMPILE("id: {}\n"), item.closes_at);
  }
  const auto send_part = [&] {
    if (!flush(stream)) throw Cancelled();
  };
  std::size_t row_count = 0;
  if (query_.as_array) {
    row_count = rows_.write(view_, item, "", ",", out_ += "data: [", send_part);
    out_.back() = ']';
    out_ += '\n';
  } else {
    row_count = rows_.write(view_, item, "data: ", "\n", out_, send_part);
  }
  out_ += '\n';
  if (row_count == 0) out_.resize(start);
  is_inside_event_ = false;
  return out_.size() < Stream::flush_bytes || flush(stream);
}

bool EventWriter::flush(Stream& stream) {
  is_open_ = is_open_ && stream.send(out_);
  out_.clear();
  return is_open_;
}

void EventWriter::add_header() {
  if (!rows_.header().empty()) out_ += fmt::format("event: header\ndata: {}\n\n", rows_.header());
}

void EventWriter::add_progress() {
  out_ += fmt::format("event: progress\nid: {}\ndata: {{\"final_below\": {}}}\n\n", query_.rounds.first,
                      view_.final_below);
}

}  // namespace grove
