#include "protocol/collector/intake.h"

namespace grove {
namespace {

constexpr std::size_t max_waiting_bytes = std::size_t{512} << 20;

std::size_t size_of(const Partial& partial) {
  return sizeof(Intake::Arrival) + partial.sums.size() + partial.skips.size() * sizeof(Skip);
}

}  // namespace

Intake::Intake(const Orders& orders, Mesh& mesh)
    : mesh_(mesh),
      tempo_(orders.tempo),
      schedule_(orders),
      credit_{0, orders.floor},
      children_(orders, mesh) {}

void Intake::on_partial(LinkId link, const Partial& partial) {
  require_format(children_.has(link), "data from outside the trees");
  const std::uint32_t tree = schedule_.tree_of(partial.rounds.first);
  Stream& stream = children_.stream(link, tree);
  const Origin origin{link, tree, stream.confirmed + stream.committed.size()};
  stream.committed.push(0);
  if (waiting_bytes_ > max_waiting_bytes) return mesh_.raise(Alarm::Cause::overflow);
  waiting_bytes_ += size_of(partial);
  waiting_.emplace(partial.rounds.first, Arrival{partial, origin});
}

std::vector<Intake::Arrival> Intake::release(Ledger& ahead, std::size_t max_bytes, Micros unix_time) {
  std::vector<Arrival> taken;
  std::size_t taken_bytes = 0;
  for (auto next = waiting_.begin(); next != waiting_.end() && taken_bytes < max_bytes;) {
    const auto place = next++;
    auto& [first_round, arrival] = *place;
    if (arrival.waits_for && ahead.frontier(*arrival.waits_for) < first_round) continue;
    const Frontiers::Check check = ahead.offer(arrival.partial, unix_time);
    if (check.fit == Frontiers::Fit::early) {
      arrival.waits_for = check.behind;
      continue;
    }
    waiting_bytes_ -= size_of(arrival.partial);
    if (check.fit == Frontiers::Fit::fits) {
      taken_bytes += size_of(arrival.partial);
      taken.push_back(std::move(arrival));
    } else {
      // Other sources' readings were merged into it, and only they can send them again.
      mesh_.raise(Alarm::Cause::conflict);
    }
    waiting_.erase(place);
  }
  return taken;
}

void Intake::on_committed(const Origin& origin) {
  Stream& stream = children_.stream(origin.link, origin.tree);
  stream.committed[origin.position - stream.confirmed] = 1;
  if (stream.committed.front() == 0) return;
  for (; !stream.committed.empty() && stream.committed.front() == 1; stream.committed.pop())
    ++stream.confirmed;
  children_.confirm(origin.link, origin.tree, stream.confirmed);
}

void Intake::set_floor(Round floor) {
  if (floor != credit_.floor) credit_ = {credit_.serial + 1, floor};
}

}  // namespace grove
