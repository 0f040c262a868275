#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/readings/quality.h"

namespace grove::send {

// Judges the cells of a file's status columns.
class Statuses {
 public:
  // If the user lists good statuses, every unclear one is bad.
  explicit Statuses(std::span<const std::string> good);

  Quality judge(std::size_t column, Role role, std::string_view status);

  static std::string describe_unclear(std::string_view title, std::string_view status);

 private:
  struct Judged {
    std::string status;
    Quality quality = Quality::good;
  };

  std::vector<std::string> good_;
  std::vector<Judged> latest_;  // By column: a status seldom changes from one row to the next.
};

}  // namespace grove::send
