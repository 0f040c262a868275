#include "upgrade/format_9/handover_notes.h"

namespace grove::format_9 {
namespace {

bool is_kept(const BrokerQueue& queue) {
  return !queue.client_id.empty() && queue.client_id.size() <= max_report_text_bytes;
}

}  // namespace

bool HandoverNotes::is_news(const SeatReport& report, SegmentId segment) const {
  const auto known = queues_.find(segment);
  if (known == queues_.end() || !known->second.contains(report.journal))
    return is_kept(report.queue) && !report.wanted.empty();
  return is_kept(report.queue) && known->second.at(report.journal) != report.queue;
}

void HandoverNotes::take(const SeatReport& report, SegmentId segment, Micros unix_time) {
  if (is_news(report, segment)) queues_[segment][report.journal] = report.queue;
  if (report.wanted.empty() && !report.queue.is_left && queues_.contains(segment))
    queues_[segment].erase(report.journal);
  for (const auto& [sensor, digests] : report.unanswered) {
    if (digests.size() > max_unanswered_digests) continue;
    writes_[report.journal].digests[sensor] = digests;
    writes_[report.journal].reported_unix = unix_time;
  }
}

// The report that ended a seat had its digests.
void HandoverNotes::note_orphans(JournalId journal, const Seats& seats) {
  seats.for_each([&](SensorId sensor, const Seat& seat) {
    if (seat.is_open()) writes_[journal].digests[sensor].clear();
  });
}

void HandoverNotes::note_retired(JournalId journal, SegmentId segment) {
  if (queues_.contains(segment) && queues_[segment].contains(journal))
    queues_[segment][journal].is_left = true;
}

void HandoverNotes::forget_left_queues(SegmentId segment) {
  if (queues_.contains(segment))
    std::erase_if(queues_[segment], [](const auto& each) { return each.second.is_left; });
}

void HandoverNotes::forget_writes(const Seats& adopted, const Namesakes& namesakes) {
  for (auto next = writes_.begin(); next != writes_.end();)
    forget_writes_of((next++)->first, adopted, namesakes);
}

void HandoverNotes::forget_writes_of(JournalId journal, const Seats& adopted, const Namesakes& namesakes) {
  const auto writes = writes_.find(journal);
  if (writes == writes_.end()) return;
  adopted.for_each([&](SensorId sensor, const Seat&) {
    namesakes.for_all(sensor, [&](SensorId id) { writes->second.digests.erase(id); });
  });
  if (writes->second.digests.empty()) writes_.erase(writes);
}

}  // namespace grove::format_9
