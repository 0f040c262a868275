#include "gateway/inputs/line_writer.h"

#include <fmt/format.h>

#include "gateway/hosts/forwarding.h"

namespace grove::gateway {
namespace {

// A batch takes up to ten times the memory of its lines, so large bodies wait for their turns.
constexpr std::size_t small_body_bytes = std::size_t{64} << 10;
constexpr std::size_t max_bytes_in_batches = 2 * forwarding::max_body_bytes;

constexpr auto refusal_header = "X-Grove-Retry";

bool is_v3(const HttpRequest& request) { return request.path.starts_with("/api/v3/"); }

std::optional<std::int64_t> time_unit_ns(const HttpRequest& request) {
  const std::string_view precision = request.param("precision");
  return precision_ns(precision.empty() && is_v3(request) ? "auto" : precision);
}

void await_turn(const HttpRequest& request, Quota::Share& turn) {
  if (request.body.size() > small_body_bytes) turn.take(request.body.size(), {});
}

}  // namespace

LineWriter::LineWriter(HttpSettings settings, InputContext context)
    : settings_(std::move(settings)), context_(std::move(context)), batch_bytes_(max_bytes_in_batches) {}

// No 503 has a Retry-After. Client libraries would obey it in place of their back-off, and so use up their
// few retries at once.
void LineWriter::answer(const HttpRequest& request, HttpResponse& response, const RemoteClient& remote) try {
  if (!settings_.takes_writes) throw HttpError(503, "this gateway's primary runs without --influx");
  if (request.path != "/ready") return write(request, response, remote);
  const auto serves = [](Host& host) { return host.phase(Intake::now()) == Phase::serving; };
  if (!has_room() || !context_.intake.with_host(serves))
    throw HttpError(503, "this gateway takes no writes at present");
  response.set_content(R"({"status":"ready"})", "application/json");
} catch (const HttpError& error) {
  if (error.status == 503 && request.path != "/ready") note_refusal(request, response);
  throw;
}

void LineWriter::note_refusal(const HttpRequest& request, HttpResponse& response) {
  if (find_header(response.headers, refusal_header) || !time_unit_ns(request)) return;
  response.set_header(refusal_header, "awaited");
  if (request.body.empty()) {
    // A stop has cut it short, and every start awaits a first retry.
    if (request.cancellation.stop_requested()) return;
    return context_.intake.with_host([](Host& host) { host.refused_writes.note_refused_unread(unix_now()); });
  }
  Quota::Share turn(batch_bytes_);
  await_turn(request, turn);
  const std::shared_ptr<Edition> edition = present_edition();
  const Batch batch = parse(request, *edition);
  context_.intake.with_host([&](Host& host) { host.note_refused_write(batch); });
}

std::shared_ptr<LineWriter::Edition> LineWriter::present_edition() {
  const std::scoped_lock lock(edition_mutex_);
  const std::shared_ptr<const SensorTable> table = context_.table();
  if (!edition_ || edition_->table != table) edition_ = std::make_shared<Edition>(table);
  return edition_;
}

Batch LineWriter::parse(const HttpRequest& request, Edition& edition) const {
  thread_local KnownLines::Bookmark bookmark;  // Each connection has a thread of its own.
  Batch batch(*edition.table, unix_now());
  parse_lines(request.body, time_unit_ns(request).value_or(1), settings_.device_pattern, batch,
              &edition.lines, &bookmark);
  return batch;
}

SegmentNames LineWriter::segments_in(const HttpRequest& request) {
  Quota::Share turn(batch_bytes_);
  await_turn(request, turn);
  const std::shared_ptr<Edition> edition = present_edition();
  const Batch batch = parse(request, *edition);
  SegmentNames segments;
  for (const Batch::Offer& offer : batch.offers)
    segments.insert(edition->table->sensors()[offer.sensor].segment);
  return segments;
}

void LineWriter::write(const HttpRequest& request, HttpResponse& response, const RemoteClient& remote) {
  if (!time_unit_ns(request)) throw HttpError(400, "precision must be ns, us, ms, s, m, h or auto");
  Quota::Share turn(batch_bytes_);
  await_turn(request, turn);
  if (!has_room()) {
    throw HttpError(
        503, "the spool is full, or this gateway holds no lease: it is new, a standby, or handing over");
  }
  const std::shared_ptr<Edition> edition = present_edition();
  Batch batch = parse(request, *edition);
  batch.order_hold_ends_by_time();
  batch.can_be_resent = true;
  const bool has_broken_value = batch.refused_counts[static_cast<std::size_t>(Verdict::not_a_number)] > 0;
  if ((batch.malformed_count > 0 || has_broken_value) && is_v3(request) &&
      request.param("accept_partial") == "false") {
    throw HttpError(400, fmt::format("nothing was written: {}",
                                     batch.loss_count > 0 ? batch.first_loss : "a value is not a number"));
  }
  Refusals refusals;
  try {
    refusals = retries_.take(batch, request, response, remote);
  } catch (const MustComeAgain& reason) {
    throw HttpError(503, reason.what());
  } catch (const std::exception& error) {
    context_.fail(std::current_exception());
    throw HttpError(503, error.what());
  }
  response.status = 204;
  if (batch.loss_count + refusals.count == 0) return;
  // These words tell Telegraf that the rest was taken and that a retry would not help.
  throw HttpError(400, fmt::format("partial write: {} dropped={}",
                                   batch.loss_count > 0 ? batch.first_loss : refusals.first,
                                   batch.loss_count + refusals.count - refusals.kept_count));
}

}  // namespace grove::gateway
