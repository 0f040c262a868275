#include "nodes/api/streams.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "io/http/access_check.h"
#include "nodes/api/complete_events.h"
#include "nodes/api/reading.h"
#include "nodes/api/round_events.h"
#include "nodes/api/routes.h"
#include "nodes/api/sums_frame.h"

namespace grove {
namespace {

bool send_frame(Stream& stream, const SumsFrame& frame) {
  Bytes bytes;
  append_sums_frame(frame, bytes);
  return stream.send(as_text(bytes));
}

void write_notices(Stream& stream, View view) {
  while (send_frame(stream, {.rounds = {view.final_below, view.final_below}}) && stream.wait(view)) {
  }
}

// The item's row and those that follow it in its table without a gap, as far as they fit a frame.
SumsFrame frame_from(const Item& item) {
  constexpr std::size_t max_cells = 1 << 16;
  const store::Table& table = *item.table;
  RoundRange rounds = item.rounds;
  for (const RoundRange next : std::span(table.rows).subspan(item.row + 1)) {
    if (next.first != rounds.end || rounds.size() * table.column_count >= max_cells) break;
    rounds.end = next.end;
  }
  return {rounds, table.column_count, {table.sums(item.row).data(), rounds.size() * table.column_count}};
}

void write_sums(Stream& stream, Listing listing, View view, RoundRange rest) {
  const auto send = [&](const SumsFrame& frame) {
    if (!send_frame(stream, frame)) throw Cancelled();
    rest.first = frame.rounds.end;
  };
  stream.attend(view, [&] { send({.rounds = {rest.first, rest.first}}); });
  do {
    const Round before = rest.first;
    listing.choose(store::Columns::first(view.campus().series.size()));
    const Round end = listing.list_final(view, rest, [&](const Item& item) {
      if (item.rounds.first < rest.first) return true;
      view.step();
      send(frame_from(item));
      return true;
    });
    if (rest.first == before || rest.first != end) send({.rounds = {end, end}});
  } while (!rest.empty() && stream.wait(view));
}

// If a page fails, the reader sees a broken answer, and never a short one that looks whole.
void write_pages(Stream& stream, const Backend& backend, HttpRequest request, routes::ResultsPage page) {
  std::erase_if(request.headers,
                [](const auto& one) { return absl::EqualsIgnoreCase(one.first, "Last-Event-ID"); });
  const auto set = [&](const char* name, Round round) {
    request.params.erase(name);
    if (round != no_round) request.params.emplace(name, std::to_string(round));
  };
  const std::string header = page.header;
  while (!page.rest.empty()) {
    set("from", page.rest.first);
    set("to", page.rest.end);
    HttpResponse next;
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
  if (next.final_below == final_below) {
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
  const Listing listing(0, {}, &backend.room.spare_bytes);
  listing.require_start(view, rounds);
  // A view that the stream kept would keep old files from being freed.
  const auto first_view = std::make_shared<View>(view);
  open(
      backend, request, routes::binary_type,
      [=](Stream& stream) { write_sums(stream, listing, std::move(*first_view), rounds); }, response);
}

}  // namespace grove
