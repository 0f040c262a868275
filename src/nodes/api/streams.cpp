#include "nodes/api/streams.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "io/http/access_check.h"
#include "nodes/api/complete_events.h"
#include "nodes/api/reading.h"
#include "nodes/api/round_events.h"
#include "nodes/api/routes.h"
#include "nodes/api/sums_frame.h"
#include "results/sums_listing.h"

namespace grove {
namespace {

// A frame of no rounds, which tells the reader how far the stream has come.
bool send_position(Stream& stream, Round round) {
  Bytes bytes;
  append_sums_frame({round, round}, {0, 0, PackedSums::narrowest}, 0, bytes);
  return stream.send(as_text(bytes));
}

void write_notices(Stream& stream, View view) {
  while (send_position(stream, view.final_below) && stream.wait(view)) {
  }
}

void write_sums(Stream& stream, SumsListing listing, View view, RoundRange rest) {
  // A frame of this size stays in the cache of the reader that unpacks it.
  constexpr std::size_t frame_cells = 1 << 14;
  const auto move_to = [&](Round round) {
    if (!send_position(stream, round)) throw Cancelled();
    rest.first = round;
  };
  Bytes bytes;
  const auto send_rows = [&](RoundRange rounds, const PackedSums& table, std::size_t first_row) {
    const Round frame_rounds = 1 + frame_cells / (table.column_count() + 1);
    for (Round first = rounds.first; first < rounds.end; first = rest.first) {
      view.step();
      const RoundRange frame{first, std::min(rounds.end, first + frame_rounds)};
      bytes.clear();
      append_sums_frame(frame, table, first_row + (first - rounds.first), bytes);
      if (!stream.send(as_text(bytes))) throw Cancelled();
      rest.first = frame.end;
    }
  };
  stream.attend(view, [&] { move_to(rest.first); });
  do {
    const Round before = rest.first;
    const Round end = listing.list_final(view, rest, send_rows);
    if (rest.first == before || rest.first != end) move_to(end);
  } while (!rest.empty() && stream.wait(view));
}

// If a page fails, the reader sees a broken answer, and never a short one that looks whole.
void write_pages(Stream& stream, const Backend& backend, HttpRequest request, routes::ResultsPage page) {
  std::erase_if(request.headers, [](const auto& one) {
    return absl::EqualsIgnoreCase(one.first, "Last-Event-ID") ||
           absl::EqualsIgnoreCase(one.first, "Cache-Control");
  });
  const auto set = [&](const char* name, Round round) {
    request.params.erase(name);
    if (round != no_round) request.params.emplace(name, std::to_string(round));
  };
  const std::string header = page.header;
  while (!page.rest.empty()) {
    set("from", page.rest.first);
    set("to", page.rest.end);
    HttpResponse next;
    backend.require_current();
    page = routes::results_page(backend, request, next);
    if (page.header != header) throw UserError("an edit has changed the columns");
    if (!stream.send(std::string_view(next.body).substr(header.empty() ? 0 : header.size() + 1))) return;
  }
}

}  // namespace

void Stream::attend(View& view, std::function<void()> speak) {
  view.pace = &pace_;
  speak_ = std::move(speak);
}

bool Stream::send(std::string_view bytes) {
  pace_.rest();
  if (!bytes.empty()) last_sent_ = Clock::now();
  return sink_(bytes);
}

bool Stream::wait(View& view, std::chrono::milliseconds patience) {
  pace_.rest();
  const Round final_below = view.final_below;
  View next = backend_.store.wait_for_final(final_below, std::chrono::microseconds(patience).count());
  if (cancellation_.stop_requested() || next.final_below < final_below) return false;
  // The barrier also brings completeness up to date, which only a new entry can change.
  if (next.final_below == final_below &&
      (next.applied != proved_through_ || Clock::now() - proved_at_ >= heartbeat / 2)) {
    proved_at_ = Clock::now();
    proved_through_ = next.applied;
    if (!backend_.host.read_barrier(Backend::barrier_timeout)) return false;
    next = backend_.store.view();
  }
  next.pace = view.pace;
  next.visible = view.visible;
  next.hidden = view.hidden;
  view = std::move(next);
  return true;
}

void Streams::open(const Backend& backend, const HttpRequest& request, const char* content_type,
                   std::function<void(Stream&)> write, HttpResponse& response, bool is_narrow) {
  const auto place = std::make_shared<Quota::Share>(is_narrow ? narrow_places_ : places_);
  if (!place->try_take_for(limited_token_of(request), 1)) {
    throw HttpError(503, request.limit ? "this replica has no more streams for this token"
                                       : fmt::format("this replica already serves {} streams",
                                                     is_narrow ? max_narrow_streams : max_streams));
  }
  if (content_type != nullptr) response.set_header("Content-Type", content_type);
  response.stream = [&backend, place, cancellation = request.cancellation,
                     write = std::move(write)](const HttpResponse::Sink& sink) {
    Stream stream(backend, sink, cancellation);
    write(stream);
  };
}

void Streams::results(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  if (routes::give_kept_page(backend, backend.current_view(), request, response)) return;
  const routes::ResultsPage page = routes::results_page(backend, request, response);
  if (page.rest.empty()) return;
  const std::string_view format = request.param("format");
  if (request.params.contains("limit") || format.empty() || format == "json" || format == "packed") {
    response.set_header("Grove-Next-From", std::to_string(page.rest.first));
    if (page.rest.end != no_round) response.set_header("Grove-Next-To", std::to_string(page.rest.end));
    return;
  }
  const auto first_page = std::make_shared<std::string>(std::exchange(response.body, {}));
  open(
      backend, request, nullptr,
      [=, &backend](Stream& stream) {
        if (stream.send(std::exchange(*first_page, {}))) write_pages(stream, backend, request, page);
      },
      response);
}

void Streams::events(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  View view = backend.current_view();
  Pace pace(backend.store.turns(), request.cancellation);
  view.pace = &pace;
  view.step();
  keep_to_limit(view, request.limit.get());
  const Query query(request, view, {"follow"});
  if (query.format == Format::packed) throw UserError("events are text: ask /v1/results for packed rows");
  std::shared_ptr<EventWriter> writer;
  if (follows_complete_rows(request)) {
    writer = std::make_shared<CompleteEvents>(backend, query, view);
  } else {
    writer = std::make_shared<RoundEvents>(backend, query, view, flag_parameter(request, "follow", true));
  }
  const bool is_narrow =
      (!query.filter.tags.empty() || query.filter.limit) && writer->series_count() <= max_narrow_series;
  open(
      backend, request, "text/event-stream", [=](Stream& stream) { writer->write(stream); }, response,
      is_narrow);
}

void Streams::sums(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  allow_only(request, {"from", "to", "notices", "legend"});
  const View view = backend.current_view();
  if (flag_parameter(request, "legend", false)) {
    const Reading reading(backend, request, {});
    return response.set_content(sums_legend(reading.view().campus()), routes::json_type);
  }
  if (flag_parameter(request, "notices", false)) {
    open(
        backend, request, routes::binary_type,
        [&backend](Stream& stream) { write_notices(stream, backend.store.view()); }, response);
    return;
  }
  const RoundRange rounds = rounds_of(request, view.first_round);
  Listing(0).require_start(view, rounds);
  const SumsListing listing(backend.room.spare_bytes);
  // A view that the stream kept would keep old files from being freed.
  const auto first_view = std::make_shared<View>(view);
  open(
      backend, request, routes::binary_type,
      [=](Stream& stream) { write_sums(stream, listing, std::move(*first_view), rounds); }, response);
}

}  // namespace grove
