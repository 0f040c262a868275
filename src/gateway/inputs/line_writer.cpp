#include "gateway/inputs/line_writer.h"

#include <fmt/format.h>

#include "gateway/hosts/forwarding.h"

namespace grove::gateway {
namespace {

// A batch takes up to ten times the memory of its lines, so large bodies wait for their turns.
constexpr std::size_t small_body_bytes = std::size_t{64} << 10;
constexpr std::size_t max_bytes_in_batches = 2 * forwarding::max_body_bytes;

bool is_v3(const HttpRequest& request) { return request.path.starts_with("/api/v3/"); }

std::int64_t time_unit_ns(const HttpRequest& request) {
  const std::string_view precision = request.param("precision");
  const std::optional<std::int64_t> unit =
      precision_ns(precision.empty() && is_v3(request) ? "auto" : precision);
  if (!unit) throw HttpError(400, "precision must be ns, us, ms, s, m, h or auto");
  return *unit;
}

void await_turn(const HttpRequest& request, Quota::Share& turn) {
  if (request.body.size() > small_body_bytes) turn.take(request.body.size(), {});
}

}  // namespace

LineWriter::LineWriter(HttpSettings settings, InputContext context)
    : settings_(std::move(settings)), context_(std::move(context)), batch_bytes_(max_bytes_in_batches) {}

void LineWriter::answer(const HttpRequest& request, HttpResponse& response, const RemoteClient& remote) {
  if (!settings_.takes_writes) throw HttpError(503, "this gateway's primary runs without --influx");
  if (request.path != "/ready") return write(request, response, remote);
  if (!has_room()) throw HttpError(503, "this gateway takes no writes at present");
  response.set_content(R"({"status":"ready"})", "application/json");
}

std::shared_ptr<LineWriter::Edition> LineWriter::present_edition() {
  const std::scoped_lock lock(edition_mutex_);
  const std::shared_ptr<const SensorTable> table = context_.table();
  if (!edition_ || edition_->table != table) edition_ = std::make_shared<Edition>(table);
  return edition_;
}

Batch LineWriter::parse(const HttpRequest& request, Edition& edition) const {
  Batch batch(*edition.table, unix_now());
  parse_lines(request.body, time_unit_ns(request), settings_.device_pattern, batch, &edition.lines);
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
  time_unit_ns(request);  // No retry would mend a wrong one.
  Quota::Share turn(batch_bytes_);
  await_turn(request, turn);
  if (!has_room()) {
    response.set_header("Retry-After", "1");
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
    response.set_header("Retry-After", "1");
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
