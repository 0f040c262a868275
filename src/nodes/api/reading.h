#pragma once

#include "nodes/api/backend.h"

namespace grove {

// A request's hold on the memory and the processors that readers share, while its answer is made.
class Reading {
 public:
  struct Size {
    std::optional<std::span<const SeriesId>> series;  // Those that it reads, if not all.
    std::size_t page_rows = 0;  // The most that the answer may have, besides those of two rounds.
    std::optional<std::size_t> sensor_rows;  // If it looks at each sensor.
    std::size_t cells_per_series = 0;        // That it reads, on this page and on those that follow.
    std::optional<std::size_t> groups;       // That they add up to, unless each is one.
    std::optional<std::size_t> round_rows;   // The most that a round has, unless each group has one.
  };

  // These wait for a turn, and the second for room too. They throw Cancelled.
  Reading(const Backend& backend, const HttpRequest& request);
  Reading(const Backend& backend, const HttpRequest& request, const Size& size);

  // Takes room for such an answer, if it is free. Throws a 503 if too many long ones are being made.
  bool try_room(const Size& size);
  // The same for one whose memory is known.
  bool try_bytes(std::size_t bytes, bool is_long);
  // Whether an answer is long that reads so many cells of so many series.
  static bool reads_long(std::size_t series, std::size_t cells_per_series);
  // For when it was not free. Throws Cancelled.
  void wait_for_room();

  // As of the end of the last wait.
  const View& view() const { return view_; }
  // A page that is this long must end with its round.
  std::size_t page_bytes() const { return page_bytes_; }

 private:
  static constexpr std::size_t max_page_bytes = std::size_t{48} << 20;

  void take_view();

  const Backend& backend_;
  std::stop_token cancellation_;
  std::shared_ptr<const TagChoice> limit_;
  std::optional<std::string> token_;  // If it is limited.
  std::uint64_t forget_before_;       // See store::Reuse.
  std::size_t page_bytes_ = 0;
  std::size_t bytes_ = 0;
  Quota::Share long_answer_;
  std::optional<Quota::Share> room_;
  Pace pace_;
  View view_;
};

}  // namespace grove
