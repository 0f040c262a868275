#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "clients/send/batch.h"
#include "clients/send/columns.h"
#include "clients/send/factor_columns.h"
#include "clients/send/held_rows.h"
#include "clients/send/left_out_times.h"
#include "clients/send/mixed_quantities.h"
#include "clients/send/other_sensors.h"
#include "clients/send/pace.h"
#include "clients/send/repeated_hours.h"
#include "clients/send/short_rows.h"
#include "clients/send/statuses.h"
#include "clients/send/unknown_columns.h"
#include "io/deploy/campus_watch.h"
#include "io/tabular/number_style.h"
#include "model/readings/measurement_parser.h"
#include "model/readings/unit_evidence.h"

namespace grove::send {

// Turns the rows of a CSV file into entries. What it is given by reference must outlive it.
// It runs on a thread of its own, so it shares no cache line with its neighbours.
class alignas(128) EntryParser {
 public:
  enum class Pass : std::uint8_t {
    survey,  // Leaves out the values, and only remembers a number or a date that is in doubt.
    full,
  };

  // The sensors `in_service` have had readings, so an edit of their calibration is no part of setting up.
  EntryParser(const Campus& campus, InputFile& input, Dialect dialect, CampusWatch& watch,
              std::set<std::string> in_service = {});

  // Waits for input, and appends what it completes. Throws UserError, leaving the earlier rows in `batch`.
  void read(Batch& batch, Pass pass);
  // Starts the file again, with what it has shown so far about its numbers and times.
  void rewind();

  bool within_row() const { return reader_->within_row(); }
  // The first doubt of this pass, or "".
  std::string doubt() const;
  // Whether what stopped it bears on the rows before, as when they are of two quantities.
  bool doubts_earlier_rows() const { return doubts_earlier_rows_; }
  // Whether later rows have shown something that bears on earlier ones.
  bool needs_another_look() const;
  // The first look may not have known which way the rows of a repeated hour run.
  bool needs_third_look() const { return repeated_hours_ && repeated_hours_->has_second_thoughts(); }

 private:
  struct Name : NamedUnit {
    bool is_title = false;  // Of the only column of values, as opposed to the sensor's.
  };

  void open_reader();
  void follow_edit();
  const Calibration* calibration_of(Batch& batch, SensorId sensor);
  template <class Value>
  const std::pair<const Micros, Value>* of_rows_time(const std::map<std::uint32_t, Formers<Value>>& by_id,
                                                     std::uint32_t id) const;
  void check_former_calibration(Batch& batch, SensorId sensor, Micros until);
  bool was_error_code(MetricId metric, const Measurement& measurement);
  void take_header(Batch& batch);
  void take_zone();
  void note_assumptions(Batch& batch);
  void take_row(Batch& to);
  void check_width();
  bool meets_conditions() const;
  void check_quantities(std::optional<SensorId> sensor);
  void check_sensor();
  void check_strays();
  void check_factors(SensorId sensor, const Columns::Values& values, const Calibration* calibration);
  void check_time(std::optional<SensorId> sensor);
  void note_unit_in_row(SensorId sensor, std::string_view text, const Columns::Values& values);
  UnitEvidence::Ruling rule_on_unit(const Measurement& measurement, SensorId sensor,
                                    const Columns::Values& values);
  void add_mentions(UnitEvidence& evidence, SensorId sensor, const Columns::Values& values) const;
  bool settle_unit(Batch& batch, Measurement& measurement, SensorId sensor, const Columns::Values& values);
  bool read_moment();
  bool read_new_moment(std::string_view text);
  void look_for_zone_in_cells();
  void take_zone_under_title(std::string_view remark);
  bool take_row_of_units(std::string_view moment);
  Batch& settle_moment(Batch& batch, std::size_t sensor);
  void resolve_repeated_hour(std::size_t sensor);
  void resolve_hour_of_stream(std::size_t sensor);
  void release_held_rows(Batch& batch);
  Moment parse_round(std::string_view text) const;
  TimeParser::Time parse_time(std::string_view text, std::size_t column);
  void add_entry(Batch& batch, SensorId sensor, const Columns::Values& values);
  const Name& unit_in_name(SensorId sensor);
  Name find_unit_in_name(SensorId sensor) const;
  bool refuse_by_own_status(Batch& batch, const Columns::Values& values, std::string_view& text);
  void refuse_value(Batch& batch, Verdict refusal, const MeasurementParser& parser,
                    const Measurement& measurement, const Columns::Values& values);
  bool refuse_by_row(Batch& batch, const Columns::Values& values);
  void refuse(Batch& batch, Verdict refusal, std::string_view cause, const Columns::Values& values);
  void note_first(Batch& batch, Verdict refusal, std::string_view sensor, std::string_view value,
                  std::string_view cause);
  void check_date_of_stream(std::string_view text);
  void raise_doubt(const std::string& cause);
  std::string_view cell(std::size_t column) const;

  const Campus& campus_;
  InputFile& input_;
  Dialect dialect_;
  CampusWatch& watch_;
  std::optional<Campus> edited_;       // The newest, once a stream has met an edit.
  std::vector<SensorId> present_ids_;  // These two lead from the ids of `campus_` to its own.
  std::vector<MetricId> present_metrics_;
  std::set<std::string> in_service_;
  std::map<std::pair<MetricId, Micros>, MeasurementParser> former_parsers_;
  SensorNames sensors_;
  std::vector<MeasurementParser> parsers_;           // By metric.
  std::vector<std::optional<Name>> units_in_names_;  // By sensor, once it has appeared.
  std::vector<const Unit*> units_in_rows_;           // By sensor, the latest. Empty until a row states one.
  TimeParser times_;
  std::optional<RepeatedHours> repeated_hours_;  // Only if the zone may have them.
  std::optional<HeldRows> held_;
  bool is_live_ = false;  // A stream has had a row whose time was about the clock's.
  Micros started_;        // Unix time.
  Pace pace_;
  std::optional<NumberStyle> numbers_;
  Statuses statuses_;

  std::optional<CsvReader> reader_;
  Preamble preamble_;
  Columns columns_;
  std::optional<MixedQuantities> quantities_;
  std::optional<OtherSensors> other_sensors_;
  FactorColumns factors_{campus_, columns_};
  ShortRows short_rows_;
  // These two keep what they have seen through a rewind.
  std::optional<UnknownColumns> unknown_columns_;
  std::optional<LeftOutTimes> left_out_times_;
  bool doubts_earlier_rows_ = false;
  std::size_t fewest_cells_ = SIZE_MAX;  // In any row of readings, also of an earlier pass.
  bool has_narrowed_ = false;            // So the rows before it may have had too many.
  bool past_header_ = false;
  bool past_units_ = false;
  Pass pass_ = Pass::full;

  // The present row's.
  std::string moment_text_;
  std::string joined_time_;
  TimeParser::Time time_;
  std::string time_problem_;
  std::vector<std::pair<std::size_t, const Unit*>> stray_units_;  // In its columns that have no role.
  Moment moment_ = 0;
  std::optional<Moment> latest_moment_;  // Of the rows with a good time.

  std::string doubt_;
  std::string vague_doubt_;     // Of a column that is not understood. Any other doubt may say what it is.
  std::string first_bad_time_;  // Stops a file that has no good one.
  std::bitset<verdict_kinds> noted_;
  bool noted_year_ = false;
  bool noted_calibration_ = false;
  bool noted_remarks_ = false;
};

}  // namespace grove::send
