#include <cmath>
#include <memory>

#include "base/errors.h"
#include "cli/choice.h"
#include "clients/send/send.h"

namespace grove::cli {
namespace {

struct Arguments {
  send::Options options;
  std::string origin;
  std::string hold;
  std::optional<double> interval_s;
  std::optional<double> leeway_s;
};

void run(const Arguments& arguments) {
  send::Options options = arguments.options;
  const send::Dialect& dialect = options.dialect;
  if (arguments.leeway_s) options.timeline.leeway = std::llround(*arguments.leeway_s * second);
  if (arguments.interval_s) options.timeline.interval = std::llround(*arguments.interval_s * second);
  options.dialect.suits_holds = !arguments.hold.empty();
  if (!arguments.hold.empty() && arguments.hold != "campus")
    options.dialect.hold = std::llround(std::stod(arguments.hold) * second);
  if (!arguments.origin.empty()) {
    const auto origin = dialect.time_parser().parse(arguments.origin);
    if (!origin || origin->in_doubt || origin->flaw != TimeParser::Time::Flaw::none)
      throw UserError("--origin must be a time such as 2024-01-31T17:30:00Z");
    options.timeline.origin = origin->unix_time;
  }
  send::send_files(options);
}

void add_column_options(CLI::App& app, send::Dialect& dialect) {
  app.add_option("--time-column", dialect.time_columns,
                 "The column of times; give it twice for a date and a time of day")
      ->allow_extra_args(false);
  auto* const sensor_column =
      app.add_option("--sensor-column", dialect.sensor_column, "The column of sensors' names");
  app.add_option("--sensor", dialect.sensor, "The file's one sensor")->excludes(sensor_column);
  app.add_option("--value-column", dialect.value_column, "The column of values");
  app.add_option("--unit-column", dialect.unit_column, "The column of units, or none");
  app.add_option("--unit", dialect.unit, "The values' unit, in place of what titles say");
  app.add_option("--status-column", dialect.status_column, "The column that flags bad values, or none");
  app.add_option("--good-status", dialect.good_statuses, "The statuses of good values, such as 0,2")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--where", dialect.conditions, "Only the rows with COLUMN=TEXT, such as metric=temperature")
      ->allow_extra_args(false);
  app.add_option("--ignore-column", dialect.ignored_columns, "A column that says nothing about the values")
      ->allow_extra_args(false);
  app.add_flag("--row-names", dialect.row_names,
               "Each row starts with a cell that the header has no title for");
}

const Command command([](CLI::App& grove) {
  const auto arguments = std::make_shared<Arguments>();
  send::Options& options = arguments->options;
  CLI::App& app = *grove.add_subcommand("send", "Send readings from CSV files, and print each one's verdict");
  app.add_option("files", options.files,
                 "Rows of round,sensor,value, or a time and a column for each sensor; - for standard input. "
                 "Several files are merged by time")
      ->required();
  app.add_option("--dir", options.dir, "The deployment's directory")->required();
  app.add_option("--rate", options.rounds_per_s,
                 "Send this many of the file's rounds a second, and not as fast as possible")
      ->check(CLI::Range(1e-6, 1e9));
  add_column_options(app, options.dialect);
  app.add_option("--time-zone", options.dialect.time_zone,
                 "For times that state no offset: Europe/Brussels or +01:00, say. By default UTC");
  app.add_option("--origin", arguments->origin, "The time of round 0, in place of the deployment's clock");
  app.add_option("--interval", arguments->interval_s, "The seconds from one round to the next, likewise")
      ->check(CLI::Range(1e-6, 1e9));
  app.add_option("--leeway", arguments->leeway_s,
                 "How many seconds early a time may be for a round. By default the times tell")
      ->check(CLI::Range(0.0, 1e9));
  app.add_option("--hold", arguments->hold,
                 "Hold each value for this many seconds, in place of hold_s. With 0 it counts once, and with "
                 "campus the campus's holds stand, however seldom the file has values")
      ->check(CLI::Range(0.0, 1e9) | CLI::IsMember({"campus"}));
  app.add_flag("--replay", options.timeline.replay,
               "Move history to round 0, and take rounds that are far ahead. Live readings are then late");
  app.add_flag("--close-history", options.may_close_history,
               "Go on from history to live rounds, though other sensors' history can then no longer be sent");
  add_decimal_mark(app, options.dialect.decimal_mark);
  add_choice<DateOrder>(app, "--dates", options.dialect.date_order,
                        {{"day-first", DateOrder::day_first},
                         {"month-first", DateOrder::month_first},
                         {"year-first", DateOrder::year_first}},
                        "The order in dates like 01/02/2024 and 24/02/05, likewise");
  add_choice<bool>(
      app, "--calibration", options.dialect.takes_former_settings, {{"former", true}, {"newest", false}},
      "For rows from before an edit of it: that of their time, or the newest if it mends a mistake");
  app.add_option("--connect-timeout", options.connect_timeout_s,
                 "Give up if no segment answers in this many seconds")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1e9));
  app.footer("Example:\n  printf 'round,sensor,value\\n0,lobby-t,21.5\\n' | grove send - --dir run");
  app.callback([arguments] { run(*arguments); });
});

}  // namespace
}  // namespace grove::cli
