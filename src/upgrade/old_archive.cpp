#include "upgrade/old_archive.h"

#include <array>
#include <ranges>

namespace grove::old {
namespace {

constexpr std::uint64_t last_version = 2;
// Added to the first width if extremes follow the sums.
constexpr std::size_t extremes_follow = 32;

template <class Number>
Number read_field(ByteReader& in, std::size_t width) {
  require_format(width <= sizeof(Number), "a field of a summary is too wide");
  Number value = 0;
  for (const std::uint8_t byte : std::views::reverse(in.raw(width))) value = value << 8 | byte;
  return value;
}

std::vector<store::Cell> read_cells(ByteView body) {
  ByteReader in(body);
  std::vector<store::Cell> cells(in.count());
  std::array<std::size_t, 4> widths{};
  for (std::size_t& width : widths) decode(in, width);
  for (store::Cell& cell : cells) {
    cell.sums.count = read_field<std::uint64_t>(in, widths[0] % extremes_follow);
    cell.sums.sum = read_field<Uint128>(in, widths[1]);
    cell.sums.sum_squares = read_field<Uint128>(in, widths[2]);
    cell.sums.sum_squares_carry = read_field<std::uint64_t>(in, widths[3]);
  }
  for (std::size_t left = widths[0] >= extremes_follow ? in.count() : 0; left > 0; --left) {
    const std::uint64_t series = in.number();
    require_format(series < cells.size(), "a summary has extremes of a series that is not there");
    cells[series].extremes = {in.number(), in.number(), in.number<SensorId>(), in.number<SensorId>()};
  }
  return cells;
}

}  // namespace

Archive::Archive(const std::filesystem::path& data_dir) {
  const std::filesystem::path file = data_dir / file_name;
  if (!exists(file)) return;
  const std::uint64_t version = database_.emplace(file).number("PRAGMA user_version");
  if (version > last_version) throw UserError(file.string() + " is of no known version");
  if (version == 0) database_.reset();  // It has no tables yet.
}

RoundSet Archive::held() const {
  RoundSet held;
  if (!database_) return held;
  database_->for_each_row("SELECT first, past FROM held",
                          [&](const sqlite::Row& row) { held.add({row.number(0), row.number(1)}); });
  return held;
}

std::size_t Archive::minute_count() const {
  return database_ ? database_->number("SELECT count(*) FROM summaries WHERE level = 1") : 0;
}

void Archive::for_each_minute(const std::function<void(Minute)>& visit) const {
  if (!database_) return;
  database_->for_each_row(
      "SELECT body, checksum, first FROM summaries WHERE level = 1 ORDER BY first",
      [&](const sqlite::Row& row) { visit({row.number(2), read_cells(row.checked_body())}); });
}

}  // namespace grove::old
