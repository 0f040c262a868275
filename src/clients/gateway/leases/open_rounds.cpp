#include "clients/gateway/leases/open_rounds.h"

#include <utility>

#include "base/assert.h"
#include "clients/gateway/leases/hold_keeper.h"

namespace grove::gateway {
namespace {

constexpr unsigned note_format = 2;
// The same, but earlier releases would take the repeats of former ids for values.
constexpr unsigned note_format_with_former_repeats = 3;
// Each page costs a read of the disk, however empty it is.
constexpr std::size_t least_page_cost = 64;

// One of a gateway's goodbyes had the inputs' notes, in the place of the estate.
OpenRounds read_format_1(ByteReader& in) {
  OpenRounds open;
  const auto read = [&](auto&... fields) { (decode(in, fields), ...); };
  read(open.cells_key, open.sealed_below, open.passed_below, open.sensors, open.starts, open.paged_from,
       open.pages, open.holds);
  if (!in.done()) open.estate = Estate::of_notes(decoded<BequeathedNotes>(in));
  return open;
}

}  // namespace

OpenRounds OpenRounds::of(SpooledLease& lease, std::size_t max_bytes) {
  GROVE_ASSERT(lease.reading_count() == 0);
  OpenRounds open = cells_of(lease, max_bytes);
  open.holds = HoldKeeper::bequest(lease);
  return open;
}

void OpenRounds::add_deliveries(const SpooledLease& lease, std::size_t max_bytes) {
  GROVE_ASSERT(estate.has_value());
  std::optional<DeliveryHistory> history = lease.history_to_bequeath();
  if (!history) return;
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, *history);
  if (bytes.size() <= max_bytes) deliveries = std::move(*history);
}

OpenRounds OpenRounds::cells_of(SpooledLease& lease, std::size_t max_bytes) {
  const LeaseTerms& terms = lease.terms();
  const LeaseProgress& progress = lease.progress();
  GROVE_ASSERT(terms.binds());
  OpenRounds open{terms.cells_key(), progress.sealed_below, progress.passed_below,
                  terms.sensors,     terms.starts,          progress.passed_below};
  for (std::uint32_t position = 0; position < open.starts.size(); ++position) {
    if (lease.is_superseded(position)) open.starts[position] = no_round;
  }
  for (std::size_t bytes = 0; open.paged_from > open.sealed_below;) {
    // Clocks that ran ahead leave a long stretch with no pages, which must not crowd out the true rounds.
    const std::optional<std::uint64_t> before =
        lease.page_before((open.paged_from - 1) / FilledCells::rounds_per_page + 1);
    if (!before || (*before + 1) * FilledCells::rounds_per_page <= open.sealed_below) {
      open.paged_from = open.sealed_below;
      break;
    }
    const std::uint64_t number = *before;
    open.paged_from = std::min(open.paged_from, (number + 1) * FilledCells::rounds_per_page);
    Bytes cells = lease.page_of_cells(number);
    bytes += std::max(cells.size(), least_page_cost);
    if (bytes > max_bytes) break;
    open.pages.push_back({number, std::move(cells)});
    open.paged_from = number * FilledCells::rounds_per_page;
  }
  return open;
}

std::optional<OpenRounds> OpenRounds::from_note(ByteView note) {
  ByteReader in(note);
  // A note of a later release is as good as none.
  const std::uint64_t format = in.done() ? 0 : in.number();
  if (format == 0 || format > note_format_with_former_repeats) return std::nullopt;
  OpenRounds open = format == 1 ? read_format_1(in) : decoded<OpenRounds>(in);
  require_format(open.sensors.size() == open.starts.size(), "the last holder's note is damaged");
  return open;
}

Bytes OpenRounds::note() const {
  Bytes note;
  ByteWriter out(note);
  const auto has_former = [](const auto& entry) { return entry.second.repeats().has_former(); };
  out.number(std::ranges::any_of(holds.holds, has_former) ? note_format_with_former_repeats : note_format);
  encode(out, *this);
  return note;
}

Round OpenRounds::reopen(LeaseTerms& next, Round floor) const {
  if (next.cells_key() != cells_key) floor = std::max(floor, paged_from);
  Round first_row = 0;
  for (std::size_t position = 0; position < next.sensors.size(); ++position) {
    const SensorId sensor = next.sensors[position];
    Round& start = next.starts[position];
    if (const auto found = std::ranges::lower_bound(sensors, sensor);
        found != sensors.end() && *found == sensor) {
      const Round known_from = std::max(floor, starts[found - sensors.begin()]);
      if (known_from < start) first_row = std::max(first_row, std::exchange(start, known_from));
    }
  }
  return first_row;
}

}  // namespace grove::gateway
