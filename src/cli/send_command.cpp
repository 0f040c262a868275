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
  std::optional<double> interval_s;
};

void run(const Arguments& arguments) {
  send::Options options = arguments.options;
  const send::Dialect& dialect = options.dialect;
  if (arguments.interval_s) options.timeline.interval = std::llround(*arguments.interval_s * second);
  if (!arguments.origin.empty()) {
    const auto origin = TimeParser(dialect.time_zone, dialect.date_order).parse(arguments.origin);
    if (!origin || origin->in_doubt) throw UserError("--origin must be a time such as 2024-01-31T17:30:00Z");
    options.timeline.origin = origin->unix_time;
  }
  send::send_file(options);
}

const Command command([](CLI::App& grove) {
  const auto arguments = std::make_shared<Arguments>();
  send::Options& options = arguments->options;
  CLI::App& app =
      *grove.add_subcommand("send", "Send readings from a CSV file, and print each one's verdict");
  app.add_option("file", options.file,
                 "Rows of round,sensor,value, or a time and a column for each sensor; - for standard input")
      ->required();
  app.add_option("--dir", options.dir, "The deployment's directory")->required();
  app.add_option("--rate", options.rounds_per_s,
                 "Send this many of the file's rounds a second, and not as fast as possible")
      ->check(CLI::Range(1e-6, 1e9));
  app.add_option("--time-column", options.dialect.time_column,
                 "The column of times, if it has an unusual name");
  app.add_option("--time-zone", options.dialect.time_zone,
                 "For times without an offset, such as Europe/Brussels")
      ->capture_default_str();
  app.add_option("--origin", arguments->origin, "The time of round 0, in place of the deployment's clock");
  app.add_option("--interval", arguments->interval_s, "The seconds from one round to the next, likewise")
      ->check(CLI::Range(1e-6, 1e9));
  add_decimal_mark(app, options.dialect.decimal_mark);
  add_choice<DateOrder>(app, "--dates", options.dialect.date_order,
                        {{"day-first", DateOrder::day_first}, {"month-first", DateOrder::month_first}},
                        "The order in dates like 01/02/2024, likewise");
  app.add_option("--connect-timeout", options.connect_timeout_s,
                 "Give up if no segment answers in this many seconds")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1e9));
  app.footer("Example:\n  printf 'round,sensor,value\\n0,lobby-t,21.5\\n' | grove send - --dir run");
  app.callback([arguments] { run(*arguments); });
});

}  // namespace
}  // namespace grove::cli
