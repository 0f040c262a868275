#include "nodes/api/streams.h"

#include <fmt/format.h>

#include "nodes/api/event_writer.h"
#include "nodes/api/reading.h"
#include "nodes/api/routes.h"
#include "nodes/api/sums_frame.h"

namespace grove {
namespace {

bool send_table(Stream& stream, const RoundTable& table, Bytes& frame) {
  frame.clear();
  append_sums_frame(table, frame);
  return stream.send(as_text(frame));
}

void write_notices(Stream& stream, View view) {
  Bytes frame;
  while (send_table(stream, {.rounds = {view.final_below, view.final_below}}, frame) && stream.wait(view)) {
  }
}

// Finality jumps when a source has caught up, and a stream keeps its largest table for as long as it lives.
Round most_rounds_for_follower(const View& view) {
  constexpr Round cells = 4096;
  constexpr Round least_rounds = 256;  // Wide tables are short already.
  return std::max(least_rounds, cells / std::max<Round>(1, view.campus().series.size()));
}

void write_sums(Stream& stream, const RoundReader& reader, View view, RoundRange rest) {
  RoundTable table;
  Bytes frame;
  stream.attend(view, [&] {
    if (!send_table(stream, {.rounds = {rest.first, rest.first}}, frame)) throw Cancelled();
  });
  Round most_rounds = no_round;  // What was final at the start is read in the largest steps.
  do {
    RoundRange ready = overlap(rest, {0, view.final_below});
    do {
      if (!ready.empty()) ready.first = reader.catalog().next_occupied(ready);
      reader.read_some(view, {ready.first, ready.first + std::min(ready.size(), most_rounds)}, table);
      if (!send_table(stream, table, frame)) return;
      rest.first = ready.first = table.rounds.end;
    } while (!ready.empty());
    most_rounds = most_rounds_for_follower(view);
  } while (!rest.empty() && stream.wait(view));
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
  View next = backend_.catalog().wait_for_final(final_below, std::chrono::microseconds(patience).count());
  if (cancellation_.stop_requested() || next.final_below < final_below) return false;
  if (next.final_below == final_below) {
    if (!backend_.host.read_barrier(Backend::barrier_timeout)) return false;
    next = backend_.catalog().view();
  }
  next.pace = view.pace;
  view = std::move(next);
  return true;
}

void Streams::open(const Backend& backend, const HttpRequest& request, const char* content_type,
                   std::function<void(Stream&)> write, HttpResponse& response) {
  const auto place = std::make_shared<Quota::Share>(places_);
  if (!place->try_take(1))
    throw HttpError(503, fmt::format("this replica already serves {} streams", max_streams));
  response.set_header("Content-Type", content_type);
  response.stream = [&backend, place, cancellation = request.cancellation,
                     write = std::move(write)](const HttpResponse::Sink& sink) {
    Stream stream(backend, sink, cancellation);
    write(stream);
  };
}

void Streams::events(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  View view = backend.current_view();
  Pace pace(backend.store.turns(), request.cancellation);
  view.pace = &pace;
  view.step();
  const Query query(request, backend.store, view, {"follow"});
  if (query.format == Format::packed) throw UserError("events are text: ask /v1/results for packed rows");
  const bool follows = flag_parameter(request, "follow", true);
  const auto writer = std::make_shared<EventWriter>(backend, query, view);
  open(
      backend, request, "text/event-stream", [=](Stream& stream) { writer->write(stream, follows); },
      response);
}

void Streams::sums(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  allow_only(request, {"from", "to", "notices", "legend"});
  const View view = backend.current_view();
  if (flag_parameter(request, "legend", false)) {
    const Reading reading(backend, request);
    return response.set_content(sums_legend(reading.view().campus()), routes::json_type);
  }
  if (flag_parameter(request, "notices", false)) {
    open(
        backend, request, routes::binary_type, [view](Stream& stream) { write_notices(stream, view); },
        response);
    return;
  }
  const RoundRange rounds = rounds_of(request, view.first_round, view);
  const RoundReader& reader = backend.store.reader();
  open(
      backend, request, routes::binary_type,
      [=, &reader](Stream& stream) { write_sums(stream, reader, view, rounds); }, response);
}

}  // namespace grove
