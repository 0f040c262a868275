#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "base/codec.h"
#include "grove/verdict.h"
#include "lab/check/span_table.h"
#include "lab/check/wait_histogram.h"

// What the load and the readers of results saw in one run. Times count from the run's start.
namespace grove::check {

enum class Values : std::uint8_t { uniform, room, file, last = file };

// The untidy load.
inline constexpr double untidy_skip_share = 0.001;
inline constexpr double untidy_dead_share = 0.01;
inline constexpr double untidy_late_share = 0.005;

// The same in every record of a run.
struct RunTerms {
  std::uint64_t seed = 0;
  Micros start_unix = 0;
  Round first_round = 0;
  Micros warm_up = 0;
  Micros measured = 0;
  double rounds_per_s = 0;  // 0 is as fast as credit allows.
  Values values = Values::uniform;
  double skip_share = 0;
  double dead_share = 0;
  double late_share = 0;
  std::uint64_t campus_sensors = 0;

  bool measures(Micros time) const { return time >= warm_up && time - warm_up < measured; }
  bool has_gaps() const { return skip_share > 0 || dead_share > 0; }
  bool operator==(const RunTerms&) const = default;
  GROVE_FIELDS(seed, start_unix, first_round, warm_up, measured, rounds_per_s, values, skip_share, dead_share,
               late_share, campus_sensors)
};

// Broken promises. All are counted, and the first few are described.
struct Problems {
  static constexpr std::size_t max_described = 20;

  std::uint64_t count = 0;
  std::vector<std::string> described;

  void add(std::string description);
  Problems& operator+=(const Problems& other);
  GROVE_FIELDS(count, described)
};

// The series over time stop here, so that a load which runs for months stays small.
inline constexpr Micros max_charted = second * 3600 * 6;

struct SecondOfWaits {
  std::uint64_t saved = 0;
  double total_wait_s = 0;
  GROVE_FIELDS(saved, total_wait_s)
};

struct Share {
  std::uint64_t offered = 0;
  std::uint64_t saved = 0;
  GROVE_FIELDS(offered, saved)
};

// What the on-time readings of some sensors went through while there were faults.
struct Exposure {
  WaitHistogram waits;
  std::uint64_t resent = 0;  // Rounds that were sent again, times their sensors.

  Exposure& operator+=(const Exposure& other);
  GROVE_FIELDS(waits, resent)
};

// When a fault's victims heard of their backlog, once it was undone.
struct CatchUp {
  Micros first = never;
  Micros last = 0;

  CatchUp& operator+=(const CatchUp& other);
  GROVE_FIELDS(first, last)
};

struct LinkUse {
  std::string from;
  std::string to;
  double mbps = 0;
  std::uint64_t bytes = 0;
  double utilisation = 0;
  GROVE_FIELDS(from, to, mbps, bytes, utilisation)
};

// What the processes and links of one or more hosts used in the measured time.
struct Usage {
  static constexpr std::size_t max_links = 5;

  std::uint64_t hosts = 0;
  double relay_peak_rss_mb = 0;  // Of the largest, in the whole run.
  double replica_peak_rss_mb = 0;
  bool memory_level = true;
  std::map<std::string, double> cores;  // By kind of process.
  double busiest_host_cpu_share = 0;
  std::vector<LinkUse> busiest_links;

  Usage& operator+=(const Usage& other);
  GROVE_FIELDS(hosts, relay_peak_rss_mb, replica_peak_rss_mb, memory_level, cores, busiest_host_cpu_share,
               busiest_links)
};

struct LoadRecord {
  RunTerms terms;
  std::uint64_t sensors = 0;
  double readings_per_round = 0;  // Leaves out dead sensors and the expected skips.
  std::uint64_t connections = 0;
  Round end_round = 0;
  SpanTable saved;                           // With the times at which rounds were first due.
  std::map<Verdict, std::uint64_t> refused;  // Readings, in the whole run.
  std::uint64_t contested = 0;               // Refusals that a crash or a twin of the source called for.
  WaitHistogram on_time_waits;               // To `saved`, of readings due in the measured time.
  WaitHistogram late_waits;                  // Of late sensors, and of the backlogs of sites that were away.
  WaitHistogram offer_delays;                // The part of those waits that the load itself caused.
  std::map<std::uint64_t, WaitHistogram> waits_by_round_trip_ms;  // The on-time ones, on wide links.
  std::map<std::uint32_t, WaitHistogram> fault_waits;
  std::map<std::uint32_t, CatchUp> catch_ups;  // By fault.
  WaitHistogram calm_waits;                    // Those of on_time_waits that ended before any fault.
  std::uint64_t victims_resent = 0;
  Exposure bystanders;
  std::vector<SecondOfWaits> seconds;      // By when readings were due.
  std::map<std::string, Share> buildings;  // Offered in the measured time, and heard saved in it.
  Usage usage;
  Problems problems;

  // Throws UserError for a record of another run.
  LoadRecord& operator+=(LoadRecord other);
  GROVE_FIELDS(terms, sensors, readings_per_round, connections, end_round, saved, refused, contested,
               on_time_waits, late_waits, offer_delays, waits_by_round_trip_ms, fault_waits, catch_ups,
               calm_waits, victims_resent, bystanders, seconds, buildings, usage, problems)
};

struct FinalsTick {
  std::uint64_t whole_rounds = 0;  // Those that hold every sensor's reading.
  std::uint64_t readings = 0;
  GROVE_FIELDS(whole_rounds, readings)
};
inline constexpr Micros finals_tick = 100 * millisecond;

// The mean sizes that the cluster reported as the measured time ended. 0 is unknown.
struct CodedSizes {
  std::vector<double> record_bits;   // By link.
  std::vector<double> reading_bits;  // By segment.
  GROVE_FIELDS(record_bits, reading_bits)
};

// One pass over the results.
struct FinalsRecord {
  RunTerms terms;
  std::string reader;  // Says which pass it was, in messages.
  Round end_round = 0;
  SpanTable finals;               // With the times at which rounds were seen final, if followed live.
  std::vector<FinalsTick> ticks;  // Empty unless followed live.
  std::uint64_t provisional_rounds = 0;
  std::uint64_t epochs = 0;    // Started during the run.
  std::uint64_t restarts = 0;  // Those in which every relay dropped what it held.
  Micros longest_turn = 0;     // Of the leader's event loop, in the measured time.
  CodedSizes coded_sizes;
  Problems problems;
  GROVE_FIELDS(terms, reader, end_round, finals, ticks, provisional_rounds, epochs, restarts, longest_turn,
               coded_sizes, problems)
};

using Record = std::variant<LoadRecord, FinalsRecord>;

// A file is any number of encoded records, one after another. Decoding throws MalformedInput.
Bytes encode_record(const Record& record);
std::vector<Record> decode_records(ByteView bytes);

}  // namespace grove::check
