#include "lab/load/load_seats.h"

#include <fmt/format.h>

#include "lab/load/offerer.h"
#include "protocol/seats/replaying_host.h"
#include "protocol/seats/sensors_digest.h"

namespace grove::load {

LoadSeats::LoadSeats(gateway::Spool& spool, const Lane& lane)
    : spool_(spool), segment_(lane.segment), journal_(fresh_token()) {
  SensorSet sensors;
  for (const LoadSensor& sensor : lane.sensors) sensors.append(sensor.id);
  spool.set_wanted(segment_, sensors);
}

bool LoadSeats::has_left() const {
  return lease_ != nullptr && lease_->terms().delivered_in && told_ == account().serial;
}

void LoadSeats::tend(ReportLine& line) {
  for (const ReportLine::Reply& reply : line.take_replies()) hear(reply.answer);
  const std::uint64_t serial = account().serial;
  line.stay_connected(told_ != serial);
  if (told_ == serial || account().durable_serial != serial || std::exchange(asked_, serial) == serial)
    return;
  if (!has_journal_)
    return line.ask(
        0,
        {segment_, HostReport{.proposal = journal_, .sensors_digest = journal_, .host = {replaying_host}}});
  SeatReport report{journal_,
                    pass(),
                    serial,
                    account().wanted,
                    sensors_digest(*spool_.campus(), account().wanted),
                    spool_.collector()->clock.origin_unix};
  if (lease_ != nullptr && !lease_->terms().delivered_in) report.leases.push_back(lease_->terms().lease);
  line.ask(serial, {segment_, std::move(report)});
}

void LoadSeats::hear(const GatewayAnswer& answer) {
  history_ = answer.news.history;
  if (!spool_.collector()) spool_.set_collector({answer.news.founded_unix, answer.news.clock});
  const auto* const seats = std::get_if<SeatAnswer>(&answer.content);
  if (!std::exchange(has_journal_, true) || (seats != nullptr && !seats->is_taken)) return ask_again();
  if (seats == nullptr || seats->serial != account().serial) return;
  if (lease_ != nullptr) {
    told_ = seats->serial;
    is_known_ = true;
  } else if (!seats->held.empty()) {
    throw UserError(fmt::format("the cluster turned away a source of {}: {}",
                                spool_.campus()->segments[segment_].name, to_string(Verdict::held)));
  } else if (const std::optional<SeatOffer>& offer = seats->offer) {
    lease_ = &spool_.set_terms(
        {segment_,
         {fresh_token(), offer->order, sensors_digest(*spool_.campus(), account().wanted), offer->seats}});
  } else {
    ask_again();
  }
}

void LoadSeats::close(Round end) {
  gateway::LeaseTerms terms = lease_->terms();
  terms.lease.rows_end =
      std::max({end, lease_->progress().passed_below, lease_->rows().end_before(no_round)});
  std::exchange(terms.lease.seats, {}).for_each([&](SensorId id, Seat seat) {
    seat.rounds.end = std::max(seat.rounds.first, end);
    terms.lease.seats.append(id, seat);
  });
  terms.is_closed = true;
  spool_.set_terms(terms);
  spool_.set_wanted(segment_, {});
}

void LoadSeats::mark_delivered() {
  gateway::LeaseTerms terms = lease_->terms();
  terms.delivered_in = history_;
  spool_.set_terms(terms);
}

}  // namespace grove::load
