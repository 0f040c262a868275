#include "lab/bench/host_load.h"

#include <fmt/core.h>

#include "io/deploy/files.h"
#include "io/net/event_loop.h"
#include "lab/bench/efficiency.h"
#include "lab/bench/interrupt.h"

namespace grove::bench {
namespace {

// A span takes about 30 bytes.
constexpr std::size_t max_spans_in_files = 2048;

void write_records(const std::filesystem::path& file, std::span<const check::Record> records) {
  if (file.empty()) return;
  std::string bytes;
  for (check::Record record : records) {
    auto* load = std::get_if<check::LoadRecord>(&record);
    (load ? load->saved : std::get<check::FinalsRecord>(record).finals).shrink_to(max_spans_in_files);
    bytes += as_text(check::encode_record(record));
  }
  replace_file(std::filesystem::absolute(file), bytes, Sync::yes);
}

std::vector<SegmentId> segments_to_load(const lab::Lab& lab, const HostLoadOptions& options) {
  if (!options.share) return lab.local_segments();
  const auto [index, count] = *options.share;
  if (index >= count) throw UserError("--share takes an index from 0 and a count above it, such as 0 4");
  std::vector<SegmentId> segments;
  for (std::size_t id = index; id < lab.campus().segments.size(); id += count) segments.push_back(id);
  return segments;
}

Round first_unused_round(const Deployment& deployment) {
  const nlohmann::json status = ApiClient(api_addresses(deployment)).status();
  if (!status.contains("rounds")) throw UserError("the cluster has no leader yet: see `grove status`");
  return std::max(status["rounds"]["highest"].get<Round>(), status["rounds"]["final_below"].get<Round>());
}

}  // namespace

std::optional<check::Figures> run_host_load(const HostLoadOptions& options) {
  const lab::Lab lab(options.dir);
  const Campus& campus = lab.campus();
  RunOptions run_options = options.run;
  load::LoadOptions& load = run_options.load;
  if (load.start_unix.value_or(never) < EventLoop::unix_time()) throw UserError("--start-at has passed");

  const std::vector<SegmentId> segments = segments_to_load(lab, options);
  std::uint64_t local_sensors = 0;
  for (const SegmentId segment : segments) local_sensors += campus.segments[segment].sensors.size();
  const bool has_end = load.measured != load::for_ever;
  const bool sees_whole_run =
      has_end && std::cmp_equal(local_sensors, std::ranges::count(campus.sensors, false, &Sensor::retired));
  // The bound of a large campus takes seconds, which hundreds of hosts need not all spend.
  const bool paces_loggers = !load.loggers.empty() && !load.live && options.rate.number == 0;
  const double bound = sees_whole_run || options.rate.is_percentage || paces_loggers ? bound_of(campus) : 0;
  load.expect_bound(bound);

  if (!has_end) load.warm_up = 0;
  load.rounds_per_s = options.rate.rounds_per_s(bound);
  load.kernel_links = lab.links() == lab::Links::kernel;
  load.first_round = options.first_round.value_or(0);
  if (!options.first_round && !load.live && !load.start_unix)
    load.first_round = first_unused_round(lab.deployment());
  run_options.reads_results = sees_whole_run || !options.finals_file.empty();

  if (options.share && load.kernel_links) throw UserError("--share needs a cluster with paced links");

  catch_interrupts();
  Run run(lab, segments, run_options);
  run.offer();
  std::vector<check::Record> records = run.finish();
  write_records(options.record_file, std::span(records).first(1));
  write_records(options.finals_file, std::span(records).subspan(1));
  if (!sees_whole_run) return std::nullopt;
  return figures_on(campus, check::join_records(std::move(records)), bound);
}

check::Figures check_files(const std::filesystem::path& campus_file,
                           std::span<const std::filesystem::path> files) {
  const Campus campus = load_campus(campus_file);
  std::vector<check::Record> records;
  for (const std::filesystem::path& file : files) {
    try {
      std::ranges::move(check::decode_records(as_bytes(read_text_file(file))), std::back_inserter(records));
    } catch (const MalformedInput& error) {
      throw UserError(fmt::format("cannot use {}: {}", file.string(), error.what()));
    }
  }
  const check::History history = check::join_records(std::move(records));
  if (history.load.sensors != campus.sensors.size()) {
    throw UserError(fmt::format("{} has {} sensors, and the run had {}", campus_file.string(),
                                campus.sensors.size(), history.load.sensors));
  }
  return figures_on(campus, history, bound_of(campus));
}

}  // namespace grove::bench
