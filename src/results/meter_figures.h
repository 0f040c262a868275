#pragma once

#include "results/increase_reader.h"
#include "results/listing.h"
#include "results/load_reader.h"

namespace grove {

// What a row of an additive metric or of a counter has besides its sums. docs/meters.md defines them.
struct MeterFigures {
  MetricKind kind = MetricKind::plain;  // A plain row has none of them.
  std::optional<double> total, peak, integral;
  std::optional<Decimal> increase;
  std::optional<double> heard_share;  // Of a counter's meters.
  std::string_view refusal;           // Why they cannot be known, or nothing.

  // How much of what the figures should rest on they do, from 0 to 1.
  std::optional<double> coverage(std::uint64_t count, std::uint64_t expected) const;
};

// Works out the figures of the rows that a selection lists, many at a time. For one thread.
class MeterTable {
 public:
  // Null if none of the selection's groups can have any.
  static std::unique_ptr<MeterTable> of(const Selection& selection, const Demand& demand);

  bool has_additive() const { return has_additive_; }
  bool has_counter() const { return has_counter_; }

  // For the item's rows, which are of the groups at these places. They last until the next call.
  // Throws store::DamagedBlock and Cancelled.
  std::span<const MeterFigures> figures(const View& view, Selection& selection,
                                        std::span<const std::uint32_t> places, const Item& item);

 private:
  // A group among the table's.
  struct Slot {
    std::size_t index = 0;  // Into the places.
    std::size_t column = 0;
    const Selection::Group* group = nullptr;
  };

  bool has(const View& view, std::span<const std::uint32_t> places, const Item& item) const;
  void read(const View& view, Selection& selection, const Item& item);
  MetricKind kind_of(Selection& selection, const Slot& slot, std::span<const store::Sums> sums,
                     Round last) const;
  void add_loads(const View& view, const Selection& selection, const Item& item, std::span<const Slot> slots);
  void add_increases(const View& view, Selection& selection, const Item& item, std::span<const Slot> slots);
  MeterFigures& at(std::size_t row, const Slot& slot) { return figures_[row * places_.size() + slot.index]; }

  Demand demand_;
  bool has_additive_ = false;
  bool has_counter_ = false;
  IncreaseReader increases_;
  // The rows at hand.
  LogIndex applied_ = 0;
  std::vector<std::uint32_t> places_;
  std::size_t first_row_ = 0;  // In the item's table.
  std::vector<RoundRange> windows_;
  std::vector<std::uint64_t> readings_;  // By window.
  std::vector<MeterFigures> figures_;    // By window, and within that by place.
};

}  // namespace grove
