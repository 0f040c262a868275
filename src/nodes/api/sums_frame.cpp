#include "nodes/api/sums_frame.h"

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <nlohmann/json.hpp>
#include <utility>

namespace grove {
namespace {

using store::Sums;

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t length_bytes = 4;
constexpr std::size_t field_count = 4;
constexpr std::size_t widest = sizeof(Uint128);
constexpr std::array<std::size_t, field_count> max_widths = {8, 16, 16, 8};

std::array<Uint128, field_count> fields_of(const Sums& sums) {
  return {sums.count, sums.sum, sums.sum_squares, sums.sum_squares_carry};
}

std::size_t bytes_for(Uint128 value) {
  std::size_t bytes = 0;
  for (; value != 0; value >>= 8) ++bytes;
  return bytes;
}

void encode_sums(std::span<const Sums> cells, Bytes& out) {
  // A count takes at least a byte, so that the size of the input bounds the number of cells.
  std::array<Uint128, field_count> used_bits = {1};
  for (const Sums& cell : cells) {
    const auto fields = fields_of(cell);
    for (std::size_t i = 0; i < field_count; ++i) used_bits[i] |= fields[i];
  }
  ByteWriter writer(out);
  writer.number(cells.size());
  std::array<std::size_t, field_count> widths{};
  std::size_t cell_bytes = 0;
  for (std::size_t i = 0; i < field_count; ++i) {
    widths[i] = bytes_for(used_bits[i]);
    writer.number(widths[i]);
    cell_bytes += widths[i];
  }
  const std::size_t start = out.size();
  // Whole words are stored and then overwritten, which is much faster than copies of varying size.
  out.resize(start + cells.size() * cell_bytes + widest);
  std::uint8_t* at = out.data() + start;
  for (const Sums& cell : cells) {
    const auto fields = fields_of(cell);
    for (std::size_t i = 0; i < field_count; ++i) {
      std::memcpy(at, &fields[i], widest);
      at += widths[i];
    }
  }
  out.resize(out.size() - widest);
}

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
  for (Sums& cell : cells) {
    cell.count = static_cast<std::uint64_t>(take(0));
    cell.sum = take(1);
    cell.sum_squares = take(2);
    cell.sum_squares_carry = static_cast<std::uint64_t>(take(3));
  }
}

}  // namespace

void append_sums_frame(const SumsFrame& frame, Bytes& out) {
  const std::size_t start = out.size();
  out.resize(start + length_bytes);
  ByteWriter writer(out);
  writer.number(frame.rounds.first);
  writer.number(frame.rounds.size());
  writer.number(frame.series_count);
  encode_sums(frame.cells, out);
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
