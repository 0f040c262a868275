#pragma once

#include <functional>
#include <string>
#include <vector>

#include "model/campus/statistics.h"
#include "results/band_columns.h"
#include "results/row_choice.h"

namespace grove {

class MeterColumns;

enum class Format : std::uint8_t { json, csv, table, packed };

// Turns results into text or into PackedRows, one row for each group that has or expects a reading.
class RowWriter {
 public:
  // With `windows`, rows also say where they end, when they start and how many readings they lack.
  // CSV has a column for `zone_name`, unless that is empty.
  RowWriter(Selection selection, Format format, bool windows, absl::TimeZone zone = {},
            const std::string& zone_name = "", RowChoice choice = {});

  const Selection& selection() const { return selection_; }
  const Timeline& timeline() const { return selection_.timeline(); }
  // The names of the columns, with no line ending. Empty for JSON. For packed rows, what they refer to.
  const std::string& header() const { return header_; }

  // From now on, items have only the columns of the groups at these places. Keeps the reference.
  void narrow_to(std::span<const std::uint32_t> places) { places_.assign(places.begin(), places.end()); }

  bool has_meters() const { return meters_ != nullptr; }
  // Does the reads that write() would do, and throws what those would. Only meters need any.
  void prepare(const View& view, const Item& item);
  // A warning about the rows so far. Mostly empty.
  std::string_view hint() const;
  // Appends `before`, the row and `after` for each row, and returns how many there were. Packed rows go bare.
  // Among many rows it calls `send_part`, which may empty `out`.
  std::size_t write(
      const View& view, const Item& item, std::string_view before, std::string_view after, std::string& out,
      const std::function<void()>& send_part = [] {});
  // Of the readings in the item's rows, in any format. Those of its rows add up to it.
  std::uint32_t digest_of(const Item& item);
  // Of all that write() would now show of the item. It holds only for this writer, and not for meters, whose
  // rows depend on other rounds too.
  std::uint64_t fingerprint_of(const View& view, const Item& item);

 private:
  struct Row {
    std::uint32_t place = 0;  // Of its group.
    std::uint32_t column = 0;
    bool complete = false;
    std::uint32_t index = 0;  // Into places_.
  };

  void choose_rows(const View& view, const Item& item);
  void keep_top(const Item& item);
  void begin_packed();
  void begin_csv(const std::string& zone_name);
  void begin_table();
  // The group's metric and tags. It is valid until the next call.
  std::string_view label_of(std::uint32_t place);
  void write_packed(const Item& item, std::size_t group, const GroupTotals& totals, std::uint64_t expected,
                    bool complete, std::string& out) const;
  void append_opening(const Item& item, std::string& out) const;
  void write_ending(std::uint64_t missing, bool complete, std::string& out) const;
  void write_extremes(const GroupTotals& totals, std::string& out) const;
  void write_bands(const GroupTotals& totals, std::string& out) const;
  void write_numbers(const GroupTotals& totals, std::uint64_t expected, std::string& out) const;

  Selection selection_;
  Format format_;
  bool windows_;
  absl::TimeZone zone_;  // Of the times in text.
  RowChoice choice_;
  std::vector<std::uint32_t> places_{selection_.places().begin(), selection_.places().end()};
  std::vector<std::uint64_t> name_checks_;  // By group, once a digest has needed them.
  std::vector<Row> rows_;                   // Of the item at hand.
  bool has_extremes_ = selection_.has_extremes();
  BandColumns bands_{selection_, choice_.quantile};
  std::shared_ptr<MeterColumns> meters_;   // Null if no row has them.
  std::vector<UnitConverter> converters_;  // By metric.
  std::vector<std::string> csv_units_;     // By metric: the end of its rows.
  // The labels that rows have needed, since a ranking needs few of them. By group: where each is in that
  // text.
  std::string labels_;
  std::vector<std::pair<std::size_t, std::size_t>> label_places_{selection_.groups().size()};
  std::string opening_;  // Of the item at hand.
  std::string header_;
};

// A CSV cell that a spreadsheet shows as this text and never runs as a formula. It is printable,
// so a row is always one line.
std::string csv_text(const std::string& text);

// With control characters replaced, so that a name cannot command a terminal.
std::string printable(std::string text);

// RFC 3339, to the millisecond.
std::string time_text(Micros unix_time, absl::TimeZone zone = {});

}  // namespace grove
