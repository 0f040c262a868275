#include "nodes/remote_read/read_response.h"

#include <snappy.h>

#include <algorithm>
#include <protozero/pbf_writer.hpp>

namespace grove::remote_read {
namespace {

using protozero::pbf_writer;

void write_series(pbf_writer out, const TimeSeries& series) {
  for (const auto& [name, value] : series.labels) {
    pbf_writer label(out, 1);
    label.add_string(1, name);
    label.add_string(2, value);
  }
  for (const auto& [time, value] : series.samples) {
    pbf_writer sample(out, 2);
    sample.add_double(1, value);
    sample.add_int64(2, time / millisecond);
  }
}

std::string result_of(std::vector<TimeSeries> all) {
  std::erase_if(all, [](const TimeSeries& series) { return series.samples.empty(); });
  for (TimeSeries& series : all) std::ranges::sort(series.labels);
  std::ranges::sort(all, {}, &TimeSeries::labels);
  std::string message;
  pbf_writer out(message);
  for (const TimeSeries& series : all) write_series({out, 1}, series);
  return message;
}

}  // namespace

std::string write_response(std::vector<std::vector<TimeSeries>> results) {
  std::string message;
  for (std::vector<TimeSeries>& result : results)
    pbf_writer(message).add_message(1, result_of(std::move(result)));
  std::string body;
  snappy::Compress(message.data(), message.size(), &body);
  return body;
}

}  // namespace grove::remote_read
