#include "sim_journal/plain_gateway.h"

namespace grove::sim {

void PlainGateway::Fold::read_through(LogIndex index, const journal::Copy& copy) {
  if (!copy.outline().holds(last)) *this = {.last = {.index = copy.outline().first_index() - 1}};
  while (last.index < index) {
    const journal::Record record = copy.read(++last.index);
    last.term = record.term;
    if (record.content.empty()) continue;
    ByteReader in(record.content);
    const auto change = decoded<Change>(in);
    for (const PlainCell& cell : change.cells) cells[{cell.round, cell.sensor}] = cell.value;
    sealed_below = std::max(sealed_below, change.sealed_below);
  }
}

std::vector<PlainCell> PlainGateway::Fold::cells_from(Round round) const {
  std::vector<PlainCell> found;
  for (auto cell = cells.lower_bound({round, 0}); cell != cells.end(); ++cell)
    found.push_back({cell->first.first, cell->first.second, cell->second});
  return found;
}

bool PlainGateway::prepare() {
  if (journal_.can_append()) written_.read_through(journal_.copy().last().index, journal_.copy());
  return journal_.can_append();
}

void PlainGateway::write(const Change& change) {
  Bytes content;
  ByteWriter out(content);
  encode(out, change);
  journal_.append(std::move(content));
}

void PlainGateway::take(const contract::Reading& reading, std::function<void()> on_success) {
  if (!prepare()) return;
  contract_.send(reading);
  const auto round = static_cast<Round>(reading.time);
  const auto cell = written_.cells.find({round, reading.sensor});
  const bool is_new = cell == written_.cells.end();
  if (is_new ? round < written_.sealed_below : cell->second != reading.value)
    return contract_.refuse(reading);
  if (is_new) write({.cells = {{round, reading.sensor, reading.value}}});
  waiting_.push_back({journal_.copy().last(), [this, reading, on_success = std::move(on_success)] {
                        contract_.acknowledge(reading);
                        on_success();
                      }});
}

void PlainGateway::seal(Round below) {
  if (prepare() && below > written_.sealed_below) write({.sealed_below = below});
}

void PlainGateway::write_snapshot() {
  if (!prepare()) return;
  write({written_.cells_from(0), written_.sealed_below});
  waiting_.push_back({journal_.copy().last(), [this, index = journal_.copy().last().index] {
                        if (journal_.is_serving()) journal_.forget_before(index);
                      }});
}

void PlainGateway::follow_journal() {
  const journal::Copy& copy = journal_.copy();
  if (journal_.is_serving()) committed_.read_through(copy.committed_index(), copy);
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    const bool is_committed = copy.is_committed(waiting.position);
    if (is_committed) waiting.on_commit();
    return is_committed || !copy.outline().holds(waiting.position);
  });
}

std::optional<Delivery> PlainGateway::delivery() const {
  if (!journal_.is_serving()) return std::nullopt;
  return Delivery{lacks_from_, committed_.cells_from(lacks_from_), committed_.sealed_below};
}

}  // namespace grove::sim
