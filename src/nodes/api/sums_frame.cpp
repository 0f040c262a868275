#include "nodes/api/sums_frame.h"

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <nlohmann/json.hpp>
#include <utility>

#include "store/packed_run.h"

namespace grove {
namespace {

using store::Sums;

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t length_bytes = 4;
constexpr std::size_t field_count = 4;
constexpr std::size_t widest = sizeof(Uint128);
constexpr std::array<std::size_t, field_count> max_widths = {8, 16, 16, 8};

void decode_sums(ByteReader& in, std::vector<Sums>& cells) {
  const std::size_t cell_count = in.count();
  std::array<std::size_t, field_count> widths{};
  std::array<Uint128, field_count> masks{};
  std::size_t cell_bytes = 0;
  for (std::size_t& width : widths) width = in.number<std::size_t>();
  for (std::size_t i = 0; i < field_count; ++i) {
    require_format(widths[i] <= max_widths[i], "a field of cells is too wide");
    masks[i] = widths[i] == widest ? ~Uint128{0} : (Uint128{1} << (8 * widths[i])) - 1;
    cell_bytes += widths[i];
  }
  const ByteView packed = in.raw(cell_count * cell_bytes);
  cells.resize(cell_count);
  std::size_t at = 0;
  const auto take = [&](std::size_t field) {
    Uint128 value = 0;
    if (at + widest <= packed.size()) [[likely]] {
      std::memcpy(&value, packed.data() + at, widest);
    } else {
      for (std::size_t i = packed.size(); i > at; --i) value = value << 8 | packed[i - 1];
    }
    at += widths[field];
    return value & masks[field];
  };
  std::size_t next = 0;
  if (widths[3] == 0 && std::max(widths[1], widths[2]) <= sizeof(std::uint64_t)) {
    const auto [count, sum, squares, carry] = widths;
    for (; at + cell_bytes + widest <= packed.size() && next < cell_count; at += cell_bytes, ++next) {
      cells[next] = {.sum = store::load_number(&packed[at + count], sum),
                     .sum_squares = store::load_number(&packed[at + count + sum], squares),
                     .count = store::load_number(&packed[at], count)};
    }
  }
  for (Sums& cell : std::span(cells).subspan(next)) {
    cell.count = static_cast<std::uint64_t>(take(0));
    cell.sum = take(1);
    cell.sum_squares = take(2);
    cell.sum_squares_carry = static_cast<std::uint64_t>(take(3));
  }
}

}  // namespace

void append_sums_frame(RoundRange rounds, const PackedSums& table, std::size_t first_row, Bytes& out) {
  const std::size_t start = out.size();
  out.resize(start + length_bytes);
  ByteWriter writer(out);
  for (const std::uint64_t number :
       {rounds.first, rounds.size(), table.column_count(), rounds.size() * table.column_count()})
    writer.number(number);
  for (const std::size_t width : table.widths()) writer.number(width);
  for (std::size_t row = 0; row < rounds.size(); ++row) writer.raw(table.row(first_row + row));
  boost::endian::store_little_u32(&out[start], static_cast<std::uint32_t>(out.size() - start - length_bytes));
}

std::string sums_legend(const Campus& campus) {
  std::string text = R"({"series": [)";
  for (const Series& series : campus.series) {
    const Metric& metric = campus.metrics[series.metric];
    if (&series != &campus.series.front()) text += ',';
    text += nlohmann::json{{"metric", metric.name},
                           {"unit", metric.unit},
                           {"min", to_string(metric.min)},
                           {"resolution", to_string(metric.resolution)},
                           {"group", series.group}}
                .dump();
  }
  return text + "]}";
}

void SumsFrameReader::feed(ByteView bytes) {
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(std::exchange(taken_, 0)));
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
}

const SumsFrame* SumsFrameReader::next() {
  const ByteView rest = ByteView(buffer_).subspan(taken_);
  if (rest.size() < length_bytes) return nullptr;
  const std::size_t size = boost::endian::load_little_u32(rest.data());
  require_format(size <= max_sums_frame_bytes, "a frame of sums is too long");
  if (rest.size() < length_bytes + size) return nullptr;
  taken_ += length_bytes + size;

  ByteReader in(rest.subspan(length_bytes, size));
  frame_.rounds.first = in.number(no_round);
  frame_.rounds.end = frame_.rounds.first + in.number<std::uint32_t>();
  frame_.series_count = in.number<std::uint32_t>();
  decode_sums(in, cells_);
  frame_.cells = cells_;
  require_format(frame_.cells.size() == frame_.rounds.size() * frame_.series_count,
                 "a frame of sums has the wrong size");
  return &frame_;
}

}  // namespace grove
