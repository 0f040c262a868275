#include "model/moments/name_codec.h"

#include "base/assert.h"
#include "model/moments/rice.h"

namespace grove {
namespace {

// Where runs start and end, in turn and strictly rising.
using Edges = std::vector<std::uint64_t>;

constexpr unsigned run_count_parameter = 2;
constexpr unsigned first_edge_parameter = 12;
constexpr unsigned scale_bits = 6;

// A list may be too short to learn from, so it starts with the width of its mean gap and of its mean run.
ByteView encode_edges(const Edges& edges, Bytes& buffer) {
  GROVE_ASSERT(!edges.empty() && edges.size() % 2 == 0);
  CodeWriter out(buffer);
  const std::size_t runs = edges.size() / 2;
  out.put_rice(runs - 1, run_count_parameter);
  out.put_rice(edges.front(), first_edge_parameter);
  std::array<std::uint64_t, 2> totals{};
  for (std::size_t index = 1; index < edges.size(); ++index)
    totals[index % 2] += edges[index] - edges[index - 1] - 1;
  std::array<RiceScale, 2> scales;
  for (std::size_t kind = 0; kind < 2; ++kind) {
    const unsigned width = std::bit_width(totals[kind] / runs);
    out.put(width, scale_bits);
    scales[kind] = RiceScale(low_mask(width));
  }
  for (std::size_t index = 1; index < edges.size(); ++index)
    out.put(edges[index] - edges[index - 1] - 1, scales[index % 2]);
  return out.bytes();
}

void decode_edges(ByteReader& bytes, std::uint64_t limit, Edges& edges) {
  CodeReader in(ByteReader(bytes).rest());
  const std::uint64_t more_runs = in.get_rice(run_count_parameter);
  require_format(more_runs < 4 * bytes.remaining(), "the input ends early");
  edges.resize(2 * (more_runs + 1));
  edges.front() = in.get_rice(first_edge_parameter);
  std::array<RiceScale, 2> scales;
  for (RiceScale& scale : scales) scale = RiceScale(low_mask(in.get(scale_bits)));
  for (std::size_t index = 1; index < edges.size(); ++index) {
    const std::uint64_t distance = in.get(scales[index % 2]);
    require_format(edges[index - 1] < limit && distance < limit - edges[index - 1],
                   "a skip names a sensor that is not there");
    edges[index] = edges[index - 1] + distance + 1;
  }
  bytes.raw(in.bytes_read());
}

Edges edges_of(const SensorSet& set) {
  Edges edges;
  edges.reserve(2 * set.ranges().size());
  for (const SensorRange range : set.ranges()) edges.insert(edges.end(), {range.first, range.end});
  return edges;
}

// The edges of what is in just one of two sets are the edges that just one of them has.
Edges difference(const Edges& one, const Edges& other) {
  Edges edges;
  std::ranges::set_symmetric_difference(one, other, std::back_inserter(edges));
  return edges;
}

// Answers SensorSet::contains for ids that never fall.
class RisingLookup {
 public:
  explicit RisingLookup(const SensorSet& set) : rest_(set.ranges()) {}

  bool contains(SensorId sensor) {
    while (!rest_.empty() && rest_.front().end <= sensor) rest_ = rest_.subspan(1);
    return !rest_.empty() && rest_.front().first <= sensor;
  }

 private:
  std::span<const SensorRange> rest_;
};

}  // namespace

void encode_changes(ByteWriter& out, const SensorSet& before, const SensorSet& after) {
  Bytes buffer;
  out.raw(encode_edges(difference(edges_of(before), edges_of(after)), buffer));
}

SensorSet decode_changes(ByteReader& in, const SensorSet& before) {
  Edges changes;
  decode_edges(in, max_sensor_ids, changes);
  const Edges edges = difference(edges_of(before), changes);
  SensorSet after;
  for (std::size_t index = 0; index < edges.size(); index += 2)
    after.append({static_cast<SensorId>(edges[index]), static_cast<SensorId>(edges[index + 1])});
  return after;
}

// Cells are numbered sensor by sensor, so a whole gateway that skips is one run.
ByteView encode_single_skips(const Partial& partial) {
  thread_local Edges edges;
  edges.clear();
  for (const Skip& skip : partial.skips) {
    const std::uint64_t row = std::uint64_t{skip.sensor} * partial.round_count();
    if (!edges.empty() && edges.back() == row + skip.first) {
      edges.pop_back();
    } else {
      edges.push_back(row + skip.first);
    }
    edges.push_back(row + skip.end);
  }
  thread_local Bytes buffer;
  return encode_edges(edges, buffer);
}

void decode_single_skips(ByteReader& in, Partial& partial) {
  const std::uint32_t round_count = partial.round_count();
  thread_local Edges edges;
  decode_edges(in, std::uint64_t{partial.cover->sensors.end_id()} * round_count, edges);
  RisingLookup covered(partial.cover->sensors);
  RisingLookup silent(partial.silent);
  partial.skips.clear();
  for (std::size_t index = 0; index < edges.size(); index += 2) {
    for_each_skip_in(edges[index], edges[index + 1], round_count, [&](const Skip& skip) {
      require_format(covered.contains(skip.sensor) && !silent.contains(skip.sensor),
                     "a skip is outside its cover");
      partial.skips.push_back(skip);
    });
  }
}

}  // namespace grove
