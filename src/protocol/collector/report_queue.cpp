#include "protocol/collector/report_queue.h"

namespace grove {
namespace {

// A report on seats also costs time for each sensor that it wants.
constexpr std::size_t most_sensors_per_entry = std::size_t{1} << 14;

}  // namespace

auto ReportQueue::asker_of(const GatewayRequest& request) -> Asker {
  if (const auto* const of_host = std::get_if<HostReport>(&request.report.content))
    return {0, 0, of_host->proposal, of_host->host.name};
  return {request.ticket.relay, request.ticket.life, request.ticket.serial, std::nullopt};
}

void ReportQueue::add(GatewayRequest request) {
  GatewayRequest*& place = places_[asker_of(request)];
  if (place == nullptr) place = &waiting_.emplace_back();
  if (request.number >= place->number) *place = std::move(request);
}

std::vector<GatewayRequest> ReportQueue::take_for_entry() {
  std::vector<GatewayRequest> taken;
  for (std::size_t sensors = 0;
       !waiting_.empty() && taken.size() < most_per_entry && sensors < most_sensors_per_entry;
       waiting_.pop_front()) {
    places_.erase(asker_of(waiting_.front()));
    if (const auto* const of_seats = std::get_if<SeatReport>(&waiting_.front().report.content))
      sensors += of_seats->wanted.size();
    taken.push_back(std::move(waiting_.front()));
  }
  return taken;
}

}  // namespace grove
