#include "protocol/collector/campus_desk.h"

namespace grove {
namespace {

// A gateway that has no lease reports at least once a second, and one that has sends news with each lease.
constexpr Micros report_memory = 2 * second;
constexpr Micros news_memory = Trouble::repeat_period + 2 * second;

std::optional<JournalId> holder_of_open_seat(SensorId sensor, const Ledger& ledger) {
  const SeatBook::View view = ledger.seat_view();
  for (const auto& [key, account] : ledger.seats().accounts_in(view.campus.sensors[sensor].segment)) {
    for (const std::uint64_t token : account.leases) {
      const Seat* const seat = view.leases.find(token)->seating->seats.find(sensor);
      if (seat != nullptr && seat->is_open()) return key.journal;
    }
  }
  return std::nullopt;
}

// A seat from before a removal takes no later readings, so it follows only ids that have replaced each other.
// Another journal's seat takes none of the readings that this one gets.
std::optional<SensorId> seated_predecessor(SensorId sensor, JournalId journal, const Ledger& ledger) {
  const SeatBook::View view = ledger.seat_view();
  for (std::optional<SensorId> id = sensor; id;) {
    if (holder_of_open_seat(*id, ledger) == journal) return id;
    const SensorId later = *std::exchange(id, std::nullopt);
    view.namesakes.for_each(later, [&](SensorId other) {
      if (other < later && view.campus.sensors[other].retired_in == view.campus.sensors[later].added_in)
        id = other;
    });
  }
  return std::nullopt;
}

void add_unseated(SeatBook::Key key, const SensorSet& wanted, const Ledger& ledger, EditProgress& progress) {
  for (const SensorId id : ledger.campus()->segments[key.segment].sensors) {
    // Ids rise with each edit, so a gateway that is away may want any id above those that it has asked for.
    const bool may_want = wanted.contains(id) || (!progress.is_running && id >= wanted.end_id());
    if (!may_want || ledger.leases().was_ever_leased(id) || holder_of_open_seat(id, ledger)) continue;
    progress.unseated.push_back({id, seated_predecessor(id, key.journal, ledger)});
  }
}

}  // namespace

CampusReply CampusDesk::answer(const CampusRequest& request, const Ledger& ledger, Micros now) {
  if (ledger.journals().all().contains(request.journal))
    heard_[request.journal] = {now, request.version_in_use};
  const std::shared_ptr<const Campus>& campus = ledger.campus();
  if (slices_ && slices_->campus != campus) slices_.reset();
  CampusReply reply{request.ticket, request.number, campus->version};
  if (!request.offset || request.segment >= campus->segments.size()) return reply;
  const std::string& slice = slice_of(request.segment, campus);
  reply.slice_bytes = slice.size();
  if (*request.offset < slice.size())
    reply.piece = slice.substr(*request.offset, CampusReply::max_piece_bytes);
  return reply;
}

const std::string& CampusDesk::slice_of(SegmentId segment, const std::shared_ptr<const Campus>& campus) {
  if (!slices_) slices_ = std::make_unique<Slices>(campus);
  std::string& coded = slices_->coded[segment];
  if (coded.empty()) coded = encode_numbered(slices_->slicer.slice({segment}));
  return coded;
}

void CampusDesk::note_report(JournalId journal, const Ledger& ledger, Micros now) {
  if (ledger.journals().all().contains(journal)) heard_[journal].at = now;
}

bool CampusDesk::is_running(JournalId journal, const Ledger& ledger, const TroubleBoard& board,
                            const IsAttended& is_attended, Micros now) const {
  if (const auto heard = heard_.find(journal);
      heard != heard_.end() && now - heard->second.at < report_memory)
    return true;
  // A relay sees a connection end long before the news is missed. A new leader has yet to get any.
  const auto has_news = [&](std::uint64_t token) {
    return now - board.heard_at(token).value_or(opened_at_) < news_memory;
  };
  return std::ranges::any_of(ledger.seats().segments_of(journal), [&](SegmentId segment) {
    return std::ranges::any_of(ledger.seats().accounts().at({segment, journal}).leases, has_news) &&
           is_attended(segment);
  });
}

std::vector<EditProgress> CampusDesk::progress_in(const SegmentIds& segments, const Ledger& ledger,
                                                  const TroubleBoard& board, const IsAttended& is_attended,
                                                  Micros now) const {
  std::map<JournalId, bool> runs;
  std::map<JournalId, EditProgress> by_journal;
  for (const SegmentId segment : segments) {
    if (segment >= ledger.campus()->segments.size()) continue;
    for (const auto& [key, account] : ledger.seats().accounts_in(segment)) {
      const auto entry = ledger.journals().all().find(key.journal);
      if (entry == ledger.journals().all().end() || ledger.seats().is_retired(key.journal)) continue;
      if (!runs.contains(key.journal))
        runs[key.journal] = is_running(key.journal, ledger, board, is_attended, now);
      if (!runs[key.journal] && !account.holds_rounds()) continue;
      EditProgress& progress = by_journal[key.journal];
      progress.gateway = entry->second.gateway;
      progress.segments.push_back(segment);
      progress.is_running = runs[key.journal];
      if (heard_.contains(key.journal)) progress.campus_version = heard_.at(key.journal).campus_version;
      add_unseated(key, account.wanted, ledger, progress);
    }
  }
  const auto all = std::views::values(by_journal);
  return {all.begin(), all.end()};
}

}  // namespace grove
