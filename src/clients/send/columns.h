#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <vector>

#include "clients/send/date_format.h"
#include "clients/send/dialect.h"
#include "clients/send/preamble.h"
#include "clients/send/sensor_names.h"
#include "io/tabular/csv_reader.h"
#include "model/readings/vocabulary.h"

namespace grove::send {

// What the columns of a file of readings mean.
struct Columns {
  struct Status {
    std::size_t column = 0;
    Role role = Role::status;
  };
  struct Age {
    std::size_t column = 0;
    Micros unit = second;
  };
  struct Condition {
    std::size_t column = 0;
    std::string text;
  };
  struct Values {
    std::size_t column = 0;
    SensorId sensor = 0;  // Unless a column names the sensor.
    std::string unit;     // Where the row states none.
    std::optional<std::size_t> unit_column;
    std::vector<Status> statuses;
    std::vector<Age> ages;
    bool unit_is_from_remark = false;
    std::vector<std::string> units_mentioned;  // In the lines above the header that are about this column.
  };
  // A column with no role, whose cells may yet describe values.
  struct Stray {
    std::size_t column = 0;
    bool may_hold_units = false;
    bool may_hold_letters_for_units = false;
    std::optional<Role> status;
    const Unit* unit_in_title = nullptr;  // As in "(all in °F)", which is a remark where no cell is below it.
    bool is_unknown = false;              // Its title does not show that it is no status.
    bool may_hold_remarks = false;        // On the values, such as "sensor fault".
  };

  std::size_t moment = 0;
  bool timed = false;
  std::vector<std::size_t> rest_of_time;   // The time of day or the zone, where they stand apart.
  std::optional<std::size_t> time_of_day;  // The last part but for the zone, if there are several.
  std::optional<absl::TimeZone> zone;      // As the file states it.
  std::optional<DateFormat> date_format;
  // With their lines above the header, which may be about something else.
  std::vector<std::pair<DateFormat, std::string>> doubtful_date_formats;
  bool title_states_zone = false;
  std::string may_name_zone;  // A remark that is not understood, or does not agree with `zone`.
  std::optional<std::size_t> last_seen;

  std::optional<std::size_t> sensor;  // With this, a row holds one reading.
  std::vector<Values> values;
  bool sensor_is_given = false;  // By --sensor, for all rows.
  bool are_calibrated = false;   // So neither a sensor's settings nor its name apply to its values.
  std::vector<std::size_t>
      may_hold_units;  // Columns with no role, beside the only values and no unit column.
  // A value stops the file if any of these would change it.
  std::vector<std::string> units_mentioned;
  std::vector<Stray> strays;
  std::vector<std::size_t> factors;  // The columns whose numbers may scale values.
  // Columns with no role that may have the times of some values: as their titles say, or as their cells may.
  std::vector<std::size_t> copies_of_moment;
  std::vector<std::size_t> may_hold_own_times;

  std::vector<std::string> titles;
  std::vector<Condition> conditions;
  std::vector<std::size_t> unused;
  bool header_is_data = false;  // The file is round,sensor,value and has no header.
  std::string missing;          // Why the row is no header, with the options that would help.
};

// Throws UserError for a header that can be read in two ways.
Columns find_columns(Cells row, const Preamble& preamble, const Campus& campus, SensorNames& sensors,
                     const Dialect& dialect);

}  // namespace grove::send
