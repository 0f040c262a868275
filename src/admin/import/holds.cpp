#include "admin/import/holds.h"

#include <fmt/format.h>

#include <set>

#include "base/errors.h"
#include "io/tabular/cell_text.h"
#include "model/campus/unit.h"

namespace grove {
namespace {

// A value outlasts two lost reports.
constexpr Micros periods_held = 3;

// A value in kWh may be a meter's count, which stands until the next, or the amount of one interval, which
// must count once. A register that is polled always has a value that stands.
bool may_be_amount(const Reporting& row) {
  static const std::set<std::string_view> amounts{"energy", "volume", "mass", "length", "duration"};
  if (row.is_read_from_device || row.unit.empty()) return false;
  const Unit* const unit = find_unit(row.unit);
  return unit == nullptr || amounts.contains(unit->quantity.substr(0, unit->quantity.find(',')));
}

// Counts the rows that one note is about.
struct Rows {
  void add(const Reporting& row) { first = count++ == 0 ? row.sensor->name : first; }
  std::string text() const { return fmt::format("{} of the rows, first {},", count, shown(first)); }

  std::size_t count = 0;
  std::string_view first;
};

}  // namespace

void suit_holds(const std::vector<Reporting>& rows, Micros round, std::string_view about_rounds,
                const ImportOptions& options, Listed& listed) {
  Rows held;
  Rows counted_once;
  for (const Reporting& row : rows) {
    if (row.hold) {
      row.sensor->hold = row.hold;
    } else if (row.is_counter && row.period) {
      row.sensor->hold.reset();  // Its rises count across any gap.
    } else if (!row.period || (row.is_polled && *row.period <= round)) {
      continue;
    } else if (!may_be_amount(row) || options.holds_amounts == true) {
      row.sensor->hold = periods_held * *row.period;
      held.add(row);
    } else if (options.holds_amounts || *row.period <= round) {
      row.sensor->hold = 0;
      counted_once.add(row);
    } else {
      throw UserError(fmt::format(
          "{}, and {} reports less often, in {}. If each value is the amount of one interval, it must count "
          "once: give --hold-amounts no. If it is a level or a meter's count, it should be held until the "
          "next: give --hold-amounts yes. A column hold_s says it for each row, with 0 for no hold",
          about_rounds, shown(row.sensor->name), shown(row.unit)));
    }
    listed.sensor_fields.emplace(folded(row.sensor->name), "hold_s");
  }
  if (held.count != 0) {
    listed.notes.push_back(fmt::format(
        "{} are held: a value counts in every round until the next, for up to three periods. For an amount "
        "per interval, which must count once, give a column hold_s with 0",
        held.text()));
  }
  if (counted_once.count != 0 && !options.holds_amounts) {
    listed.notes.push_back(fmt::format(
        "{} may be amounts per interval, so each value counts once. For levels, give --hold-amounts yes",
        counted_once.text()));
  }
}

}  // namespace grove
