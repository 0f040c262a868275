#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "clients/send/batch.h"
#include "clients/send/columns.h"
#include "io/tabular/number_style.h"
#include "io/tabular/time_parser.h"
#include "model/campus/value_parser.h"

namespace grove::send {

// What the user says about a file that the file cannot say itself.
struct Dialect {
  std::optional<char> decimal_mark;
  std::optional<DateOrder> date_order;
  std::string time_zone = "UTC";
  std::string time_column;
};

// Turns the rows of a CSV file into entries. The campus and the input must outlive it.
class EntryParser {
 public:
  enum class Pass : std::uint8_t {
    survey,  // Leaves out the values, and only remembers a number or a date that is in doubt.
    full,
  };

  EntryParser(const Campus& campus, InputFile& input, Dialect dialect);

  // Waits for input, and appends what it completes. Throws UserError, leaving the earlier rows in `batch`.
  void read(Batch& batch, Pass pass);
  // Starts the file again, with what it has shown so far about its numbers and dates.
  void rewind();

  bool within_row() const { return reader_->within_row(); }
  // The first doubt of this pass, or "".
  const std::string& doubt() const { return doubt_; }

 private:
  void open_reader();
  void take_header(Batch& batch);
  void take_row(Batch& batch);
  bool take_moment(Batch& batch);
  bool take_new_moment(Batch& batch, std::string_view text);
  Moment parse_round(std::string_view text) const;
  Moment parse_time(std::string_view text);
  void add_entry(Batch& batch, SensorId sensor, std::string_view value);
  void note_first(Batch& batch, Verdict refusal, std::string_view sensor, std::string_view value);
  void raise_doubt(const std::string& cause);
  std::string_view cell(std::size_t column) const;

  const Campus& campus_;
  InputFile& input_;
  Dialect dialect_;
  SensorNames sensors_;
  std::vector<ValueParser> parsers_;  // By metric.
  TimeParser times_;
  std::optional<NumberStyle> numbers_;

  std::optional<CsvReader> reader_;
  std::optional<Columns> columns_;
  bool past_header_ = false;
  Pass pass_ = Pass::full;
  std::string moment_text_;
  std::optional<Moment> moment_;
  std::string doubt_;
  std::bitset<32> noted_;  // By verdict.
};

}  // namespace grove::send
