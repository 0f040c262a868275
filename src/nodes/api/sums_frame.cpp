#include "nodes/api/sums_frame.h"

#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>
#include <utility>

#include "results/totals_codec.h"

namespace grove {
namespace {

constexpr std::size_t length_bytes = 4;

}  // namespace

void append_sums_frame(const RoundTable& table, Bytes& out) {
  const std::size_t start = out.size();
  out.resize(start + length_bytes);
  ByteWriter writer(out);
  writer.number(table.rounds.first);
  writer.number(table.rounds.size());
  writer.number(table.series_count);
  encode_sums(table.cells, out);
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

const RoundTable* SumsFrameReader::next() {
  const ByteView rest = ByteView(buffer_).subspan(taken_);
  if (rest.size() < length_bytes) return nullptr;
  const std::size_t size = boost::endian::load_little_u32(rest.data());
  require_format(size <= max_sums_frame_bytes, "a frame of sums is too long");
  if (rest.size() < length_bytes + size) return nullptr;
  taken_ += length_bytes + size;

  ByteReader in(rest.subspan(length_bytes, size));
  table_.rounds.first = in.number(no_round);
  table_.rounds.end = table_.rounds.first + in.number<std::uint32_t>();
  table_.series_count = in.number<std::uint32_t>();
  decode_sums(in, table_.cells);
  require_format(table_.cells.size() == table_.rounds.size() * table_.series_count,
                 "a frame of sums has the wrong size");
  return &table_;
}

}  // namespace grove
