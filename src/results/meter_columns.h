#pragma once

#include "results/meter_figures.h"
#include "results/row_writer.h"

namespace grove {

// The part of a row that gives the figures of an additive metric or a counter, in each format.
class MeterColumns {
 public:
  // Null if no row can have any. Throws UserError if the choice needs some that no row can have.
  static std::unique_ptr<MeterColumns> of(const Selection& selection, const RowChoice& choice,
                                          absl::TimeZone zone);

  // What the format adds to its header. For packed rows, that is in the notation of NumPy.
  std::string titles(Format format) const;
  // Moves on to the rows of the groups at these places. Throws UserError if the figures of one cannot be
  // known.
  void read(const View& view, Selection& selection, std::span<const std::uint32_t> places, const Item& item);
  // These take the index of one of those places.
  std::optional<double> value_of(std::size_t index, RowChoice::By by) const;
  void append(std::size_t index, Format format, std::uint64_t count, std::uint64_t expected, bool is_complete,
              std::string& out);
  // Warns of complete rows so far whose figures lack readings. Mostly empty.
  std::string_view hint() const;

 private:
  std::unique_ptr<MeterTable> table_;
  std::vector<const char*> titles_;
  std::span<const MeterFigures> figures_;
  bool lacks_readings_ = false;
};

}  // namespace grove
